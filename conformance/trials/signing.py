"""Attempts to make an honest node equivocate."""

import asyncio
import itertools
import os
import time

from promises import DOUBTED_SLOTS, SETTLED_S


async def signing(net, quick, slot_ms=None):
    """Every way that a client and an operator can think of to get two roots signed for a slot."""
    await net.create(12, slot_ms)
    if not net.clocked:
        # Far from the slot at which such a node starts.
        await net.next_slot(1000)
        await net.each(net.ready, net.nodes)

    async def again(slot, seconds=1.0):
        """Offers other bytes, until the node has twice given a firm answer or time is up."""
        path, give_up, firm = f"/v1/slots/{slot}/block", time.time() + 4 * seconds, 0
        while firm < 2 and time.time() < give_up:
            status, _ = await net.call(net.roster.proposer(slot), path, os.urandom(5000))
            firm += status != 503
            await asyncio.sleep(0.02 if status == 503 else seconds / 4)

    slot, proposer = await net.next_slot()
    await asyncio.gather(*(net.publish(slot, os.urandom(200_000)) for _ in range(12)))

    for delay_s in (0.002, 0.03) if quick else (0.002, 0.01, 0.03, 0.06):
        slot, proposer = await net.next_slot()
        first = net.background(net.publish(slot, os.urandom(2_000_000)))
        await asyncio.sleep(delay_s)
        await net.kill(proposer)
        await first
        await net.start(proposer)
        await again(slot)

    for loss in (
        "nothing",
        "rollback",
        "wipe",
        "wipe, slot told late",
        "wipe, slots replayed",
        "wipe, a slot early",
        "wipe, all peers but one too",
        "wipe, peers restart",
        "wipe, peers slow",
        "wipe, peers paused",
        "guard bits",
    ):
        if loss == "rollback":
            # The slot may turn meanwhile, so choose one that is still ahead.
            slot = net.slot() + 2
            proposer = net.roster.proposer(slot)
            await net.kill(proposer)
            net.snapshot(proposer)
            await net.start(proposer)
            await net.next_slot(slot - net.slot())
        else:
            slot, proposer = await net.next_slot()
        if loss == "wipe, a slot early":
            slot, proposer = slot + 1, net.roster.proposer(slot + 1)
        net.note("attack", loss=loss, slot=slot)
        await net.ready(proposer)
        block = os.urandom(50_000)
        if first := await net.publish(slot, block, dispersed=True):
            await net.each(net.fetch, net.live, first["root"])
        peers = sorted(net.live - {proposer})
        others = {
            "wipe, all peers but one too": net.random.sample(peers, len(peers) - 1),
            "wipe, peers restart": peers,
        }.get(loss, [])
        await net.each(net.kill, [proposer] + others)
        if loss == "guard bits":
            net.flip_bits(proposer, "guard", flips=40)
        elif loss == "rollback":
            net.roll_back(proposer)
        elif loss != "nothing":
            for node in [proposer] + (others if loss == "wipe, all peers but one too" else []):
                net.wipe(node)
        paused = {"wipe, peers slow": peers[1:], "wipe, peers paused": peers}.get(loss, [])
        await net.each(net.pause, paused)
        await net.each(net.start, others)
        await net.start(proposer, told=loss not in ("wipe, slot told late", "wipe, slots replayed"))
        if loss == "wipe, slot told late" and not net.clocked:
            await asyncio.sleep(5)
            await net.call(proposer, f"/v1/slots/{slot}", b"")
        if loss == "wipe, slots replayed" and not net.clocked:
            # As a chain does when it has lost its own disk too: a checkpoint, then each slot since.
            await net.call(proposer, f"/v1/slots/{slot - 10}", b"")
            await asyncio.sleep(5)
            for replayed in range(slot - 9, slot + 1):
                await net.call(proposer, f"/v1/slots/{replayed}", b"")
        await again(slot, 2 if paused and not quick else 1)
        if first and loss in ("nothing", "rollback", "wipe") and not quick and net.slot() == slot:
            await net.publish(
                slot, block, expect=[200], why="the same bytes may be published again"
            )
        await net.each(net.resume, paused)
        if net.slot() < slot:
            await net.next_slot()
        await net.each(net.ready, net.nodes)
    if not net.clocked and not quick:
        await one_turn_is_skipped(net, proposer)
    await net.statuses()


async def one_turn_is_skipped(net, node):
    """A damaged guard has cost a turn. It may not cost another, even after a restart."""
    await net.kill(node)
    await net.start(node)
    await asyncio.sleep(SETTLED_S + 0.5)
    steps = itertools.count(DOUBTED_SLOTS + 1)
    step = next(step for step in steps if net.roster.proposer(net.slot() + step) == node)
    slot, _ = await net.next_slot(step)
    await net.publish(slot, os.urandom(50_000), dispersed=True)


async def signing_by_clock(net, quick):
    """The same as `signing`, where slots follow the clock."""
    await signing(net, quick, slot_ms=4000)
