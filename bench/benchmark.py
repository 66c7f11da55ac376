#!/usr/bin/env python3
"""Runs the benchmark suite, and prints its results as Markdown tables.

    bench/benchmark.py                     everything; about three hours on 32 cores
    bench/benchmark.py real --repeats 1    one part: real, simulated, faults or scaling
    bench/benchmark.py real:brief,scaled   some of one part's scenarios

Each repeat has its own seed, from --seed on, and so its own links, proposers and victims. Real runs
need an otherwise idle machine; a row says so if the host was saturated.
"""

import argparse
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Each part's runner and scenarios. NAME@N is that scenario with N validators.
PARTS = {
    "real": ("testnet", "brief brief-storm scaled scaled-storm full-blocks thousand"),
    "simulated": (
        "sim",
        "brief brief-storm scaled scaled-storm full-blocks thousand tidewater tidewater-storm"
        " tidewater-crash tidewater-liars ten-thousand big-blocks",
    ),
    "faults": (
        "sim",
        "burst-loss region-loss fastest-lost hotspots thin-uplinks skewed-stake overstated-links"
        " halved-link small-blocks thousand-leeches",
    ),
    "scaling": ("sim", "scaled-storm@100 scaled-storm@300 scaled-storm@1000 scaled-storm@10000"),
}
COLUMNS = "scenario|runs|p50|p99, median run|p99, each run|worst pair|floor|undelivered|proposer|download|busiest uplink"
REAL_COLUMNS = "|CPU ms|RSS MB"


def scenario_file(name, scratch):
    base, _, count = name.partition("@")
    text = next((ROOT / "scenarios").glob(f"**/{base}.toml")).read_text()
    if count:
        text = re.sub(r"(\[validators\]\ncount = )\d+", rf"\g<1>{count}", text)
    path = Path(scratch, f"{name}.toml")
    path.write_text(text)
    return path


def run(args, runner, name, seed):
    with tempfile.TemporaryDirectory() as scratch:
        command = [args.swell, runner, scenario_file(name, scratch), "--json", "--seed", str(seed)]
        command += ["--out", Path(scratch, "run")]
        blocks = 3 if name.endswith("@10000") else args.blocks
        command += ["--blocks", str(blocks)] if blocks else []
        command += ["--stretch", args.stretch] if args.stretch and runner == "testnet" else []
        # A broken promise is a result too, so the exit status is not checked.
        done = subprocess.run(command, capture_output=True, text=True)
    try:
        return json.loads(done.stdout.splitlines()[-1])
    except (IndexError, ValueError):
        sys.exit(f"{name} gave no summary:\n{done.stderr}")


def row(name, runs, real):
    def each(key):
        return [math.inf if summary[key] is None else summary[key] for summary in runs]

    broken = {p for summary in runs for p, state in summary["promises"].items() if state == "broken"}
    notes = [f"{promise} broken" for promise in sorted(broken)]
    notes += ["host saturated"] if any(summary.get("host_saturated") for summary in runs) else []
    cells = [
        name + (f" ({', '.join(notes)})" if notes else ""),
        f"{len(runs)} × {runs[0]['blocks']}",
        f"{statistics.median(each('p50_s')):.2f}",
        f"**{statistics.median_high(each('p99_s')):.2f}**",
        " ".join(f"{p99:.2f}" for p99 in each("p99_s")),
        f"{max(each('max_s')):.2f}",
        f"{max(each('floor_s')):.2f}",
        str(sum(each("undelivered"))),
        *(f"{max(each(key)):.2f}" for key in ["proposer_upload_max", "download_mean", "busiest_uplink_to_median"]),
    ]
    if real:
        cells += [f"{max(each(key)):.0f}" for key in ["cpu_ms_per_node_block", "rss_mb_max"]]
    return f"| {' | '.join(cells)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", default=list(PARTS), metavar="PART[:SCENARIO,...]")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--blocks", type=int, help="instead of each scenario's own number")
    parser.add_argument("--stretch", help="for real runs, as in `swell testnet`")
    parser.add_argument("--swell", help="the binary to measure; by default this checkout's is built")
    args = parser.parse_args()
    if not args.swell:
        subprocess.run(["cargo", "build", "--release", "--locked"], cwd=ROOT, check=True)
        args.swell = ROOT / "target/release/swell"

    for part, _, chosen in (part.partition(":") for part in args.parts):
        if part not in PARTS:
            parser.error(f"no part is called {part}; there are {', '.join(PARTS)}")
        runner, names = PARTS[part]
        real = runner == "testnet"
        columns = (COLUMNS + REAL_COLUMNS * real).split("|")
        label = "Simulated" if not real else f"Stretched {args.stretch} times" if args.stretch else "Real"
        print(f"\n{label}: seconds, and multiples of the block\n")
        print(f"| {' | '.join(columns)} |\n|---|{'--:|' * (len(columns) - 1)}", flush=True)
        for name in chosen.split(",") if chosen else names.split():
            runs = [run(args, runner, name, args.seed + repeat) for repeat in range(args.repeats)]
            print(row(name, runs, real), flush=True)


if __name__ == "__main__":
    main()
