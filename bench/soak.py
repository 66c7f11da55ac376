#!/usr/bin/env python3
"""Says whether a soak stayed flat: bench/soak.py RUN_DIR, after `swell testnet scenarios/soak.toml`.

A restart hides a leak, so footprints are those of the nodes that ran from start to end.
"""

import csv
import json
import math
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean

WINDOW_SLOTS = 100
# Custody is still filling until a little after slot 100, so comparisons start from here.
SETTLED_SLOT = 200
# How far the last window may be above the first settled one.
GROWTH = {"rss_bytes": 1.1, "open_files": 1.1, "disk_bytes": 1.1, "p99_s": 1.25}


def main(run):
    records = [json.loads(line) for path in run.glob("history-*.jsonl") for line in path.open()]
    restarted = {r["node"] for r in records if "restart" in r.get("action", ())}
    windows = defaultdict(lambda: defaultdict(list))
    for r in records:
        if r["event"] == "footprint" and r["node"] not in restarted:
            for name in ("rss_bytes", "open_files", "disk_bytes"):
                windows[r["slot"] // WINDOW_SLOTS][name].append(r[name])
    for pair in csv.DictReader((run / "pairs.csv").open()):
        windows[int(pair["slot"]) // WINDOW_SLOTS]["times"].append(float(pair["latency_s"]))

    print(f"{len(restarted)} nodes were restarted, and are left out of the footprints.\n")
    print("| slots | RSS, MB | open files | disk, MB | pairs | p50, s | p99, s | worst, s |")
    print("|---" * 8 + "|")
    rows = []
    for number, window in sorted(windows.items()):
        if not (times := sorted(window.pop("times", []))):
            continue
        row = {name: mean(samples) for name, samples in window.items()}
        row["p99_s"] = times[math.ceil(0.99 * len(times)) - 1]
        rows.append(row)
        print(
            f"| from {number * WINDOW_SLOTS} | {row['rss_bytes'] / 1e6:.1f} "
            f"| {row['open_files']:.1f} | {row['disk_bytes'] / 1e6:.1f} | {len(times)} "
            f"| {times[len(times) // 2]:.3f} | {row['p99_s']:.3f} | {times[-1]:.3f} |"
        )
    first, last = rows[SETTLED_SLOT // WINDOW_SLOTS], rows[-1]
    grown = [name for name, most in GROWTH.items() if last[name] > most * first[name]]
    print(f"\nGrew: {', '.join(grown)}." if grown else "\nFlat.")
    return bool(grown)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
