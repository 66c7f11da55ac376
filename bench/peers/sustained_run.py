"""Times one system at one steady load. Blocks are published on schedule, whatever has arrived."""

# compare.py and harness.py have no annotations.
# mypy: allow-untyped-calls

import asyncio
import contextlib
import csv
import json
import math
import random
import statistics
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import compare
from cores import Cores
from harness import Run, percentile
from sustained_tcp import BulkTcp

SLOT_S = 0.4
# A block that has not come this long after the last publish is undelivered.
GIVE_UP_S = 15
# Uneven sizes are log-normal. With this, 150 blocks are from an eighth of the mean to five times it.
UNEVEN_SIGMA = 0.7
# TCP has filled its queues by then.
TCP_LEAD_S = 2
SCENARIO = """\
seed = {seed}
warm_up_s = {warm_up_s}
tail_s = {give_up_s}

[validators]
count = {hosts}
classes = [
    {{ name = "slowest", share = 0.25, mbps = {mbps}, declared = false }},
    {{ name = "rest", mbps = [{mbps}, {most_mbps}], declared = false }},
]

[network]
regions = "world"
loss = {{ rate = {loss} }}

[node]
slot_s = {slot_s}

[blocks]
count = {slots}
size_mb = {size_mb}
proposers_per_slot = {proposers}
"""

Json = dict[str, Any]
# For each block in order, the seconds that each receiver took. Undelivered is infinite.
Times = list[list[float]]


@dataclass(frozen=True)
class Network:
    """What all the runs of one comparison share."""

    hosts: int
    slowest_mbps: float
    slots: int
    seed: int


@dataclass(frozen=True)
class Case:
    network: Network
    workload: str
    loss_percent: int
    # A slot's bytes, as a share of what the slowest link carries in a slot.
    load_percent: float
    # A key of sustained_results.TRAFFIC.
    traffic: str = "even"

    @property
    def warm_up_s(self) -> float:
        return 30

    @property
    def give_up_s(self) -> float:
        return GIVE_UP_S

    @property
    def proposers(self) -> int:
        return {"leader": 1, "everybody": self.network.hosts}[self.workload]

    @property
    def mean_mb(self) -> float:
        return self.network.slowest_mbps / 8 * SLOT_S * self.load_percent / 100 / self.proposers

    def uneven_mb(self) -> list[float]:
        """A size for each slot: evenly spaced quantiles, shuffled, so that the load is exact."""
        count, normal = self.network.slots, statistics.NormalDist(0, UNEVEN_SIGMA)
        sizes = [math.exp(normal.inv_cdf((rank + 0.5) / count)) for rank in range(count)]
        random.Random(self.network.seed).shuffle(sizes)
        scale = self.mean_mb / statistics.fmean(sizes)
        return [size * scale for size in sizes]

    def write_scenario(self, directory: Path) -> Path:
        network, path = self.network, directory / "sustained.toml"
        listed = enumerate(self.uneven_mb() if self.traffic == "uneven" else [])
        path.write_text(
            SCENARIO.format(
                seed=network.seed,
                warm_up_s=self.warm_up_s,
                give_up_s=self.give_up_s,
                hosts=network.hosts,
                mbps=network.slowest_mbps,
                most_mbps=5 * network.slowest_mbps,
                loss=self.loss_percent / 100,
                slot_s=SLOT_S,
                slots=network.slots,
                size_mb=self.mean_mb,
                proposers=self.proposers,
            )
            + "".join(f"[[blocks.list]]\nslot = {slot}\nsize_mb = {mb}\n" for slot, mb in listed)
        )
        return path


def figures(blocks: Times, excused_share: float = 0) -> Json:
    """A time of None is infinite. The worst third shows a growing backlog.

    Undelivered pairs are left out of the times if they are at most `excused_share` of all.
    """
    pairs = [took for block in blocks for took in block]
    undelivered = pairs.count(math.inf)
    is_excused = undelivered <= excused_share * len(pairs)
    times = list(filter(math.isfinite, pairs)) if is_excused else pairs
    thirds = [times[len(times) * at // 3 : len(times) * (at + 1) // 3] for at in range(3)]
    by_third = [percentile(third, 0.99) for third in thirds]
    return {
        "p50_s": percentile(times, 0.5),
        "p99_s": percentile(times, 0.99),
        "worst_third_s": None if None in by_third else max(by_third),
        "pairs": len(pairs),
        "undelivered": undelivered,
    }


def costs(plan: Json, blocks: Times, cpu_s: float, busy: list[float]) -> Json:
    """`cpu_s` is the time of all the hosts' processes, and `busy` has samples of the machine's."""
    copies = (sum(map(math.isfinite, times)) for times in blocks)
    sizes_mb = (block["size_bytes"] / 1e6 for block in plan["blocks"])
    delivered_mb = sum(count * mb for count, mb in zip(copies, sizes_mb, strict=True))
    return {
        "cpu_s_per_mb": cpu_s / delivered_mb if delivered_mb else None,
        "host_cpu_mean": statistics.fmean(busy or [0]),
        "host_cpu_max": max(busy, default=0),
    }


async def play(
    run: Run, blocks: list[Json], per_slot: int, slot_s: float = SLOT_S
) -> tuple[Times, float]:
    """Publishes so many of the blocks in each slot, and checks every copy that arrives.

    Also gives the time of the first publish, on the wall clock.
    """
    proposers, due_s, hashes = {}, {}, {}
    for at, planned in enumerate(blocks):
        proposer = planned["proposer"]
        block, sha256 = await run.prepare(proposer, planned["size_bytes"])
        proposers[block], due_s[block], hashes[block] = proposer, at // per_slot * slot_s, sha256
    hosts = range(len(run.hosts))
    arrivals: dict[int, dict[int, float]] = {block: {} for block in proposers}

    async def listen(host: int) -> None:
        owed = {block for block, proposer in proposers.items() if proposer != host}
        while owed:
            # A block of the warm-up may still arrive.
            if (block := (await run.hosts[host].read())["have"]) in owed:
                arrivals[block][host] = time.monotonic()
                owed.remove(block)

    starts, zero, began = {}, time.monotonic(), time.time()
    listening = asyncio.gather(*map(listen, hosts))
    with run.cpu:
        for block, proposer in proposers.items():
            await asyncio.sleep(zero + due_s[block] - time.monotonic())
            starts[block] = run.publish(block, proposer)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(listening, run.give_up_s)
    for block, holders in arrivals.items():
        await run.close(block, hashes[block], holders)
    return [
        [arrivals[block].get(host, math.inf) - starts[block] for host in hosts if host != proposer]
        for block, proposer in proposers.items()
    ], began


async def measure_peer(case: Case, settings: Json, cores: Cores | None = None) -> Json:
    settings = dict(settings)
    excused_share = settings.pop("excused_share", 0)
    if case.traffic == "tcp":
        # The uplink's queue is in the host's own kernel, where Linux lets each of the host's TCP
        # sockets keep only a few packets, so a neighbour's flow would starve them. A real router
        # has no such rule, and nor have packets that come through the shaper.
        settings.setdefault("shaper_ms", 5000)
    with tempfile.TemporaryDirectory(prefix="swell-peers-", dir="/dev/shm") as directory:
        run, tcp = Run(Path(directory), case.give_up_s), BulkTcp()
        try:
            if cores:
                cores.enter()
            await run.start([case.write_scenario(run.directory)], settings)
            if cores and run.links:
                cores.leave_to_peers(run.links.child.pid, [host.child.pid for host in run.hosts])
            # Every host first proposes off the clock, which opens TCP's windows on every path.
            turns = list(range(case.network.hosts)) * case.proposers
            practice = [{"proposer": it, "size_bytes": round(case.mean_mb * 1e6)} for it in turns]
            await play(run, practice, case.proposers)
            before = await run.until_quiet()
            if case.traffic == "tcp":
                tcp.start(run.plan, run.nodes, run.hub)
                await asyncio.sleep(TCP_LEAD_S)
            run.forget()
            await run.ask_links("delay")
            # A proposer's coding is off the clock, but its CPU counts.
            cpu_before_s = sum(host.cpu_s() for host in run.hosts)
            times, began = await play(run, run.plan["blocks"], case.proposers)
            cpu_s = sum(host.cpu_s() for host in run.hosts) - cpu_before_s
            after = await run.traffic()
            received = sum(new[1] - old[1] for old, new in zip(before, after, strict=True))
            owed = sum(it["size_bytes"] for it in run.plan["blocks"]) * (case.network.hosts - 1)
            row = figures(times, excused_share) | costs(run.plan, times, cpu_s, run.cpu.shares)
            row |= {"download_mean": received / owed, "delay_line": await run.ask_links("delay")}
            return row | beside(case, tcp, began)
        finally:
            tcp.stop()
            run.stop()


def beside(case: Case, tcp: BulkTcp, began: float) -> Json:
    """TCP's shares while blocks were published. Its bytes hide the download of the blocks."""
    shares = tcp.shares(began, case.network.slots * SLOT_S)
    return {"tcp_share": shares, "download_mean": None} if shares else {}


def swell_times(case: Case, pairs: Path) -> Times:
    """A pair that the testnet leaves out, as for a block that Swell refused, is undelivered."""
    blocks: Times = [[] for _ in range(case.network.slots * case.proposers)]
    with pairs.open() as file:
        for pair in csv.DictReader(file):
            blocks[int(pair["block"])].append(float(pair["latency_s"]))
    return [times + [math.inf] * (case.network.hosts - 1 - len(times)) for times in blocks]


def wait_for(testnet: Future[Json], path: Path, text: str) -> str:
    """The contents of one of the testnet's files, once they have this text."""
    while not (path.exists() and text in (contents := path.read_text())):
        if testnet.done():
            raise RuntimeError(f"swell testnet ended with no {text} in {path.name}")
        time.sleep(0.1)
    return contents


def measure_swell(case: Case, cores: Cores | None = None) -> Json:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as pool:
        scenario, out = case.write_scenario(Path(directory)), Path(directory) / "run"
        history, tcp = out / "history-0.jsonl", BulkTcp()
        if cores:
            cores.enter()
        testnet = pool.submit(compare.measure_swell, [scenario], Path(directory))
        try:
            if cores:
                cores.leave_to_validators(case.network.hosts, testnet.done)
            wait_for(testnet, history, "{")
            plan = json.loads((out / "run.json").read_text())["plan"]
            if case.traffic == "tcp":
                nodes = json.loads(wait_for(testnet, out / "nodes.json", "]"))
                tcp.start(plan, nodes, nodes[0]["hub"])
            # The history is written once a slot, so this is up to a slot late.
            wait_for(testnet, history, "pub_start")
            began, summary = time.time(), testnet.result()
        finally:
            tcp.stop()
        if wrong := [check for check in summary["broken"] if check.startswith("P1")]:
            raise RuntimeError(f"Swell returned other bytes than were published: {wrong}")
        records = list(map(json.loads, history.read_text().splitlines()))
        # The testnet idles after its last delivery, and a peer's run does not.
        ends_s = (it["t_s"] for it in records if it["event"] == "get_end")
        end_s = max(ends_s, default=math.inf) + SLOT_S
        records = [it for it in records if it["t_s"] <= end_s]
        cpu_s = sum(it["cpu_ms"] for it in records if it["event"] == "usage") / 1e3
        busy = [it["cpu_busy"] for it in records if it["event"] == "host"]
        times = swell_times(case, out / "pairs.csv")
        row = figures(times) | costs(plan, times, cpu_s, busy)
        row |= {name: summary[name] for name in ["download_mean", "delay_line", "broken"]}
        return row | beside(case, tcp, began)
