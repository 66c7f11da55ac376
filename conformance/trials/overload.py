"""Clients that ask for too much, and a node that has no descriptors left."""

import asyncio
import os
import resource

from .delivery import spread

# docs/operating.md: a node searches for this many unannounced roots at once.
SEARCHES = 256


async def overload(net, quick):
    """An overloaded node says so, and never calls missing what it holds."""
    await net.create(8, stakes=[1] * 8, schedule=list(range(7)))
    victim = 7
    answers = [
        await spread(net, (await net.next_slot())[0], size, dispersed=True)
        for size in (3000, 2_000_000, 300_000, 900_000)
    ]
    roots = [answer["root"] for answer in answers]
    await asyncio.sleep(1)
    held = {root: await net.custody(victim, root) for root in roots}

    async def restart():
        """Leaves the blocks nowhere but on its disk."""
        await net.kill(victim)
        await net.start(victim)

    async def read_everything(**claim):
        for root, chunks in held.items():
            for timeout_ms in (0, 1000):
                await net.call(victim, f"/v1/blocks/{root}?timeout_ms={timeout_ms}", **claim)
            await net.call(victim, f"/v1/blocks/{root}/chunks/{chunks[0]}", **claim)

    def seek_absent():
        path = f"/v1/blocks/{os.urandom(32).hex()}?timeout_ms=8000"
        return net.send_now(victim, path, expect=[404, 429], why="no such block")

    await net.next_slot(20)
    await restart()
    # A get that begins before the node has caught up ends in `catching_up`, overloaded or not.
    await net.ready(victim)
    flood = [seek_absent() for _ in range(2 * SEARCHES)]
    net.note("flood", node=victim, searches=SEARCHES)
    await asyncio.sleep(2)
    for root in roots:
        await net.fetch(victim, root)
    await spread(net, (await net.next_slot())[0], 900_000, dispersed=True)
    await read_everything(expect=[200, 429, 503], why="what a node holds is never missing")
    await asyncio.gather(*flood)

    # Its peers are stopped, so that it cannot fetch what it fails to read.
    peers = net.live - {victim}
    await net.each(net.pause, peers)
    await restart()
    pid = net.processes[victim].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, limits[1]))
    await read_everything(expect=[200, 503], why="a read that fails is an error, and not 404")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    for root in roots:
        await net.fetch(victim, root)
        await net.read_back(victim, root)
    await net.each(net.resume, peers)
    await net.statuses()
