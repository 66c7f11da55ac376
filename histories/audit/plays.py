"""The trials: which network is built, how it is loaded, and which faults it meets."""

import asyncio
import json
import os
import time
import tomllib
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import aiohttp  # type: ignore[import-not-found]
from chain import RETAINED_SLOTS, Chain, parse_json
from faults import LOSS, Faults
from network import LOCAL_MBPS, Host, Network, session, until

WARM_UP_S = 8
FLAWS = ["one-bad-chunk", "bad-parity", "spliced", "false-length", "dirty-padding"]
LIES = ["corrupt-chunk", "withhold", "false-receipts", "corrupt-proof", "false-holdings", "replay"]


@dataclass(frozen=True)
class Trial:
    """With `spaced`, blocks come singly, so that the kernel's count is one block's upload."""

    validators: int
    slot_ms: int
    proposers: int = 1
    followers: int = 0
    testnet: bool = False
    liars: int = 0
    flags: tuple[str, ...] = ()
    spaced: bool = False
    one_at_a_time: bool = False
    # The slowest link, the share of it that blocks take, and the share of blocks that are streamed.
    mbps: float = 10
    load: float = 0.7
    streams: float = 0.4


TRIALS = {
    "several": Trial(16, 600, proposers=3, followers=2, mbps=20),
    "told": Trial(7, 400, proposers=2, followers=1, flags=("--told-slots",), mbps=30),
    "wide": Trial(32, 1000),
    "mild": Trial(24, 500, one_at_a_time=True, mbps=15, streams=0),
    "sole": Trial(14, 1000, flags=("--schedule", "1")),
    "far": Trial(16, 800, proposers=3, testnet=True, mbps=15),
    "liars": Trial(19, 800, proposers=3, testnet=True, liars=6, mbps=15),
    "local": Trial(8, 300, proposers=2, followers=1, mbps=1000, load=0.06),
    "cap": Trial(40, 6200, spaced=True),
    "cap-liars": Trial(20, 6200, testnet=True, liars=6, spaced=True),
}


def draw_mbps(net: Network, trial: Trial, index: int) -> float:
    """A quarter have the slowest link. Validator 1 has the fastest, as it may propose alone."""
    factor = 1 if index % 4 == 0 else 5 if index == 1 else net.random.uniform(1, 5)
    return round(trial.mbps * factor, 1)


async def build(net: Network, trial: Trial) -> Faults:
    flags = ("--slot-ms", trial.slot_ms, "--retained-slots", RETAINED_SLOTS, *trial.flags)
    net.init(trial.validators, "--proposers-per-slot", trial.proposers, *flags)
    net.save_roster()
    for index, key in enumerate(net.sets.at(0).keys):
        home = next(it for it in net.work.glob("validator-*") if int(it.name[10:]) == index)
        await net.add_host(home, key, draw_mbps(net, trial, index))
    for _ in range(trial.followers):
        upstreams = net.random.sample(net.hosts[: trial.validators - 1], 4)
        await net.add_follower(upstreams, 3 * trial.mbps)
    await asyncio.gather(*map(net.start, net.hosts))
    chain = Chain(net)
    for host in net.hosts:
        chain.attend(host)
    await until(lambda: all(it.is_ready for it in net.hosts))
    await asyncio.sleep(WARM_UP_S)
    return Faults(chain)


def scenario(net: Network, trial: Trial, rates: list[float], seconds: float) -> str:
    """Liars are the last validators. Inconsistent blocks come before the load begins."""
    liars = list(range(trial.validators - trial.liars, trial.validators))
    flaws = FLAWS if liars and not trial.spaced else []
    links = ", ".join(f"{{ up_mbps = {it}, down_mbps = {it} }}" for it in rates)
    text = (
        f"seed = {net.random.getrandbits(32)}\nwarm_up_s = {WARM_UP_S}\ntail_s = {seconds + 300}\n"
        f"[validators]\nlist = [{links}]\n"
        f"[node]\nslot_s = {trial.slot_ms / 1000}\n"
    )
    if trial.mbps < LOCAL_MBPS:
        text += '[network]\nregions = "world"\nloss = { rate = 0.01 }\n'
    if not flaws:
        text += "[[blocks.list]]\nslot = 0\nsize_mb = 0.01\n"
    if liars:
        text += f"[[adversaries]]\nwho = {{ list = {liars} }}\ndo = {json.dumps(LIES)}\n"
    for slot, flaw in enumerate(flaws):
        text += f"[[blocks.list]]\nslot = {slot}\nproposer = {slot}\nsize_mb = 0.1\n"
        text += f'conduct = {{ inconsistent = "{flaw}" }}\n'
    for at_s in [] if trial.spaced else range(25, int(seconds), 12):
        text += f'[[events]]\nat_s = {at_s}\nfor_s = 2\ndo = "power-loss"\n'
        text += f"who = {{ list = [{net.random.randrange(trial.validators - trial.liars)}] }}\n"
    return text


async def note_outages(net: Network, host: Host) -> None:
    """The testnet cuts a node's power by itself, so its outages are seen from outside."""
    while True:
        if not (await net.call(host, "", "/healthz"))["status"]:
            with net.fault("power", [host]):
                host.life += 1
                while not (await net.call(host, "", "/healthz"))["status"]:
                    await asyncio.sleep(0.1)
        await asyncio.sleep(0.2)


async def borrow(net: Network, trial: Trial, seconds: float) -> Faults:
    """Only `swell testnet` has liars and delays, so it runs the nodes. The clients are ours."""
    rates = [draw_mbps(net, trial, index) for index in range(trial.validators)]
    net.work.mkdir()
    file, listing = net.out / "scenario.toml", net.work / "run/nodes.json"
    file.write_text(scenario(net, trial, rates, seconds))
    places = ("--out", listing.parent, "--data", net.work)
    net.spawn("testnet", net.swell, "testnet", file, "--links", "kernel", *places)
    await until(lambda: "Warming up" in (net.out / "testnet.log").read_text())
    nodes = json.loads(listing.read_text())
    net.file = tomllib.loads((Path(nodes[0]["config"]).parents[1] / "roster.toml").read_text())
    for index, node in enumerate(nodes):
        pid = await net.hold_namespace("nsenter", f"--net={node['namespace']}")
        client = session(aiohttp.TCPConnector(limit=0), Path(node["token_file"]))
        key = net.file["epoch"][0]["validators"][index]["key"]
        role = "validator" if index < trial.validators - trial.liars else "liar"
        net.enlist(Host(index, key, rates[index], net.work, pid, client, node["api"], role))
    net.save_roster()
    chain = Chain(net)
    for host in chain.honest:
        host.is_up = True
        chain.attend(host)
        net.background(note_outages(net, host))

    async def slot() -> int:
        return int((await net.call(net.hosts[0], "", "/v1/status", None, json.loads))["slot"])

    # The testnet's nodes have clocks of their own, so a slot's start is found by watching for it.
    first = await slot()
    while (now := await slot()) == first:
        await asyncio.sleep(0.01)
    net.genesis = time.time() - now * net.slot_s
    epoch = {
        # The testnet would make our blocks inconsistent too, in the slots of its own.
        "first_slot": now + int(WARM_UP_S / net.slot_s) + 2 + len(FLAWS) * (not trial.spaced),
        "seed": net.random.randbytes(32).hex(),
        "proposers_per_slot": trial.proposers,
        "validators": net.file["epoch"][0]["validators"],
    }
    if trial.spaced:
        epoch["schedule"] = [host.index for host in chain.honest]
    elif trial.liars:
        net.record.add("inconsistent", before_slot=epoch["first_slot"])
    faults = Faults(chain)
    faults.give_set(epoch, [])
    await until(lambda: net.slot() + 1 >= epoch["first_slot"])
    return faults


async def count_upload(net: Network, host: Host, seconds: float) -> None:
    """Only the kernel's count is judged. The node's own counters say what the bytes were for."""

    async def counters() -> Counter[str]:
        status = await net.call(host, "", "/v1/status", None, json.loads)
        return Counter(status["counters"]["sent_bytes"] if status["status"] == 200 else {})

    began, before, earlier = time.time(), host.sent_bytes(), net.background(counters())
    await asyncio.sleep(seconds)
    net.record.add("upload", t=began, host=host.index, bytes=host.sent_bytes() - before)
    net.record.add("purposes", t=began, host=host.index, bytes=await counters() - await earlier)


async def spaced_blocks(faults: Faults, trial: Trial, seconds: float, victims: int = 0) -> None:
    """The largest block takes 1.6 s on the slowest link. Victims die as the first is published."""
    net, largest = faults.net, trial.mbps * 200_000
    for _ in range(round(seconds / net.slot_s)):
        slot = await faults.chain.next_slot()
        host = net.hosts[net.sets.at(slot).proposer(slot)]
        size = int(largest * net.random.choice([1, net.random.random(), net.random.random() ** 3]))
        how = "stream" if net.random.random() < trial.streams else "block"
        counted = net.background(count_upload(net, host, 6))
        net.background(faults.chain.publish(host, slot, max(size, 16), how))
        for victim in net.random.sample([it for it in net.hosts if it != host], victims):
            net.background(faults.outage("storm", [victim], seconds + net.slot_s / 2))
        victims = 0
        await counted


async def full_load(faults: Faults, trial: Trial, seconds: float, only: list[str] | None) -> None:
    net, chain = faults.net, faults.chain
    chain.passive = [net.hosts[3], net.hosts[4]]
    decks = [
        [
            "kill",
            "kill_proposer",
            "term",
            "kill_all",
            "pause",
            "partition",
            "partition",
            "loss",
            "storm",
        ],
        ["wipe", "drain", "restore", "slow_restore", "rot"],
        ["fail_over"],
        ["change_set"],
    ]
    if trial.testnet:
        decks = []
    elif "--told-slots" in trial.flags:
        decks[0].append("lag")
    elif "--schedule" in trial.flags:
        decks = [["kill", "pause", "partition", "loss", "storm"]]
        faults.reserved.append(net.hosts[1])
        net.background(count_upload(net, net.hosts[1], seconds))
    elif trial.one_at_a_time:
        decks = [["kill", "kill_proposer", "term", "pause", "loss"]]
    decks = [deck.split(",") for deck in only] if only is not None else decks
    if any(name in ("fail_over", "split_twins") for deck in decks for name in deck):
        faults.twins = [net.hosts[1], await net.add_spare(net.hosts[1])]
        faults.reserved += faults.twins
        await net.start(faults.twins[1])
        chain.attend(faults.twins[1])
    began = time.time()
    load = [net.background(chain.produce(trial.load * trial.mbps * 125_000, trial.streams))]
    load.append(net.background(chain.probe()))
    await asyncio.sleep(12)
    end = began + seconds - 8
    series = [net.background(faults.series([getattr(faults, it) for it in d], end)) for d in decks]
    await asyncio.sleep(seconds - 12)
    for task in load:
        task.cancel()
    net.record.add("load", t=began)
    await asyncio.gather(*series)
    if faults.twins:
        await net.stop(min(faults.twins, key=lambda it: it.is_ready))


async def watch_machine(net: Network) -> None:
    """Records how late this process wakes, and how busy its cores are at normal priority."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}

    def idle_s() -> float:
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        return (
            sum(int(it[2]) + int(it[4]) + int(it[5]) for it in rows if it[0] in names)
            / 100
            / len(names)
        )

    while True:
        began, idle, late = time.time(), idle_s(), 0.0
        for _ in range(20):
            before = time.time()
            await asyncio.sleep(0.05)
            late = max(late, time.time() - before - 0.05)
        busy = 1 - (idle_s() - idle) / (time.time() - began)
        net.record.add("machine", t=began, late_s=late, busy=busy)


async def play(net: Network, trial: Trial, seconds: float, only: list[str] | None) -> None:
    faults = await (borrow(net, trial, seconds) if trial.testnet else build(net, trial))
    chain = faults.chain
    net.background(watch_machine(net))
    if not trial.spaced:
        await full_load(faults, trial, seconds, only)
    elif trial.testnet:
        await spaced_blocks(faults, trial, seconds)
    else:
        await spaced_blocks(faults, trial, seconds * 0.3)
        with net.fault("loss", []), net.dropping(LOSS):
            await spaced_blocks(faults, trial, seconds * 0.2)
            await spaced_blocks(faults, trial, seconds * 0.5, trial.validators * 3 // 10)
    await until(lambda: not any(it.faults for it in net.hosts))
    began, hosts = time.time(), [it for it in chain.honest if it.is_up]
    await until(lambda: all(it.is_ready or not chain.is_owed(it, net.slot()) for it in hosts))
    for host in hosts:
        if chain.is_owed(host, net.slot()):
            net.record.add("recovered", t=began, host=host.index, is_ready=host.is_ready)
    await chain.sweep()
    for host in hosts:
        await net.call(host, "status", "/v1/status", None, parse_json)
    net.record.add("finished")
