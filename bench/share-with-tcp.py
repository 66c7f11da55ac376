#!/usr/bin/env python3
"""Shows how Swell shares a validator's link with TCP, and fails if either is starved.

    sudo bench/share-with-tcp.py scenarios/brief.toml --blocks 4

It runs `swell testnet --links kernel`, and puts an endless Cubic flow (iperf3) through the uplinks
of some of the slowest validators and the downlinks of others. tcp_flow.py has their kinds.

Needs root, iperf3, iproute2, nftables and nsenter. Nothing leaves the run's own namespaces.
"""

import argparse
import csv
import json
import math
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from namespaces import add_host
from tcp_flow import GOODPUT, KINDS, Flow

# TCP is starved if it gets less than this much of the link while any one block is arriving.
LEAST_TCP_SHARE = 0.1
# Swell is starved if a validator takes longer than it would on this much of its link.
LEAST_SWELL_SHARE = 0.25
# A block's time is from its first chunk to its k-th, less this: what TCP had queued does not count.
QUEUE_S = 0.2


def note_arrivals(node, arrivals):
    """Notes when blocks reach one validator, which ties the wall clock to the run's."""
    token = Path(node["token_file"]).read_text().strip()
    request = urllib.request.Request(
        node["api"] + "/v1/events", headers={"Authorization": f"Bearer {token}"}
    )
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while not arrivals:
        try:
            for line in direct.open(request):
                event = json.loads(line[5:]) if line.startswith(b"data:") else {}
                if event.get("type") == "available":
                    arrivals[event["root"]] = time.time()
        except OSError:
            time.sleep(0.2)


def choose(plan, args):
    """Each flow's kind and validator, from the slowest that neither propose nor are killed."""
    proposers = [block["proposer"] for block in plan["blocks"]]
    spoken_for = {*proposers, *(step["validator"] for step in plan["steps"] if step["action"] == "kill")}
    free = [index for index in range(len(plan["validators"])) if index not in spoken_for]
    free.sort(key=lambda index: plan["validators"][index]["link"]["down_bps"])
    chosen = list(zip(KINDS * args.flows, free))
    if args.proposers:
        chosen += [(KINDS[0], proposer) for proposer in set(proposers)]
    return chosen, free[-1]


def run(args, out):
    command = [args.swell, "testnet", args.scenario, "--links", "kernel", "--json", "--out", out]
    command += ["--blocks", str(args.blocks), "--seed", str(args.seed)]
    testnet = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    children, arrivals = [testnet], {}
    try:
        while not all((out / name).exists() for name in ["nodes.json", "run.json"]):
            if testnet.poll() is not None:
                sys.exit(testnet.stderr.read().decode())
            time.sleep(0.1)
        time.sleep(0.2 + args.after_s)
        nodes = json.loads((out / "nodes.json").read_text())
        plan = json.loads((out / "run.json").read_text())["plan"]
        chosen, witness = choose(plan, args)
        hub = nodes[0]["hub"]
        threading.Thread(target=note_arrivals, args=[nodes[witness], arrivals], daemon=True).start()
        far = add_host(hub, 0)
        flows = [Flow(kind, nodes[v], n, hub, far, children) for n, (kind, v) in enumerate(chosen)]
        testnet.communicate()
    finally:
        for child in reversed(children):
            child.kill()
            child.wait()
    records = [json.loads(line) for line in (out / "history-0.jsonl").open()]
    zero = statistics.median(
        arrivals[record["root"]] - record["t_s"]
        for record in records
        if record["event"] == "get_end" and record["node"] == witness and record["root"] in arrivals
    )
    starts = {r["block"]: zero + r["t_s"] for r in records if r["event"] == "pub_start"}
    blocks = {r["root"]: r["block"] for r in records if r["event"] == "pub_root"}
    arriving = {
        (blocks[r["root"]], r["node"]): (zero + r["first_chunk_s"], zero + r["k_chunks_s"])
        for r in records
        if r["event"] == "timing" and 0 < (r["first_chunk_s"] or 0) < (r["k_chunks_s"] or 0)
    }
    with (out / "tcp.csv").open("w") as file:
        rows = [(f.kind, f.validator, end - zero, bps) for f in flows for _, end, bps in f.samples]
        csv.writer(file).writerows([("kind", "validator", "t_s", "bps"), *rows])
    return plan, flows, starts, arriving


def report(plan, flows, starts, arriving, out):
    """Prints the figures, and says whether nobody was starved."""
    pairs = list(csv.DictReader((out / "pairs.csv").open()))
    latency = {(int(p["block"]), int(p["validator"])): float(p["latency_s"]) for p in pairs}
    shared = {flow.validator for flow in flows}
    others = sorted(s for (_, validator), s in latency.items() if validator not in shared)
    proposers = {block["proposer"]: at for at, block in enumerate(plan["blocks"])}
    groups, fair = {}, True
    for flow in flows:
        link = plan["validators"][flow.validator]["link"]
        bps = link["down_bps" if flow.kind == "downlink" else "up_bps"]
        kind = "proposer's uplink" if flow.validator in proposers else flow.kind
        during, overall, times = groups.setdefault(kind, ([], [], []))
        overall.append(flow.bps(min(starts.values()), max(starts.values()) + 6) / bps / GOODPUT)
        for block, start in starts.items():
            took_s = latency.get((block, flow.validator))
            if flow.validator in proposers:
                if block != proposers[flow.validator]:
                    continue
                took_s = statistics.median(s for (b, _), s in latency.items() if b == block)
            first, last = arriving.get((block, flow.validator), (start, start + min(took_s, 6)))
            during.append(flow.bps(min(first + QUEUE_S, (first + last) / 2), last) / bps / GOODPUT)
            times.append(took_s)
            fair &= took_s <= plan["blocks"][block]["size_bytes"] * 8 / bps / LEAST_SWELL_SHARE
    print("                     TCP's share of the link     Swell there")
    print("shared               in a block  least  overall  median  worst")
    for kind, (during, overall, times) in groups.items():
        print(
            f"{kind:<21}{statistics.mean(during):>10.0%}{min(during):>7.0%}"
            f"{statistics.mean(overall):>9.0%}{statistics.median(times):>8.2f}{max(times):>7.2f}"
        )
        fair &= min(during) >= LEAST_TCP_SHARE
    saturated = json.loads((out / "summary.json").read_text())["host_saturated"]
    print(
        f"the other validators: p50 {statistics.median(others):.2f} s, "
        f"p99 {others[math.ceil(0.99 * len(others)) - 1]:.2f} s"
        + "; the host was saturated" * saturated
    )
    print("nobody was starved" if fair else "STARVED")
    return fair


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario")
    parser.add_argument("--swell", default=Path(__file__).parent.parent / "target/release/swell")
    parser.add_argument("--blocks", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--flows", type=int, default=2, help="of each kind; 0 gives the baseline")
    parser.add_argument("--proposers", action="store_true", help="share their uplinks too")
    parser.add_argument(
        "--after-s", type=float, default=0, help="let Swell see the empty links for this long first"
    )
    parser.add_argument("--out", type=Path, help="keep the run's results here")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        out = args.out or Path(scratch, "run")
        sys.exit(0 if report(*run(args, out), out) else 1)


if __name__ == "__main__":
    main()
