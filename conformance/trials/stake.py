"""Certificates where stake is very uneven, and some validators have none."""

import asyncio
import os

from commitment import root_of
from promises import SETTLED_S

from .delivery import spread

# Zipf's law, a tail of dust, and seven with nothing. A third of the total is exactly 50.
STAKES = [60, 30, 20, 15, 12, 10, 1, 1, 1] + [0] * 7
UNSTAKED = set(range(9, 16))


async def uneven_stake(net, quick):
    """Certificates at either side of a third of the stake, and then one signer alone."""
    await net.create(len(STAKES), stakes=STAKES, schedule=[0, 5, 15])
    await asyncio.sleep(SETTLED_S)
    for size in (2_000_000, 3000, 600_000):
        await spread(net, (await net.next_slot())[0], size, dispersed=True)

    # The proposer is always the one with no stake here, so it adds nothing either way.
    await net.next_slot(2)
    for staked, is_enough in (({1, 2, 6}, True), ({1, 2}, False), (set(), False)):
        slot, _ = await net.next_slot(3)
        await net.each(net.kill, net.live - staked - UNSTAKED)
        block = os.urandom(300_000)
        await net.publish(
            slot,
            block,
            dispersed=True,
            timeout_ms=20_000 if is_enough else 6000,
            expect=[200 if is_enough else 504],
            why="a certificate takes over a third of the stake, however many keys sign",
        )
        await net.publish(slot, block)
        await net.each(net.fetch, net.live, root_of(block))
    await net.each(net.start, set(net.nodes) - net.live)

    # Everybody dies as the certificate comes. Its poorest signer returns, and an empty node asks.
    for size in (4_000_000, 5000, 700_000):
        await net.each(net.ready, net.nodes)
        await asyncio.sleep(SETTLED_S)
        slot, proposer = await net.next_slot()
        answer = await net.publish(slot, os.urandom(size), dispersed=True)
        await net.each(net.kill, net.nodes)
        signers = [net.roster.keys.index(r["signer"]) for r in answer["certificate"]["receipts"]]
        keeper = min(signers, key=STAKES.__getitem__)
        asker = net.random.choice(sorted(set(net.nodes) - {keeper, proposer}))
        net.wipe(asker)
        await net.each(net.start, [keeper, asker])
        await net.fetch(asker, answer["root"])
        await net.each(net.start, set(net.nodes) - net.live)
    await net.statuses()


async def whale(net, quick):
    """One validator has two thirds of the stake: it can get no certificate, and is one by itself."""
    await net.create(6, stakes=[8, 2, 1, 1, 0, 0], schedule=[1, 0])
    slot, _ = await net.next_slot()
    block = os.urandom(500_000)
    await net.publish(slot, block, dispersed=True, expect=[409], why="no certificate exists")
    # Nothing else tells the record of this block, which must go out all the same.
    for node in net.nodes:
        path = f"/v1/blocks/{root_of(block)}?timeout_ms=12000"
        await net.call(node, path, expect=[200], why="the block still goes out")
    await asyncio.sleep(SETTLED_S)
    await spread(net, (await net.next_slot())[0], 500_000, dispersed=True)
    await net.statuses()
