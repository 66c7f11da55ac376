"""Blocks and custody while nodes, and their disks, fail."""

import asyncio
import os
import signal
import time

from commitment import Layout, root_of
from history import CUSTODY_SLOTS
from statements import chunks_of


async def spread(net, slot, size, dispersed=False, **claim):
    """Publishes fresh bytes, and has every live node's client ask for them."""
    answer = await net.publish(slot, os.urandom(size), dispersed, **claim)
    if answer:
        await net.each(net.fetch, net.live, answer["root"])
    return answer


async def timed(net, quick):
    """One block every 6 s, to 32 nodes and then to the 70% that are left: times and uploads."""
    await net.create(32, slot_ms=6000, deadline_s=2)
    for turn, size in enumerate([2_000_000, 16_000_000, 1000, 300_000, 4_000_000] * 2):
        slot, proposer = await net.next_slot()
        if proposer in net.live:
            await net.call(proposer, "/v1/status")
            ends, block = time.time() + 5.7, os.urandom(size)
            if answer := await net.publish(slot, block):
                net.background(net.each(net.fetch, net.live, answer["root"]))
            # Publishing the same bytes again must not buy a second allowance.
            await asyncio.sleep(3)
            await net.publish(slot, block, dispersed=True)
            await asyncio.sleep(ends - time.time())
            await net.call(proposer, "/v1/status")
        if turn == 4:
            proposers = {net.roster.proposer(slot + ahead) for ahead in range(1, 6)}
            await net.each(net.kill, net.random.sample(sorted(net.live - proposers), 10))
    await net.statuses()


async def chaos(net, quick, contents=None):
    """Uneven blocks in every short slot, past the end of custody, while nodes fail without pause."""
    retained = ["--retained-slots", CUSTODY_SLOTS]
    await net.create(12 if quick else 20, slot_ms=300 if quick else 600, flags=retained)
    slots, published, busy, rng = 135 if quick else 200, {}, set(), net.random
    # Half of the nodes never have their disks harmed, so that their promises last to the end.
    fragile = set(net.nodes[::2])
    end = net.slot() + slots

    async def publish(slot, proposer):
        size = min(int(20_000 * rng.paretovariate(0.7)), 1_000_000 if quick else 5_000_000)
        block = os.urandom(rng.choice([size, size, size, rng.randrange(3000)]))
        if contents:
            block = await contents(slot, len(block))
        fate = rng.choice(["lives"] * 14 + ["dies dispersed", "dies part-way"])
        if proposer in busy:
            fate = "lives"
        if fate != "lives":
            busy.add(proposer)
        dispersed = fate == "dies dispersed" or (fate == "lives" and rng.random() < 0.5)
        answer = await net.publish(slot, block, dispersed)
        if fate != "lives":
            await asyncio.sleep(0 if dispersed else rng.uniform(0, 0.02))
            await net.kill(proposer)
            net.background(come_back(proposer))
        if answer:
            published[slot] = answer["root"]
            await net.each(net.fetch, net.live, answer["root"])

    async def come_back(node):
        await asyncio.sleep(rng.uniform(0, 3))
        await net.start(node)
        busy.remove(node)

    async def harm(node):
        fault = rng.choice(
            ["kill", "stop", "pause", "kill"]
            + ["wipe", "roll back", "flip", "flip live"] * (node in fragile)
        )
        if fault == "flip live":
            net.flip_bits(node)
            return busy.remove(node)
        if fault == "pause":
            await net.pause(node)
            await asyncio.sleep(rng.uniform(0.2, 8))
            await net.resume(node)
            return busy.remove(node)
        await net.kill(node, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        if fault == "roll back":
            net.snapshot(node)
            await net.start(node)
            await asyncio.sleep(3)
            await net.kill(node)
        damage = {
            "wipe": net.wipe,
            "roll back": net.roll_back,
            "flip": net.flip_bits,
        }
        if fault in damage:
            damage[fault](node)
        await come_back(node)

    work = []
    while net.slot() < end:
        slot, proposer = await net.next_slot()
        if proposer in net.live:
            work.append(net.background(publish(slot, proposer)))
        if len(busy) < 0.3 * len(net.nodes) and rng.random() < 0.35:
            node = rng.choice(sorted(net.live - busy))
            busy.add(node)
            work.append(net.background(harm(node)))
        for age in (2, rng.randrange(3, 90), rng.randrange(90, 100), 125):
            if root := published.get(slot - age):
                for node in rng.sample(sorted(net.live), 3):
                    net.background(net.read_back(node, root))
                if age < 70:
                    net.background(net.fetch(rng.choice(sorted(net.live)), root))
        if slot % 10 == 0:
            net.background(net.statuses())
    await asyncio.wait(work, timeout=1 if quick else 15)
    await net.statuses()


async def survivors(net, quick):
    """Takes each promise of dispersal and custody to its very edge. The suite turns the slots."""
    # By default a block is also kept for ten minutes, which is longer than the trial.
    await net.create(12 if quick else 24, flags=["--retained-slots", "100"])
    roots = []
    for size in (700_000,) if quick else (8_000_000, 40_000, 2_000_000):
        slot, proposer = await net.next_slot()
        answer = await net.publish(slot, os.urandom(size), dispersed=True)
        if not answer:
            continue
        certificate = answer["certificate"]
        richest = sorted(certificate["receipts"], key=lambda receipt: -len(chunks_of(receipt)))
        victims = [proposer] + [
            net.roster.keys.index(receipt["signer"]) for receipt in richest[: certificate["margin"]]
        ]
        await net.each(net.kill, victims)
        await net.each(net.fetch, net.live, answer["root"])
        await net.each(net.start, victims)
        await net.each(net.ready, net.nodes)
        roots.append(answer["root"])

    # A blackout after which no disk has more than a lane of a block, so it must be pieced together.
    block = os.urandom(400_000)
    await net.publish((await net.next_slot())[0], block, dispersed=True)
    await net.each(net.fetch, net.live, root_of(block))
    await asyncio.sleep(1)
    await net.each(net.kill, net.nodes)
    for node in net.nodes:
        net.keep_only_lane(node, block)
    assert await return_one_by_one(net, block) > 1, "one disk had enough chunks"
    await net.each(net.ready, net.nodes)

    # The same bytes in two slots, and then a blackout that leaves nothing but custody.
    block = os.urandom(400_000)
    root = root_of(block)
    for step in (1, 30):
        slot, _ = await net.next_slot(step)
        await net.publish(slot, block, dispersed=True)
        await net.each(net.fetch, net.live, root)
    await asyncio.sleep(1)
    for old in roots:
        await net.each(net.read_back, net.live, old)
    await net.each(net.custody, net.nodes, root)
    await net.next_slot(99)
    await net.each(net.kill, net.nodes)
    # That was in the block's last slot.
    await return_one_by_one(net, block)
    await net.each(net.read_back, net.live, root)
    await net.next_slot(30)
    await asyncio.sleep(3)
    for old in roots + [root]:
        await net.each(net.custody, net.live, old)
    await net.statuses()


async def return_one_by_one(net, block):
    """All nodes are down. They return until they have k chunks between them, to serve an empty one,
    and then the rest do. Gives the number that it took."""
    root, layout = root_of(block), Layout(len(block))
    newcomer, *holders = net.random.sample(net.nodes, len(net.nodes))
    net.wipe(newcomer)
    await net.start(newcomer)
    await net.call(
        newcomer,
        f"/v1/blocks/{root}?timeout_ms=500",
        expect=[503],
        why="a node that has heard from nobody cannot say that a block is missing",
    )
    reachable, needed = set(), 0
    for node in holders:
        if len(reachable) < layout.k:
            await net.start(node)
            await net.read_back(node, root, count=layout.n)
            reachable.update(await net.custody(node, root))
            needed += 1
    await net.fetch(newcomer, root)
    await net.each(net.start, set(net.nodes) - net.live)
    return needed


async def outages(net, quick):
    """Blocks that are published into an outage, and must get out when it ends."""
    await net.create(16)

    async def stop(node):
        await net.kill(node, signal.SIGTERM)

    for fail, recover, seconds in (
        (net.pause, net.resume, 8),
        (net.kill, net.start, 8),
        (net.pause, net.resume, 40),
        (stop, net.start, 40),
    ):
        slot, proposer = await net.next_slot()
        await net.ready(proposer)
        peers = net.live - {proposer}
        await net.each(fail, peers)
        answer = await net.publish(slot, os.urandom(1_500_000))
        await asyncio.sleep(seconds)
        await net.each(recover, peers)
        if answer:
            await net.each(net.fetch, net.live, answer["root"])

    slot, proposer = await net.next_slot()
    await net.each(net.ready, net.nodes)
    if answer := await net.publish(slot, os.urandom(16_000_000)):
        await stop(proposer)
        path = f"/v1/blocks/{answer['root']}?timeout_ms=12000"
        for node in sorted(net.live):
            await net.call(
                node, path, expect=[200], why="on SIGTERM a proposer waits for dispersal"
            )
        await net.start(proposer)

    # A whole lane is dead, and the proposer dies as soon as it may.
    slot, proposer = await net.next_slot()
    await net.each(net.ready, net.nodes)
    lane = (net.roster.lane[proposer] + 1) % net.roster.lane_count
    dead = [node for node in net.nodes if net.roster.lane[node] == lane]
    await net.each(net.kill, dead)
    answer = await net.publish(
        slot,
        os.urandom(3_000_000),
        dispersed=True,
        expect=[200],
        why="a dead lane's pieces go to anyone",
    )
    await net.kill(proposer)
    if answer:
        await net.each(net.fetch, net.live, answer["root"])
        await net.each(net.start, dead)
        await net.each(net.fetch, dead, answer["root"])
    await net.statuses()


async def disks(net, quick):
    """A full disk, and then disks that are wiped, rolled back and rotten, given time to mend."""
    await net.create(12, slot_ms=1000)
    slot = net.slot()
    proposers = {net.roster.proposer(slot + ahead) for ahead in range(1, 8)}
    full, wiped, rolled, rotten = net.random.sample(sorted(set(net.nodes) - proposers), 4)
    await net.kill(rolled)
    net.snapshot(rolled)
    await net.start(rolled)
    net.fill_disk(full, True)
    answers = [
        await spread(net, (await net.next_slot())[0], size, dispersed=True)
        for size in (900_000, 3000, 200_000, 2_500_000)
    ]
    roots = [answer["root"] for answer in answers if answer]
    await asyncio.sleep(1)
    await net.statuses()
    for root in roots:
        await net.each(net.read_back, net.live, root)
    net.fill_disk(full, False)
    await net.each(net.kill, [wiped, rolled, rotten])
    net.wipe(wiped)
    net.roll_back(rolled)
    net.flip_bits(rotten, flips=60)
    await net.each(net.start, [wiped, rolled, rotten])
    for root in roots:
        await net.read_back(rotten, root, count=300)
    await asyncio.sleep(1 if quick else 32)
    for root in roots:
        await net.each(net.read_back, net.live, root, 20)
        await net.each(net.fetch, [full, wiped, rolled, rotten], root)
    await net.statuses()


async def live_damage(net, quick):
    """Disks that rot, or are emptied, under nodes that go on running."""
    await net.create(12, slot_ms=1000)
    proposers = {net.roster.proposer(net.slot() + ahead) for ahead in range(1, 8)}
    rotten, emptied = net.random.sample(sorted(set(net.nodes) - proposers), 2)
    before = await spread(net, (await net.next_slot())[0], 900_000, dispersed=True)
    await asyncio.sleep(1)
    net.flip_bits(rotten, "*.custody", flips=100)
    net.wipe(emptied)
    await net.read_back(rotten, before["root"], count=before["n"])

    # Whatever a node acknowledges from here on, it owes.
    after = await spread(net, (await net.next_slot())[0], 90_000, dispersed=True)
    await asyncio.sleep(1)
    await net.custody(emptied, after["root"])
    peers = net.live - {emptied}
    await net.each(net.pause, peers)
    await net.kill(emptied)
    await net.start(emptied)
    await net.custody(emptied, after["root"])
    await net.each(net.resume, peers)

    await asyncio.sleep(32)
    await net.each(net.read_back, [rotten, emptied], before["root"])
    await net.statuses()
