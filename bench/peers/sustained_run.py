"""Times one system at one steady load. Blocks are published on schedule, whatever has arrived."""

# compare.py and harness.py have no annotations.
# mypy: allow-untyped-calls

import asyncio
import contextlib
import csv
import math
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import compare
from harness import Run, percentile

SLOT_S = 0.4
# A block that has not come this long after the last publish is undelivered.
GIVE_UP_S = 15
SCENARIO = """\
seed = {seed}
warm_up_s = 30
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
    load_percent: int

    @property
    def proposers(self) -> int:
        return {"leader": 1, "everybody": self.network.hosts}[self.workload]

    def write_scenario(self, directory: Path) -> Path:
        network, path = self.network, directory / "sustained.toml"
        slot_mb = network.slowest_mbps / 8 * SLOT_S * self.load_percent / 100
        path.write_text(
            SCENARIO.format(
                seed=network.seed,
                give_up_s=GIVE_UP_S,
                hosts=network.hosts,
                mbps=network.slowest_mbps,
                most_mbps=5 * network.slowest_mbps,
                loss=self.loss_percent / 100,
                slot_s=SLOT_S,
                slots=network.slots,
                size_mb=slot_mb / self.proposers,
                proposers=self.proposers,
            )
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


async def play(run: Run, slots: list[list[int]], size_bytes: int) -> Times:
    """Has each slot's proposers publish a block, and checks every copy that arrives."""
    proposers, due_s, hashes = {}, {}, {}
    for slot, seats in enumerate(slots):
        for proposer in seats:
            block, sha256 = await run.prepare(proposer, size_bytes)
            proposers[block], due_s[block], hashes[block] = proposer, slot * SLOT_S, sha256
    hosts = range(len(run.hosts))
    arrivals: dict[int, dict[int, float]] = {block: {} for block in proposers}

    async def listen(host: int) -> None:
        owed = {block for block, proposer in proposers.items() if proposer != host}
        while owed:
            # A block of the warm-up may still arrive.
            if (block := (await run.hosts[host].read())["have"]) in owed:
                arrivals[block][host] = time.monotonic()
                owed.remove(block)

    starts, zero = {}, time.monotonic()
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
    ]


async def measure_peer(case: Case, settings: Json) -> Json:
    settings = dict(settings)
    excused_share = settings.pop("excused_share", 0)
    with tempfile.TemporaryDirectory(prefix="swell-peers-", dir="/dev/shm") as directory:
        run = Run(Path(directory), GIVE_UP_S)
        try:
            await run.start([case.write_scenario(run.directory)], settings)
            size_bytes = run.plan["blocks"][0]["size_bytes"]

            def in_slots(proposers: list[int]) -> list[list[int]]:
                starts = range(0, len(proposers), case.proposers)
                return [proposers[start : start + case.proposers] for start in starts]

            # Every host first proposes off the clock, which opens TCP's windows on every path.
            await play(run, in_slots(list(range(case.network.hosts)) * case.proposers), size_bytes)
            before = await run.until_quiet()
            run.forget()
            await run.ask_links("delay")
            slots = in_slots([block["proposer"] for block in run.plan["blocks"]])
            row = figures(await play(run, slots, size_bytes), excused_share)
            after = await run.traffic()
            received = sum(new[1] - old[1] for old, new in zip(before, after, strict=True))
            return row | {
                "download_mean": received / (row["pairs"] * size_bytes),
                "host_cpu_max": max(run.cpu.shares, default=0),
                "delay_line": await run.ask_links("delay"),
            }
        finally:
            run.stop()


def swell_times(case: Case, pairs: Path) -> Times:
    """A pair that the testnet leaves out, as for a block that Swell refused, is undelivered."""
    blocks: Times = [[] for _ in range(case.network.slots * case.proposers)]
    with pairs.open() as file:
        for pair in csv.DictReader(file):
            blocks[int(pair["block"])].append(float(pair["latency_s"]))
    return [times + [math.inf] * (case.network.hosts - 1 - len(times)) for times in blocks]


def measure_swell(case: Case) -> Json:
    with tempfile.TemporaryDirectory() as directory:
        scenario, out = case.write_scenario(Path(directory)), Path(directory) / "run"
        row = compare.measure_swell([scenario], Path(directory))
        if wrong := [check for check in row["broken"] if check.startswith("P1")]:
            raise RuntimeError(f"Swell returned other bytes than were published: {wrong}")
        kept = ["download_mean", "host_cpu_max", "delay_line", "broken"]
        return figures(swell_times(case, out / "pairs.csv")) | {name: row[name] for name in kept}
