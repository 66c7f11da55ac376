"""Nodes outside the roster, while they and their upstreams fail."""

import asyncio
import os
import signal
import time

from promises import MEND_S, SETTLED_S

from .items import PATHS, prepare

# A client of a follower, or of an old block, asks for a little longer than the checks wait.
KEEP_ASKING_S = MEND_S + 2


async def harm(net, node, fragile):
    """One fault, and the recovery from it. Only a `fragile` node loses data."""
    rng = net.random
    fault = rng.choice(["kill", "kill", "stop", "pause"] + ["wipe", "roll back"] * fragile)
    if fault == "pause":
        await net.pause(node)
        await asyncio.sleep(rng.uniform(0.2, 8))
        return await net.resume(node)
    await net.kill(node, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
    if fault == "roll back":
        net.snapshot(node)
        await net.start(node)
        await asyncio.sleep(3)
        await net.kill(node)
        net.roll_back(node)
    if fault == "wipe":
        net.wipe(node)
    await asyncio.sleep(rng.uniform(0, 3))
    await net.start(node)


async def followers(net, quick):
    """Followers of four, of one, and of other followers, and one whom nobody has listed."""
    upstreams = [[0, 1, 2, 3], [3, 4, 5, 6], [7], [10, 11], [13], [0, 7, 10]]
    await net.create(10, slot_ms=1000, upstreams=upstreams, unlisted=[15])
    served, rng, roots, busy, work = set(net.followers) - {15}, net.random, [], set(), []

    async def publish(slot):
        size = min(int(100_000 * rng.paretovariate(0.7)), 3_000_000)
        block = await prepare(net, slot, size, **rng.choice([{}, *PATHS]), calls=2, gap_s=0.05)
        if answer := await net.publish(slot, block, dispersed=rng.random() < 0.5):
            roots.append(answer["root"])
            net.background(net.call(15, f"/v1/blocks/{answer['root']}?timeout_ms=2000"))
            await net.each(net.fetch, net.live - {15}, answer["root"], KEEP_ASKING_S)
            for node in rng.sample(sorted(net.live), 2):
                await net.call(node, f"/v1/blocks/{answer['root']}/explain", of=answer["root"])

    async def fail(node):
        await harm(net, node, fragile=node % 2)
        busy.remove(node)

    for _ in range(70):
        slot, proposer = await net.next_slot()
        if proposer in net.live:
            work.append(net.background(publish(slot)))
        if len(busy) < 4 and rng.random() < 0.6:
            node = rng.choice(sorted(net.live - busy))
            busy.add(node)
            work.append(net.background(fail(node)))
        if roots:
            node = rng.choice(sorted(served))
            work.append(net.background(net.fetch(node, rng.choice(roots), KEEP_ASKING_S)))
    await asyncio.gather(*work)

    # With one upstream left, and through two other followers, an empty one walks back.
    await net.each(net.kill, [0, 1, 3, 11, 14])
    net.wipe(14)
    await net.start(14)
    await asyncio.gather(*(net.fetch(14, root, KEEP_ASKING_S) for root in roots[-20:]))

    slot, _ = await net.next_slot()
    for route in ("block", "ahead"):
        await net.call(
            10,
            f"/v1/slots/{slot}/{route}",
            (20).to_bytes(4, "big") + os.urandom(20),
            expect=[403],
            why="a follower cannot publish",
        )
    await net.statuses()


async def timed_followers(net, quick):
    """Every proposer has twelve followers, which may neither delay its block nor break its cap."""
    await net.create(12, schedule=[0, 1, 2], upstreams=[[0, 1, 2]] * 12, deadline_s=2)
    await asyncio.sleep(SETTLED_S)
    for size in (2_000_000, 300_000, 4_000_000, 1000):
        slot, proposer = await net.next_slot()
        await net.call(proposer, "/v1/status")
        ends = time.time() + 5.7
        if answer := await net.publish(slot, os.urandom(size)):
            asking = net.background(net.each(net.fetch, net.live, answer["root"], KEEP_ASKING_S))
            await asyncio.sleep(ends - time.time())
            await net.call(proposer, "/v1/status")
            await asking
