#!/usr/bin/env python3
"""What a node's threads cost while a scenario's blocks move, on real processes.

    bench/cpu/cost.py target/release/swell scenarios/load/full-links.toml --validators 32

It runs `swell testnet` and reads each thread's CPU time from /proc, from the end of the warm-up to
the end of the last slot. The harness's own time is left out. Compare builds by alternating runs,
or by runs at the same time.
"""

import argparse
import collections
import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

Usage = dict[tuple[int, int], tuple[str, float, int]]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("swell", help="the program")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--validators", type=int, help="in place of the scenario's count")
    parser.add_argument("--slots", type=int, help="in place of the scenario's count of blocks")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="replaces that key's line"
    )
    parser.add_argument("--testnet", default="", help="more options, as --testnet='--links kernel'")
    parser.add_argument("--data", help="where the nodes' folders go")
    parser.add_argument(
        "--during", help="a profiler to run meanwhile, with the {pids} of four nodes"
    )
    return parser.parse_args()


def changed(options: argparse.Namespace) -> str:
    """The scenario with the options' changes, without the limits for its own size."""
    text: str = options.scenario.read_text().split("\n[expect")[0]
    events = re.search(r"(?ms)^\[\[events]].*", options.scenario.read_text())
    text += f"\n{events[0]}" if events and "[[events]]" not in text else ""
    for table, count in ("validators", options.validators), ("blocks", options.slots):
        if count:
            text = re.sub(rf"(?ms)(^\[{table}].*?^count = )\d+", rf"\g<1>{count}", text, count=1)
    for change in options.set:
        key, value = change.split("=", 1)
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text, count=1)
    return text


def children(pid: int) -> list[int]:
    return [
        int(child)
        for task in Path(f"/proc/{pid}/task").iterdir()
        for child in (task / "children").read_text().split()
    ]


def usage(pids: list[int]) -> Usage:
    """Each thread's name, its CPU time in ms, and how often it has been given a core."""
    found = {}
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name, (ran_ns, _, runs) = (
                    (task / "comm").read_text().strip(),
                    (task / "schedstat").read_text().split(),
                )
            except OSError:
                continue
            name = name.removeprefix("swell-") if name.startswith("swell-") else "http"
            found[pid, int(task.name)] = name, int(ran_ns) / 1e6, int(runs)
    return found


def measure(
    testnet: subprocess.Popen[str], warm_up_s: float, seconds: float, during: str | None
) -> Usage:
    assert testnet.stdout
    if not any("Warming up" in line for line in testnet.stdout):
        sys.exit("the testnet did not start")
    time.sleep(warm_up_s - 0.2)
    pids = children(testnet.pid)
    extra = during and subprocess.Popen(during.format(pids=",".join(map(str, pids[-4:]))).split())
    before = usage(pids)
    time.sleep(seconds)
    after = usage(pids)
    if extra:
        extra.terminate()
        extra.wait()
    began = collections.defaultdict(lambda: ("", 0.0, 0), before)
    return {
        key: (name, ms - began[key][1], runs - began[key][2])
        for key, (name, ms, runs) in after.items()
    }


def describe(used: Usage, blocks: int, seconds: float, summary: dict[str, Any]) -> str:
    each = len({pid for pid, _ in used}) * blocks
    by_name: collections.defaultdict[str, float] = collections.defaultdict(float)
    busiest: collections.defaultdict[int, float] = collections.defaultdict(float)
    for (pid, _), (name, ms, _) in used.items():
        by_name[name] += ms / each
        busiest[pid] = max(busiest[pid], ms / seconds / 1e3)
    total = sum(by_name.values())
    parts = " ".join(
        f"{name} {ms:.1f}"
        for name, ms in sorted(by_name.items(), key=lambda it: -it[1])
        if ms > total / 100
    )
    wakes = sum(runs for name, _, runs in used.values() if name == "network") / each
    times = " ".join(f"{key} {summary[key + '_s'] or float('inf'):.3f}" for key in ("p50", "p99"))
    return (
        f"{total:.1f} CPU-ms a node and block ({parts}), {wakes:.0f} wakes;"
        f" busiest thread {sum(busiest.values()) / len(busiest):.2f},"
        f" at most {max(busiest.values()):.2f} cores;"
        f" {times}{'; SATURATED' if summary.get('host_saturated') else ''}"
    )


def main() -> None:
    options = arguments()
    text = changed(options)
    plan = tomllib.loads(text)
    slots = plan["blocks"]["count"]
    seconds = slots * plan.get("node", {}).get("slot_s", 6) + 0.5
    with tempfile.TemporaryDirectory(prefix="swell-cost-", dir=options.data) as folder:
        Path(folder, options.scenario.name).write_text(text)
        command = [
            options.swell,
            "testnet",
            f"{folder}/{options.scenario.name}",
            "--out",
            f"{folder}/out",
        ]
        command += ["--data", folder, "--json", *options.testnet.split()]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as testnet:
            used = measure(testnet, plan["warm_up_s"], seconds, options.during)
            assert testnet.stdout
            summary = json.loads([line for line in testnet.stdout if line.startswith("{")][-1])
    blocks = slots * plan["blocks"].get("proposers_per_slot", 1)
    print(f"{options.scenario.stem}: {describe(used, blocks, seconds, summary)}")


if __name__ == "__main__":
    main()
