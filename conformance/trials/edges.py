"""A block that only one node still has, a proposer that restarts, torn saves, and clocks that leap."""

import asyncio
import os
import time

from .delivery import spread

# Far enough for every earlier block to have expired.
FRESH_START_SLOTS = 200


async def last_copy(net, quick):
    """One node has said available to 16 blocks. Then every other loses its disk, and asks for them."""
    await net.create(12)
    assert net.roster.lane_count > 2, "one lane would be k chunks"
    for keeper, disk in zip(net.random.sample(net.nodes, 3), ("usual", "no archive", "full")):
        await net.next_slot(FRESH_START_SLOTS)
        if disk == "no archive":
            # The setting is accepted, and must change nothing.
            await net.kill(keeper)
            with net.configs[keeper].open("a") as config:
                config.write("\narchive_bytes = 0\n")
            await net.start(keeper)
        await net.each(net.ready, net.nodes)
        if disk == "full":
            net.fill_disk(keeper, True)
        roots = []
        while len(roots) < 16:
            slot, proposer = await net.next_slot()
            if proposer != keeper:
                size = net.random.choice([3000, 200_000, 1_000_000])
                roots.append((await spread(net, slot, size, dispersed=True))["root"])
        others = net.live - {keeper}
        await net.each(net.kill, others)
        for node in others:
            net.wipe(node)
        net.note("last copy", node=keeper, roots=roots, disk=disk)
        await net.each(net.start, others)
        for root in roots:
            await net.each(net.fetch, others, root)
        await net.statuses()
        if disk == "full":
            net.fill_disk(keeper, False)


async def restarted_proposer(net, quick):
    """A proposer is killed and restarted within its 6 s, and given the same bytes again."""
    await net.create(16, own_uploads=True)
    for size in (7000, 300_000, 2_000_000, 4_000_000):
        slot, proposer = await net.next_slot(FRESH_START_SLOTS)
        await net.each(net.ready, net.nodes)
        await net.call(proposer, "/v1/status")
        ends, block = time.time() + 5.7, os.urandom(size)
        answer = await net.publish(slot, block, dispersed=True)
        await net.each(net.fetch, net.live, answer["root"])
        await net.custody(proposer, answer["root"])
        await net.call(proposer, "/v1/status")
        await net.kill(proposer)
        await net.start(proposer)
        again = net.background(net.publish(slot, block))
        await asyncio.sleep(ends - time.time())
        await net.call(proposer, "/v1/status")
        await again


async def clock_leap(net, quick):
    """Every node boots 10,000 slots ahead, and then with the right time. Moving genesis does that."""
    await net.create(8, slot_ms=1000)
    roots = [
        (await spread(net, (await net.next_slot())[0], size, dispersed=True))["root"]
        for size in (900_000, 3000, 200_000)
    ]
    await asyncio.sleep(1)
    for root in roots:
        await net.each(net.read_back, net.live, root)
    await net.each(net.kill, net.nodes)
    right, genesis = net.roster_path.read_text(), net.file["genesis_unix_ms"]
    net.roster_path.write_text(right.replace(str(genesis), str(genesis - 10_000_000)))
    await net.each(net.start, net.nodes)
    await asyncio.sleep(8)
    for _, status in await net.each(net.call, net.nodes, "/v1/status"):
        assert status["slot"] > 10_000, "the clock did not leap"
    await net.each(net.kill, net.nodes)
    net.roster_path.write_text(right)

    # One at a time, so that none can fetch what it deleted.
    for node in net.nodes:
        await net.start(node)
        for root in roots:
            await net.read_back(node, root, count=10)
        await net.kill(node)


async def torn_saves(net, quick):
    """A disk runs out in the midst of a save. Its node is killed, and reads back with no peer."""
    await net.create(6, schedule=[0])
    rng, roots = net.random, []

    async def publish(size):
        if answer := await spread(net, (await net.next_slot())[0], size, dispersed=True):
            roots.append(answer["root"])
        await asyncio.sleep(1)

    for node, unit in zip(range(1, 6), (1, 1, 512, 4096, 1 << 20)):
        await publish(1_000_000)
        # The next save takes several writes, and only some of them fit.
        limit = max(net.disk(node).glob("*.custody")).stat().st_size
        limit += unit * rng.randint(1, 2_500_000 // unit)
        net.note("attack", node=node, file_bytes=limit)
        net.limit_files(node, limit)
        await publish(3_000_000)
        await publish(200_000)
        await net.call(node, "/v1/status")
        await net.custody(node, roots[-2])
        await net.kill(node)
        peers = set(net.live)
        await net.each(net.pause, peers)
        await net.start(node)
        for root in roots[-3:]:
            await net.read_back(node, root, 200)
        await net.each(net.resume, peers)
