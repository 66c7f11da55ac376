#!/usr/bin/env python3
"""Charts what a chain gains from its mempool: p99 against the share of a block that is known, and
against the share of that which each validator lacks. All figures are simulated.

    pip install matplotlib
    bench/items-chart.py target/release/swell -j 8 --out docs/items.svg

Each point is scenarios/known.toml with other numbers, with and without `ahead`. A proposer learns how
much parity to send from the recipes before its own, so the first blocks of a run are not counted.
Finished runs are kept in --runs and not repeated; empty it when the program has changed.
"""

import argparse
import concurrent.futures
import csv
import math
import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
USUAL_PUBLIC, USUAL_MISS = 0.7, 0.02
PUBLIC = [0, 0.2, 0.4, 0.55, USUAL_PUBLIC, 0.85, 1]
MISS = [0.001, 0.005, USUAL_MISS, 0.05, 0.1, 0.2, 0.5, 1]
UNCOUNTED_BLOCKS = 2
FLOOR_S = 1.28
SERIES = {False: ("known", "#0072b2"), True: ("known, and the rest sent ahead", "#d55e00")}


def p99(args, public, miss, ahead):
    """Runs one point unless it has been run, and gives its p99."""
    name = f"{args.validators}x{args.blocks}-public-{public}-miss-{miss}{'-ahead' * ahead}"
    run, scenario = args.runs / name, args.runs / f"{name}.toml"
    if not (run / "pairs.csv").exists():
        text = (ROOT / "scenarios/known.toml").read_text()
        text = text.replace("count = 1000", f"count = {args.validators}")
        text = re.sub(r"public = .*", f"public = {public}\nahead = {str(ahead).lower()}", text)
        scenario.write_text(re.sub(r"miss = .*", f"miss = {miss}", text))
        command = [args.swell, "sim", scenario, "--blocks", str(args.blocks), "--out", run]
        environment = os.environ | {"RAYON_NUM_THREADS": "1"}
        ended = subprocess.run(command, env=environment, capture_output=True, text=True)
        if ended.returncode:
            print(f"{name}: {(ended.stdout or ended.stderr).strip().splitlines()[-1]}")
    with open(run / "pairs.csv") as pairs:
        counted = (pair for pair in csv.DictReader(pairs) if int(pair["block"]) >= UNCOUNTED_BLOCKS)
        times = sorted(float(pair["latency_s"]) for pair in counted)
    return times[math.ceil(0.99 * len(times)) - 1]


def draw(args, times):
    import matplotlib

    matplotlib.use("Agg")
    from matplotlib import pyplot

    pyplot.rcParams.update({"svg.hashsalt": "swell", "svg.fonttype": "none", "font.size": 10})
    figure, (left, right) = pyplot.subplots(1, 2, figsize=(9, 3.9), sharey=True, layout="constrained")
    for ahead, (label, colour) in SERIES.items():
        style = {"marker": "o", "markersize": 4, "color": colour}
        by_share = [times[public, USUAL_MISS, ahead] for public in PUBLIC]
        left.plot([100 * public for public in PUBLIC], by_share, label=label, **style)
        by_miss = [times[USUAL_PUBLIC, miss, ahead] for miss in MISS]
        right.plot([100 * miss for miss in MISS], by_miss, **style)
    for axes in left, right:
        axes.axhline(times[0, USUAL_MISS, False], color="0.35", ls="--", lw=1, label="a plain block")
        axes.axhline(FLOOR_S, color="0.35", ls=":", lw=1, label="its bare bytes at 100 Mbps")
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(axis="y", color="0.92")
    left.set_xlabel(f"% of the bytes that are known (each validator lacks {USUAL_MISS:.0%})")
    left.set_ylabel("p99 from publish to verified bytes, s")
    left.set_ylim(0, 1.1 * max(times.values()))
    right.set_xscale("log")
    right.set_xticks([100 * miss for miss in MISS], [f"{100 * miss:g}" for miss in MISS])
    right.minorticks_off()
    right.set_xlabel(f"% of those that each validator lacks ({USUAL_PUBLIC:.0%} are known)")
    figure.legend(*left.get_legend_handles_labels(), loc="outside lower center", ncols=4, frameon=False)
    what = f"{args.validators} validators on 100-500 Mbps, 16 MB of items that do not compress"
    figure.suptitle(f"Simulated: {what}", fontsize=11)
    figure.savefig(args.out, dpi=150, metadata={"Date": None} if args.out.suffix == ".svg" else None)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("swell", type=Path, help="the program")
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count(), help="runs at once")
    parser.add_argument("--validators", type=int, default=250)
    parser.add_argument("--blocks", type=int, default=6, help="the fifth is from the slowest link")
    parser.add_argument("--runs", type=Path, default=Path("runs/items-chart"))
    parser.add_argument("--out", type=Path, help="an SVG or PNG file; without it, only a table")
    args = parser.parse_args()
    if args.blocks <= UNCOUNTED_BLOCKS:
        parser.error(f"the first {UNCOUNTED_BLOCKS} blocks are not counted; give more --blocks")
    args.runs.mkdir(parents=True, exist_ok=True)

    mixes = {(public, USUAL_MISS) for public in PUBLIC} | {(USUAL_PUBLIC, miss) for miss in MISS}
    points = [(*mix, ahead) for ahead in (True, False) for mix in sorted(mixes)]
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        times = dict(zip(points, pool.map(lambda point: p99(args, *point), points)))
    print("| known | lacked | p99, s | with `ahead` |\n|--:|--:|--:|--:|")
    for mix in sorted(mixes):
        print(f"| {mix[0]:.0%} | {mix[1]:.1%} | {times[*mix, False]:.2f} | {times[*mix, True]:.2f} |")
    if args.out:
        draw(args, times)


if __name__ == "__main__":
    main()
