#!/usr/bin/env python3
"""Says whether a soak stayed flat: memory, descriptors, disk, CPU and p99, for each window of slots.

    bench/soak.py runs/soak --swell target/release/swell     # runs scenarios/soak.toml first: 12 minutes
    bench/soak.py runs/soak                                  # reads a run that has ended
    bench/soak.py runs/fast --swell target/release/swell --scenario scenarios/soak-fast.toml --window 1000

A restart hides a leak, so footprints are those of the nodes that ran from start to end. So are the
followers' times. The exit status is 1 if anything grew, or if the run that it made broke a promise.
"""

import argparse
import csv
import json
import math
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean

SCENARIO = Path(__file__).resolve().parent.parent / "scenarios/soak.toml"
WINDOW_SLOTS = 100
# Custody is still filling until a little after slot 100, so comparisons leave out the first windows.
SETTLING_WINDOWS = 2


def p99(times):
    return sorted(times)[math.ceil(0.99 * len(times)) - 1]


# Each column's samples, what is made of them, and how far the last window may be above the first settled one.
COLUMNS = {
    "RSS, MB": ("rss_mb", mean, 1.1),
    "largest RSS, MB": ("rss_mb", max, 1.1),
    "open files": ("open_files", mean, 1.1),
    "disk, MB": ("disk_mb", mean, 1.1),
    "CPU, ms a slot": ("cpu_ms", mean, 1.25),
    "p50, s": ("times", lambda times: sorted(times)[len(times) // 2], None),
    "p99, s": ("times", p99, 1.25),
    "worst, s": ("times", max, None),
}


def samples(run, window_slots):
    """For validators and for followers, what was measured in each window."""
    plan = json.loads((run / "run.json").read_text())["plan"]
    records = [json.loads(line) for path in run.glob("history-*.jsonl") for line in path.open()]
    restarted = {r["node"] for r in records if "restart" in r.get("action", ())}
    followers = {node for node, it in enumerate(plan["validators"]) if it.get("upstreams")}
    kinds = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))

    def window(node, slot):
        return kinds["followers" if node in followers else "validators"][slot // window_slots]

    for pair in csv.DictReader((run / "pairs.csv").open()):
        window(None, int(pair["slot"]))["times"].append(float(pair["latency_s"]))
    began, blocks, came, slots = {}, {}, {}, {}
    for r in sorted(records, key=lambda r: r["t_s"]):
        if r["event"] == "pub_start":
            began[r["block"]] = r["t_s"]
        elif r["event"] == "pub_root":
            blocks[r["root"]] = r["block"]
        elif r["event"] == "get_end" and "available" in r["answer"]:
            came.setdefault((r["node"], r["root"]), r["t_s"])
        elif r["event"] == "usage" and r["node"] in slots:
            window(r["node"], slots[r["node"]])["cpu_ms"].append(r["cpu_ms"])
        elif r["event"] == "footprint" and r["node"] not in restarted:
            slots[r["node"]] = r["slot"]
            of = window(r["node"], r["slot"])
            of["rss_mb"].append(r["rss_bytes"] / 1e6)
            of["open_files"].append(r["open_files"])
            of["disk_mb"].append(r["disk_bytes"] / 1e6)
    for node in followers - restarted:
        for root, block in blocks.items():
            took_s = came.get((node, root), math.inf) - began[block]
            window(node, plan["blocks"][block]["slot"])["times"].append(took_s)
    return kinds


def report(kind, windows, window_slots):
    """Prints a table, and returns the columns that grew."""
    print(f"\n| {kind}, from slot | pairs | {' | '.join(COLUMNS)} |\n" + "|--:" * (len(COLUMNS) + 2) + "|")
    rows = {}
    for number, window in sorted(windows.items()):
        # The slots before the first block and after the last make a window too small to judge.
        if len(window["times"]) >= window_slots and window["rss_mb"]:
            row = rows[number] = {name: take(window[of]) for name, (of, take, _) in COLUMNS.items()}
            cells = (f"{value:.{3 if name.endswith(', s') else 1}f}" for name, value in row.items())
            print(f"| {number * window_slots} | {len(window['times'])} | {' | '.join(cells)} |")
    settled = [row for number, row in rows.items() if number >= SETTLING_WINDOWS]
    if len(settled) < 2:
        sys.exit(f"\nA run must last {(SETTLING_WINDOWS + 2) * window_slots} slots to be judged.")
    first, last = settled[0], settled[-1]
    limits = {name: most for name, (_, _, most) in COLUMNS.items() if most}
    return [f"{kind}' {name}" for name, most in limits.items() if not last[name] / first[name] <= most]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("run", type=Path, help="the run's directory")
    parser.add_argument("--swell", help="make the run with this program; further options go to its testnet")
    parser.add_argument("--scenario", type=Path, default=SCENARIO, help="the scenario to run")
    parser.add_argument("--window", type=int, default=WINDOW_SLOTS, help="the slots in each row")
    args, options = parser.parse_known_args()
    if options and not args.swell:
        parser.error(f"{options[0]} needs --swell")
    broke = args.swell and subprocess.call([args.swell, "testnet", args.scenario, "--out", args.run, *options])
    kinds = samples(args.run, args.window).items()
    grown = [name for kind, windows in kinds for name in report(kind, windows, args.window)]
    print(f"\nGrew: {'; '.join(grown)}." if grown else "\nFlat.")
    return bool(grown or broke)


if __name__ == "__main__":
    sys.exit(main())
