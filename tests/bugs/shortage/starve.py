"""Runs `swell testnet`, starves some nodes for a time, and prints how late the blocks came.

The starved nodes share the last core of this process with busy loops. The program is $SWELL.
Run it in a network namespace of its own. Further arguments go to `swell testnet`.
"""

import argparse
import collections
import csv
import json
import math
import os
import re
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path


def pin(pid, cores):
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            os.sched_setaffinity(int(task.name), cores)
        except OSError:
            pass


def nodes_of(pid):
    found = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            for child in (task / "children").read_text().split():
                found[int(Path(f"/proc/{child}/cmdline").read_text().split("\0")[3])] = int(child)
        except (OSError, ValueError, IndexError):
            pass
    return found


def resident_mb(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 // 10**6
    except OSError:
        return 0


def watch(out, zero, every_s, pattern, net, lines):
    """Adds a line with each node's metrics that match, every so often."""
    nodes = json.loads((out / "nodes.json").read_text())
    headers = {"Authorization": "Bearer " + Path(nodes[0]["token_file"]).read_text().strip()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while net.poll() is None:
        time.sleep(every_s)
        at, values = time.monotonic() - zero, collections.defaultdict(dict)
        for index, node in enumerate(nodes):
            try:
                text = opener.open(
                    urllib.request.Request(node["api"] + "/metrics", headers=headers), timeout=2
                ).read()
            except OSError:
                continue
            for name, value in re.findall(
                rf"(?m)^swell_(\S*(?:{pattern})\S*) (\S+)$", text.decode()
            ):
                values[name][index] = f"{float(value):.3g}"
        for name, row in values.items():
            lines.append(
                f"{name} {at:5.1f} s: " + " ".join(row.get(it, "-") for it in range(len(nodes)))
            )


def report(out, slot_s, step, starved):
    events = (json.loads(line) for line in (out / "history-0.jsonl").open() if "pub_done" in line)
    errors = {it["block"]: it["error"] for it in events if it.get("error")}
    rows = list(csv.DictReader((out / "pairs.csv").open()))
    came = {row["block"] for row in rows if row["latency_s"] != "inf"}
    spans, refused = collections.defaultdict(lambda: ([], [], [])), collections.defaultdict(set)
    for row in rows:
        at = int(row["slot"]) * slot_s // step * step
        delays = spans[at][
            1 if int(row["validator"]) in starved else 2 if int(row["proposer"]) in starved else 0
        ]
        if int(row["block"]) in errors and row["block"] not in came:
            refused[at].add((int(row["block"]), int(row["proposer"])))
        else:
            delays.append(float(row["latency_s"]))
    for at, groups in sorted(spans.items()):
        line = f"{at:5.1f} s"
        for name, delays in zip(["others", "starved", "from starved"], groups, strict=True):
            if delays:
                delays.sort()
                lost = delays.count(math.inf)
                line += f" | {name} p50 {delays[len(delays) // 2]:5.2f} max {delays[-1]:5.2f}"
                line += f" lost {lost}/{len(delays)}"
        print(
            line,
            f"| refused {dict(collections.Counter(it[1] for it in sorted(refused[at])))}"
            if refused[at]
            else "",
        )
    print(
        dict(
            collections.Counter(
                re.sub(r"[0-9a-f]{16,}|\d+", "N", it)[:90] for it in errors.values()
            )
        )
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--who", default="", help="the starved nodes, with commas, or 'all'")
    parser.add_argument("--hogs", type=int, default=0, help="the number of busy loops")
    parser.add_argument("--start", type=float, default=0, help="seconds from the first slot")
    parser.add_argument("--end", type=float, default=math.inf)
    parser.add_argument("--step", type=float, default=2, help="the seconds that one line covers")
    parser.add_argument("--metrics", help="a pattern for the metrics to print at each step")
    options, rest = parser.parse_known_args()
    scenario = tomllib.loads(options.scenario.read_text())
    slot_s = scenario.get("node", {}).get("slot_s", 6)
    everybody = range(scenario["validators"]["count"])
    starved = set(
        everybody if options.who == "all" else map(int, filter(None, options.who.split(",")))
    )
    cores, out = sorted(os.sched_getaffinity(0)), Path(tempfile.mkdtemp(prefix="starve-")) / "out"
    command = [os.environ["SWELL"], "testnet", options.scenario, "--out", out, *rest]
    net = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines, hogs, memory = [], [], collections.Counter()
    for line in net.stdout:
        lines.append(line)
        if "Warming up" in line or "Going on" in line:
            break
    zero = time.monotonic() + math.ceil(scenario["warm_up_s"] / slot_s - 1e-9) * slot_s
    reader = threading.Thread(target=lambda: lines.extend(net.stdout))
    reader.start()
    samples = []
    if options.metrics:
        threading.Thread(
            target=watch, args=[out, zero, options.step, options.metrics, net, samples], daemon=True
        ).start()
    try:
        while net.poll() is None:
            is_short = bool(starved) and options.start <= time.monotonic() - zero < options.end
            while is_short and len(hogs) < options.hogs:
                hogs.append(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                pin(hogs[-1].pid, cores[-1:])
            while hogs and not is_short:
                hogs[-1].kill()
                hogs.pop().wait()
            pin(net.pid, cores[:-1] if is_short else cores)
            for index, pid in nodes_of(net.pid).items():
                pin(pid, cores if not is_short else cores[-1:] if index in starved else cores[:-1])
                memory[index] = max(memory[index], resident_mb(pid))
            time.sleep(0.25)
    finally:
        for process in [*hogs, net]:
            process.terminate()
            process.wait()
    reader.join()
    (out.parent / "output.txt").write_text("".join(lines))
    print(f"== {options.scenario.name} {os.environ['SWELL']} exit {net.returncode} {out}")
    if (out / "pairs.csv").exists():
        report(out, slot_s, options.step, starved)
    print("\n".join(sorted(samples, key=lambda it: it.split()[0])))
    print("most MB:", memory.most_common(3))
    print(
        "".join(
            it[:220].rstrip() + chr(10)
            for it in lines[-30:]
            if "never certified" not in it
            and re.search(r"(?i)broke|fail|error|panic|upload|a node a block", it)
        )
    )


main()
