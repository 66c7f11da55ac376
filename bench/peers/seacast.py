#!/usr/bin/env python3
"""Simulates Swell in the set-up of SEACAST's study, and prints it beside the published figures.

    bench/peers/seacast.py target/release/swell --seeds 10 -j 8

SEACAST is not run here. Its figures are from cskiraly/eth-networking-studies (seacast/README.md and
its updates, November 2026). journal/peers.md says how the two set-ups differ.
"""

import argparse
import itertools
import json
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios/five-regions.toml"
HOME = '{ name = "home", up_mbps = 50, down_mbps = 100, declared = false }'
FAST = '{ name = "fast", share = 0.2, mbps = 1000, declared = false }'
CLASSES = {"home": HOME, "a fifth at 1 Gbps": f"{FAST}, {HOME}"}
# For each nominal size: the MiB that travel, and p99 in seconds on each of those two networks.
PUBLISHED = {
    "128 KiB": (0.089, 0.266, 0.230),
    "512 KiB": (0.356, 0.447, 0.335),
    "1 MiB": (0.711, 0.638, 0.449),
    "2 MiB": (1.423, 0.874, 0.622),
    "4 MiB": (2.841, 1.357, 0.883),
}
BLOCKS, SLOT_S = 6, 12


def simulate(swell, seed, text):
    """The run's summary, and its plan."""
    with tempfile.TemporaryDirectory() as directory:
        (scenario := Path(directory, "five-regions.toml")).write_text(text)
        command = [swell, "sim", scenario, "--seed", str(seed), "--out", directory]
        environment = os.environ | {"RAYON_NUM_THREADS": "1"}
        # A broken promise is a result too, so the exit status is not checked.
        ended = subprocess.run(command, env=environment, capture_output=True, text=True)
        if not Path(directory, "summary.json").exists():
            raise RuntimeError(ended.stderr)
        summary, run = (Path(directory, name).read_text() for name in ["summary.json", "run.json"])
        return json.loads(summary), json.loads(run)["plan"]


def network(name):
    """The standard scenario, up to its blocks."""
    text = SCENARIO.read_text().partition("[blocks]")[0]
    return re.sub(r"(?m)^classes = .*", f"classes = [{CLASSES[name]}]", text)


def source(swell, name, seed):
    """One of the fastest validators. Only a run tells which they are, so this makes a short one."""
    if FAST not in CLASSES[name]:
        return 0
    text = re.sub(r"warm_up_s = .*", "warm_up_s = 1\ntail_s = 1", network(name))
    _, plan = simulate(swell, seed, f"{text}[blocks]\ncount = 1\nsize_mb = 0.01\n")
    rates = [validator["link"]["up_bps"] for validator in plan["validators"]]
    return rates.index(max(rates))


def measure(swell, name, seed, proposer, mib):
    """The summary of six blocks from one source."""
    listed = ", ".join(f"{{ slot = {slot}, proposer = {proposer} }}" for slot in range(BLOCKS))
    blocks = f"[blocks]\nsize_mb = {mib * 2**20 / 1e6:.6f}\nlist = [{listed}]\n"
    return simulate(swell, seed, f"{network(name)}{blocks}[node]\nslot_s = {SLOT_S}\n")[0]


def as_they_count(summary):
    """The median of the blocks' p99, without the first block. One that never came is infinite."""
    return median(block["p99_s"] or float("inf") for block in summary["per_block"][1:])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("swell", help="the program")
    parser.add_argument(
        "--seeds", type=int, default=10, help="default %(default)s, as in the study"
    )
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()
    cases = list(itertools.product(CLASSES, range(args.seeds)))
    with ThreadPoolExecutor(args.jobs) as pool:
        sources = list(pool.map(lambda case: source(args.swell, *case), cases))
        found = {
            (*case, size): pool.submit(measure, args.swell, *case, proposer, mib)
            for case, proposer in zip(cases, sources, strict=True)
            for size, (mib, *_) in PUBLISHED.items()
        }

    headings = "network | size | MB sent | SEACAST | Swell | ratio | each seed | worst block"
    print(f"| {headings} | download | violations |\n" + "|---" * 10 + "|")
    for (column, name), (size, (mib, *theirs)) in itertools.product(
        enumerate(CLASSES), PUBLISHED.items()
    ):
        runs = [found[name, seed, size].result() for seed in range(args.seeds)]
        times = [as_they_count(run) for run in runs]
        print(
            f"| {name} | {size} | {mib * 2**20 / 1e6:.2f} | {theirs[column]:.3f}",
            f"| {median(times):.3f} | {median(times) / theirs[column]:.2f}",
            f"| {min(times):.2f} to {max(times):.2f}",
            f"| {max(run['worst_block_s'] or float('inf') for run in runs):.2f}",
            f"| {median(run['download_mean'] for run in runs):.2f}",
            f"| {sum(run['violations'] for run in runs)} |",
        )


if __name__ == "__main__":
    main()
