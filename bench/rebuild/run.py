#!/usr/bin/env python3
"""Times real nodes from the k-th chunk to the verdict, and to the client, in any builds of swell.

    bench/rebuild/run.py old/swell target/release/swell [--avx2]

The builds take turns, on the same seeds. Each node has one coding thread. Nodes get their k-th
chunks at about the same moment, so give it a core for each receiver, or the figures include
their waits for each other.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from stages import stages  # type: ignore[import-not-found]  # noqa: E402

STAGES = ("k chunks to verdict", "verdict to client")
SCENARIO = """
description = "The time after the k-th chunk."
warm_up_s = 3

[validators]
count = {validators}
classes = [{{ name = "all", mbps = [100, {mbps}] }}]

[network]
regions = "world"
loss = {{ rate = {loss} }}

[blocks]
count = {blocks}
size_mb = {mb}

[node]
slot_s = 3
"""


def only_avx2(folder: Path) -> dict[str, str]:
    """The environment in which a program sees neither AVX-512 nor GFNI."""
    library = folder / "only-avx2.so"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE / "only-avx2.c"], check=True
    )
    return {"LD_PRELOAD": str(library), "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX512F,-AVX512VL"}


def measure(args: argparse.Namespace, folder: Path) -> list[dict[str, list[float]]]:
    """For each build, the milliseconds of each stage in all pairs, and each run's CPU time."""
    scenario = folder / "rebuild.toml"
    scenario.write_text(SCENARIO.format(**vars(args)))
    env = os.environ | (only_avx2(folder) if args.avx2 else {})
    figures: list[dict[str, list[float]]] = [
        {name: [] for name in (*STAGES, "CPU")} for _ in args.programs
    ]
    for seed in range(args.seed, args.seed + args.runs):
        for nth, (program, found) in enumerate(zip(args.programs, figures, strict=True)):
            out = folder / f"{seed}-{nth}"
            command = [program, "testnet", scenario, "--seed", str(seed), "--out", out]
            command += ["--coding-threads", str(args.threads)]
            run = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
            if not (out / "summary.json").exists():
                sys.exit(run.stdout + run.stderr)
            if run.returncode != 0:
                print(f"{program} broke a promise on seed {seed}")
            times = stages(out)
            for name in STAGES:
                found[name] += [1000 * seconds for seconds in times[name]]
            found["CPU"].append(
                json.loads((out / "summary.json").read_text())["cpu_ms_per_node_block"]
            )
            median_ms = 1000 * statistics.median(times[STAGES[0]])
            print(f"seed {seed}, {program}: {median_ms:.1f} ms", flush=True)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "programs", nargs="+", help="builds of swell; the first is the one to compare with"
    )
    parser.add_argument("--avx2", action="store_true", help="hide AVX-512 and GFNI from them")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--threads", type=int, default=1, help="each node's coding threads")
    parser.add_argument("--mb", type=float, default=16, help="the length of a block")
    parser.add_argument("--mbps", type=int, default=500, help="links have from 100 Mbps to this")
    parser.add_argument("--loss", type=float, default=0, help="the share of packets that is lost")
    parser.add_argument("--blocks", type=int, default=8, help="in each run")
    parser.add_argument("--runs", type=int, default=3, help="of each build")
    parser.add_argument(
        "--seed", type=int, default=random.randrange(1_000_000), help="that of the first run"
    )
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        figures = measure(args, Path(folder))
    first = statistics.median(figures[0][STAGES[0]])
    for program, found in zip(args.programs, figures, strict=True):
        print(f"\n{program}")
        for name in STAGES:
            deciles = statistics.quantiles(found[name], n=10)
            print(f"  {name}: median {deciles[4]:.1f} ms, 90% {deciles[8]:.1f} ms")
        print(f"  CPU: {statistics.mean(found['CPU']):.0f} ms a node a block")
        share = statistics.median(found[STAGES[0]]) / first
        print(f"  k chunks to verdict, beside the first build: {share:.2f}")


if __name__ == "__main__":
    main()
