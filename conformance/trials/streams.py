"""Blocks that are read while they are written, with kills in the middle."""
# mypy: allow-untyped-calls

import asyncio
import contextlib
import itertools
import json
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import aiohttp  # type: ignore[import-not-found]

from commitment import root_of
from network import PATIENCE_S, Network

MAX_BLOCK_BYTES = 4_000_000


class Reader:
    """One node's client, which records all that it gets of a slot's stream."""

    def __init__(self, net: Network, node: int, slot: int, verdict: str) -> None:
        self.net, self.node, self.read = net, node, bytearray()
        self.task = net.background(self.run(slot, verdict))

    async def run(self, slot: int, verdict: str) -> None:
        net, began = self.net, time.time()
        end: dict[str, Any] = {}
        url = f"{net.apis[self.node]}/v1/slots/{slot}/stream"
        headers = {"Authorization": f"Bearer {net.tokens[self.node]}"}
        with contextlib.suppress(aiohttp.ClientError, EOFError, TimeoutError):
            async with net.session.get(url, headers=headers) as reply:
                while length := int.from_bytes(await reply.content.readexactly(4)):
                    self.read += await reply.content.readexactly(length)
                end = json.loads(await reply.content.read())
        body = net.keep(bytes(self.read))
        net.note("read", node=self.node, slot=slot, began=began, body=body, end=end, verdict=verdict)


async def stream(
    net: Network,
    block: bytes,
    verdict: str = "available",
    halfway: Callable[[int], Awaitable[object]] | None = None,
    **claim: object,
) -> int:
    """Streams a block in the next slot. Its second half is written once every node has read the first."""
    slot, proposer = await net.next_slot()
    readers = [Reader(net, node, slot, verdict) for node in net.live]
    half = min(len(block), MAX_BLOCK_BYTES) // 2
    has_passed_halfway = asyncio.Event()

    async def parts() -> AsyncIterator[bytes]:
        cuts = [0, *sorted(net.random.randrange(half) for _ in range(5)), half]
        for start, end in itertools.pairwise(cuts):
            yield block[start:end]
            await asyncio.sleep(net.random.uniform(0, 0.1))
        await has_passed_halfway.wait()
        yield block[half:]

    path = f"/v1/slots/{slot}/stream?wait=dispersed"
    call = net.background(net.call(proposer, path, block, parts=parts(), **claim))
    async with asyncio.timeout(PATIENCE_S):
        while any(len(reader.read) < half for reader in readers):
            await asyncio.sleep(0.01)
    if halfway:
        await halfway(proposer)
    has_passed_halfway.set()
    await call
    if verdict != "available":
        again = {"expect": [409], "why": "a slot whose stream has broken off can have no block"}
        await net.publish(slot, block[:half], **again)
    if verdict == "missing":
        # Only the slot's end says that. A withdrawal must come while the slot lasts.
        await net.next_slot(3)
    await asyncio.gather(*(reader.task for reader in readers))
    if verdict == "available":
        await asyncio.gather(*(Reader(net, node, slot, verdict).task for node in net.live))
        await net.each(net.fetch, net.live, root_of(block))
        await net.each(net.read_back, net.live, root_of(block))
    return int(slot)


async def streams(net: Network, quick: bool) -> None:
    """Streams that end well, lose a reader or their proposer, or are too long."""
    await net.create(5 if quick else 10, max_block_bytes=MAX_BLOCK_BYTES)
    size = 600_000 if quick else 3_000_000

    async def restart(node: int) -> None:
        await net.kill(node)
        await net.start(node)
        await net.ready(node)

    async def restart_another(proposer: int) -> None:
        await restart(net.random.choice([node for node in net.nodes if node != proposer]))

    await stream(net, os.urandom(size))
    await stream(net, os.urandom(size // 2).hex().encode())
    slot = await stream(net, os.urandom(size), halfway=restart_another)
    other = next(node for node in net.nodes if node != net.roster.proposer(slot))
    for node, status, why in [
        (other, 403, "the slot is another validator's"),
        (net.roster.proposer(slot), 409, "the slot has its block"),
    ]:
        await net.call(node, f"/v1/slots/{slot}/stream", b"more", expect=[status], why=why)
    await stream(net, os.urandom(size), "missing", restart)
    too_long = os.urandom(MAX_BLOCK_BYTES + 1)
    await stream(net, too_long, "abandoned", expect=[413], why="the block is too large")
    await net.statuses()
