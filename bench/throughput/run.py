#!/usr/bin/env python3
"""Measures how fast real nodes move blocks when the link is no limit.

    bench/throughput/run.py target/release/swell --data /dev/shm

It starts the validators in a network namespace of its own, on loopback with an MTU of 1,500. It
publishes blocks that do not compress, gets each at every other validator, and compares every byte.
It needs Linux, unshare and ip, and up to 2 x validators x blocks x MB of space.

The last line gives the block bytes that each node comes to hold in a second, and the CPU time of
all nodes over (validators x MB published). The client's CPU time is not in that.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from chain import Chain
from cluster import Cluster
from commands import CommandChain


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("swell", help="the program")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--mb", type=float, default=16, help="a block's length")
    parser.add_argument("--blocks", type=int, default=40, help="how many are measured")
    parser.add_argument("--warm-up", type=int, default=6, help="blocks before those")
    parser.add_argument("--window", type=int, default=2, help="blocks on their way at once")
    parser.add_argument("--settle-s", type=float, default=8, help="time to measure the links")
    parser.add_argument("--init", default="", help="more options for `swell init`")
    parser.add_argument("--run", default="", help="more options for `swell run`")
    parser.add_argument("--data", help="where the nodes' folders go")
    parser.add_argument("--cli", action="store_true", help="use `swell publish` and `swell get`")
    parser.add_argument("--one-core", action="store_true", help="give each node a single core")
    return parser.parse_args()


def stages_ms(chain: Chain, slots: range) -> dict[str, list[float]]:
    """How long each stage took, for each block and receiver."""
    stages = defaultdict(list)
    for slot in slots:
        own = chain.seen[slot, chain.proposer(slot)]
        stages["upload"].append(1e3 * (own["sent"] - own["start"]))
        stages["encode"].append(1e3 * (own["published"] - own["sent"]))
        for seen in (chain.seen[slot, node] for node in chain.receivers(slot)):
            if "verdict_ms" in seen:
                last_chunk = seen["available"] - (seen["verdict_ms"] - seen["last_chunk_ms"]) / 1e3
                stages["travel"].append(1e3 * (last_chunk - own["published"]))
                stages["rebuild"].append(1e3 * (seen["available"] - last_chunk))
                stages["download"].append(1e3 * (seen["got"] - seen["available"]))
            stages["all"].append(1e3 * (seen["got"] - own["start"]))
    return stages


def wait_for_saves(chain: Chain, slots: range) -> None:
    pairs = [(slot, node) for slot in slots for node in chain.receivers(slot)]
    deadline = time.perf_counter() + 30
    while any("custody" not in chain.seen[pair] for pair in pairs):
        if time.perf_counter() > deadline:
            raise OSError("some blocks were not saved")
        time.sleep(0.01)


def measure(cluster: Cluster, args: argparse.Namespace) -> None:
    cluster.wait_until_ready(30)
    kind = CommandChain if args.cli else Chain
    chain = kind(cluster, int(args.mb * 1e6), args.warm_up + args.blocks, args.window)
    time.sleep(args.settle_s)
    rates = " ".join(f"{it['up_mbps']:.0f}/{it['down_mbps']:.0f}" for it in cluster.statuses()[:6])
    warm_up = range(1, args.warm_up + 1)
    chain.run(warm_up)
    wait_for_saves(chain, warm_up)
    time.sleep(0.3)

    slots = range(warm_up.stop, warm_up.stop + args.blocks)
    counts_before, cpu_before, start = cluster.counts(), cluster.cpu_ms(), time.perf_counter()
    chain.run(slots)
    seconds = time.perf_counter() - start
    wait_for_saves(chain, slots)
    saved_s = time.perf_counter() - start
    cpu, counts = cluster.cpu_ms() - cpu_before, cluster.counts() - counts_before

    mb = args.blocks * args.mb
    held_mb = args.validators * mb
    stages = stages_ms(chain, slots)
    medians = (f"{name} {statistics.median(ms):.1f}" for name, ms in stages.items())
    threads = (f"{name} {ms / held_mb:.2f}" for name, ms in cpu.most_common(5))
    print(f"estimates up/down before the blocks, Mbps: {rates}")
    print(f"median ms: {', '.join(medians)}; the slowest {max(stages['all']):.1f}")
    print(f"CPU-ms per MB and node: {', '.join(threads)}")
    print(
        f"received/useful {counts['transport.received_bytes'] / 1e6 / (held_mb - mb):.2f}, "
        f"saved/published {counts['custody_bytes'] / 1e6 / held_mb:.2f}, "
        f"{counts['transport.sent_datagrams'] / counts['transport.sent_bursts']:.1f} a send, "
        f"lost {counts['incidents.packet_lost']}, socket overflows {counts['udp.RcvbufErrors']}, "
        f"most memory {cluster.most_memory_mb()} MB"
    )
    print(
        f"{mb * 8e-3 / seconds:.2f} Gbit/s delivered per node ({mb * 8e-3 / saved_s:.2f} saved), "
        f"{cpu.total() / held_mb:.2f} CPU-ms per MB"
    )


def main() -> None:
    args = parse()
    swell = shutil.which(args.swell) or sys.exit(f"{args.swell} is not a program")
    if "THROUGHPUT_INSIDE" not in os.environ:
        flags = "-n" if os.geteuid() == 0 else "-rn"
        inside = {**os.environ, "THROUGHPUT_INSIDE": "1"}
        os.execvpe("unshare", ["unshare", flags, sys.executable, "-B", *sys.argv], inside)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    sys.setswitchinterval(0.0005)
    with tempfile.TemporaryDirectory(prefix="swell-throughput-", dir=args.data) as folder:
        init = [swell, "init", "--validators", str(args.validators), "--out", folder]
        init += ["--told-slots", "--told-proposers", "--slot-ms", "1000"]
        init += ["--max-block-bytes", str(max(int(args.mb * 1e6), 32_000_000)), *args.init.split()]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        cluster = Cluster(swell, Path(folder), args.validators)
        try:
            cluster.start(args.run.split(), args.one_core)
            measure(cluster, args)
        except OSError as error:
            sys.exit(f"FAILED: {error}")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
