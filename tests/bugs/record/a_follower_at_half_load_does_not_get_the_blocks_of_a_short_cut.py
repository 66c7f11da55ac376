"""Blocks fill half of 10 Mbps. A follower with two upstreams is cut off for 4 s. A client there
then keeps asking for one block of 300 kB that it missed. It must come within 12 s. The control cuts
off a validator instead, and asks there."""

import asyncio
import os

from rig import Small, conclude, isolate, now, sleep, until


async def trial(rig, has_trigger):
    hosts, roots = await rig.add_validators(10), {}
    follower = await rig.add_follower(hosts[:2], 10)
    await asyncio.gather(*map(rig.start, rig.hosts))
    assert await rig.wait_ready(rig.hosts)
    await sleep(3)

    async def chain():
        while True:
            slot = rig.clock_slot() + 1
            await until(lambda: rig.clock_slot() >= slot, 5)
            status, answer = await rig.ask(
                hosts[slot % 7], f"/v1/slots/{slot}/block", os.urandom(300_000)
            )
            if status == 200:
                roots[slot] = answer["root"]

    rig.go(chain())
    await sleep(8)
    away, first = follower if has_trigger else hosts[7], rig.clock_slot() + 1
    rig.drop(add=isolate(away))
    await sleep(4)
    rig.drop(remove=isolate(away))
    healed, root = now(), roots[min(it for it in roots if it >= first)]
    while (await rig.ask(away, f"/v1/blocks/{root}"))[0] != 200 and now() < healed + 40:
        await sleep(0.1)
    print(f"asked for {now() - healed:.1f} s, of 40 at most")
    return now() - healed < 13


conclude(lambda: Small(8, "--slot-ms", 500, "--schedule", "0,1,2,3,4,5,6"), trial)
