"""Blocks of which little travels: items that are known or sent ahead, and compression.

Every other check applies to these blocks unchanged, since a client cannot tell how its bytes came.
"""

import asyncio
import os
import time

from commitment import Layout, root_of

from .delivery import chaos, return_one_by_one


def listed(items):
    """The body of a request. It will do for a block too."""
    return b"".join(len(item).to_bytes(4, "big") + item for item in items)


def draw(net, size, text=False):
    """Items of about so many bytes in all. Those of text compress to about a half."""
    items, size = [], int(size)
    while size > 0:
        length = 1 + min(int(net.random.lognormvariate(5.5, 1)), size)
        items.append(os.urandom(length).hex()[:length].encode() if text else os.urandom(length))
        size -= length + 4
    return items


async def gossip(net, items, nodes, missed=0.02):
    """Tells each node of the items, but for a few. As in a real chain, nobody waits for a node that
    has been paused."""

    async def tell(node):
        own = [item for item in items if net.random.random() >= missed]
        await net.call(node, "/v1/known", listed(own))

    calls = {net.background(tell(node)): node for node in nodes}
    while any(node in net.live and not call.done() for call, node in calls.items()):
        await asyncio.sleep(0.005)


async def send_ahead(net, slot, items, calls=4, gap_s=0.25):
    for call in range(calls):
        await net.call(
            net.roster.proposer(slot), f"/v1/slots/{slot}/ahead", listed(items[call::calls])
        )
        await asyncio.sleep(gap_s)


async def prepare(net, slot, size, known=0.0, ahead=0.0, text=False, **pace):
    """Makes a block for a slot, of which one share is known and another goes ahead."""
    public, early = draw(net, size * known, text), draw(net, size * ahead, text)
    items = public + early + draw(net, size * (1 - known - ahead), text)
    if public:
        await gossip(net, public, net.live)
    if early:
        await send_ahead(net, slot, early, **pace)
    net.random.shuffle(items)
    return listed(items)


PATHS = (
    {"known": 0.7},
    {"ahead": 0.96},
    {"known": 0.7, "ahead": 0.28},
    {"text": True},
    {"known": 0.4, "ahead": 0.4, "text": True},
)


async def timed_items(net, quick):
    """Each path on a quiet network, and then with 30% of it dead: times, uploads and downloads."""
    await net.create(16, deadline_s=2)
    await asyncio.sleep(6)
    for turn, path in enumerate(PATHS * 2):
        slot = net.slot() + 1
        while net.roster.proposer(slot) not in net.live:
            slot += 1
        await net.next_slot(slot - 1 - net.slot())
        await net.call(net.roster.proposer(slot), "/v1/status")
        block = await prepare(net, slot, 8_000_000, **path, calls=8)
        await asyncio.sleep(0.5)
        _, proposer = await net.next_slot()
        await net.statuses()
        ends = time.time() + 5.7
        if answer := await net.publish(slot, block, saves=True):
            await net.each(net.fetch, net.live, answer["root"])
        await asyncio.sleep(ends - time.time())
        await net.statuses()
        if turn == len(PATHS) - 1:
            await net.each(net.kill, net.random.sample(sorted(net.live - {proposer}), 5))
            await asyncio.sleep(3)


async def items(net, quick):
    """Wrong guesses, restarts and deaths on each path, and bad requests. One node has no cache."""
    await net.create(8 if quick else 12)
    size, bare = 600_000 if quick else 3_000_000, net.random.choice(net.nodes)
    with net.configs[bare].open("a") as config:
        config.write("cache_mb = 0\n")

    async def restart(node):
        await net.kill(node)
        await net.start(node)
        await net.ready(node)

    async def deliver(slot, block, **claim):
        await net.publish(slot, block, dispersed=True, **claim)
        await net.each(net.fetch, net.live, root_of(block))
        await net.each(net.read_back, net.live, root_of(block))

    await restart(bare)
    for path in PATHS:
        # The proposer dies with as many signers as its certificate allows.
        slot, proposer = await net.next_slot()
        block = await prepare(net, slot, size, **path, calls=2)
        if answer := await net.publish(slot, block, dispersed=True):
            signers = [net.roster.keys.index(r["signer"]) for r in answer["certificate"]["receipts"]]
            dead = [proposer, *signers[: answer["certificate"]["margin"]]]
            await net.each(net.kill, dead)
            await net.each(net.fetch, net.live, answer["root"])
            await net.each(net.start, dead)
            await net.each(net.ready, net.nodes)

    # Only the proposer has what it takes to be known.
    slot, proposer = await net.next_slot()
    private = draw(net, size)
    await gossip(net, private, [proposer], missed=0)
    await deliver(slot, listed(private))

    # Items go ahead, and the block has none of them. Then they go ahead, and there is no block.
    slot, proposer = await net.next_slot()
    await send_ahead(net, slot, draw(net, size), calls=2)
    await deliver(slot, os.urandom(size))
    await send_ahead(net, (await net.next_slot())[0], draw(net, size), calls=2)

    # Between sending ahead and publishing, the proposer restarts. Then everybody else does.
    for is_proposer in (True, False):
        slot, proposer = await net.next_slot()
        block = await prepare(net, slot, size, known=0.3, ahead=0.7, calls=2)
        await net.each(restart, [node for node in net.nodes if (node == proposer) == is_proposer])
        await deliver(slot, block)

    await bad_requests(net, slot, bare)

    # After a blackout there is no cache, and custody is all that is left of an assembled block.
    slot, proposer = await net.next_slot()
    block = await prepare(net, slot, 400_000, known=0.5, ahead=0.5, calls=2)
    await deliver(slot, block)
    await asyncio.sleep(1)
    await net.each(net.custody, net.live, root_of(block))
    await net.each(net.kill, net.nodes)
    await return_one_by_one(net, block)
    await net.each(net.read_back, net.live, root_of(block), Layout(len(block)).k // 8)
    await net.statuses()


async def bad_requests(net, published, bare):
    proposer = net.roster.proposer(published)
    other = next(node for node in net.nodes if node not in (proposer, bare))
    far = next(s for s in range(published + 3, published + 5000) if net.roster.proposer(s) == other)
    good, ahead = listed([b"an item"]), f"/v1/slots/{published}/ahead"
    for node, path, body, expect, why in [
        (other, "/v1/known", b"", [204], "any number of items"),
        (other, "/v1/known", listed([b"", b"x", os.urandom(2**20)]), [204], "up to 1 MiB"),
        (bare, "/v1/known", good, [204], "a node with no cache takes the call"),
        (other, "/v1/known", good[:-1], [400], "an item is cut short"),
        (other, "/v1/known", good + b"\0", [400], "a length is cut short"),
        (other, "/v1/known", listed([bytes(2**20 + 1)]), [413], "an item is too large"),
        (other, "/v1/known", b"\xff" * 4, [413], "an item is too large"),
        (other, ahead, good, [403], "the slot is another validator's"),
        (proposer, ahead, good, [409], "the slot has its block"),
        (proposer, ahead, good[:-1], [400], "an item is cut short"),
        (other, f"/v1/slots/{far}/ahead", good, [409], "the slot is not near"),
    ]:
        await net.call(node, path, body, expect=expect, why=why)
    for path in ("/v1/known", ahead):
        await net.call(proposer, path, good, token="x", expect=[401], why="it demands its token")


async def items_at_once(net, quick):
    """Three blocks of known items at a time, so that a node drafts one while it mends another."""
    await net.create(4, slot_ms=300, flags=["--told-slots"], schedule=[0, 1, 2, 3])
    for _ in range(10):
        blocks = [draw(net, size) for size in (1_000_000, 2_000_000, 2_000_000)]
        await gossip(net, [item for block in blocks for item in block], net.live, missed=0.01)
        slot, _ = await net.next_slot(3)
        answers = await asyncio.gather(
            *(net.publish(slot - back, listed(block)) for back, block in enumerate(blocks))
        )
        for answer in filter(None, answers):
            await net.each(net.fetch, net.live, answer["root"])
    await net.statuses()


async def chaos_with_items(net, quick):
    """The trial `chaos`, with every block on one of the paths."""

    async def contents(slot, size):
        path = net.random.choice(PATHS)
        return await prepare(net, slot, size, **path, calls=2, gap_s=net.random.uniform(0, 0.05))

    await chaos(net, quick, contents)
