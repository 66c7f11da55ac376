"""A backlog arrives in the order of asking, with at least 8% of the downlink.

Live blocks fill half of a follower's 10 Mbps. It is cut off for 30 s. Its client then asks for the
blocks that it missed, oldest first. The follower goes through them in an order of its own, so some
of the first come last. A block is late if it takes longer than 12 s, plus what 8% of the link needs
for it and for all that were asked for before it.

The control cuts off a validator with the same link, and asks there."""

import asyncio
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "record"))
from rig import Small, conclude, isolate, now, sleep, until

BLOCK_BYTES, LEAST_RATE, PATIENCE = 300_000, 100_000, 60


async def trial(rig, is_follower):
    hosts = await rig.add_validators(10)
    follower = await rig.add_follower(hosts[:2], 10)
    await asyncio.gather(*map(rig.start, rig.hosts))
    assert await rig.wait_ready(rig.hosts)
    await sleep(3)
    away, roots, waits = follower if is_follower else hosts[7], [], {}

    async def chain():
        while True:
            slot, block = rig.clock_slot() + 1, os.urandom(BLOCK_BYTES)
            await until(lambda: rig.clock_slot() >= slot, 5)
            status, answer = await rig.ask(hosts[slot % 7], f"/v1/slots/{slot}/block", block)
            if status == 200:
                roots.append(answer["root"])

    async def get(root):
        began = now()
        while (await rig.ask(away, f"/v1/blocks/{root}"))[0] != 200:
            await sleep(0.05)
        waits[root] = round(now() - began, 1)

    rig.go(chain())
    await sleep(8)
    rig.drop(add=isolate(away))
    roots.clear()
    await sleep(30)
    rig.drop(remove=isolate(away))
    missed = list(roots)
    assert len(missed) > 50, "too few blocks were published"
    for root in missed:
        rig.go(get(root))
        await sleep(0.02)
    await until(lambda: len(waits) == len(missed), PATIENCE)
    print("seconds, in the order of asking:", [waits.get(root) for root in missed])
    late = [
        place
        for place, root in enumerate(missed, 1)
        if waits.get(root, PATIENCE) > 12 + place * BLOCK_BYTES / LEAST_RATE
    ]
    print("the places of the late blocks:", late)
    return not late


conclude(lambda: Small(8, "--slot-ms", 500, "--schedule", "0,1,2,3,4,5,6"), trial)
