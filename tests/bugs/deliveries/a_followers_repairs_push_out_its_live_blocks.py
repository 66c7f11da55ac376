"""Live blocks go before old ones, and a follower gets every block that its upstreams have.

Live blocks take 64% of a follower's 10 Mbps, and each arrives within 3 s. The follower is cut
off for 20 s. Its client asks only for the blocks that are published from 5 s after that. But the
follower's repairs have one piece in four, which leaves less than live blocks need. Those queue,
are dropped, and become old blocks in turn. Many take over 12 s, long after the cut.

The control has no cut."""

import asyncio
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "record"))
from rig import Small, conclude, isolate, now, sleep, until

BLOCK_BYTES, SECONDS = 400_000, 60


async def trial(rig, has_cut):
    hosts = await rig.add_validators(30)
    follower = await rig.add_follower(hosts[3:], 10)
    await asyncio.gather(*map(rig.start, rig.hosts))
    assert await rig.wait_ready(rig.hosts)
    await sleep(3)
    waits, is_asking = {}, False

    async def get(root, block):
        began, waits[root] = now(), float("inf")
        while (await rig.ask(follower, f"/v1/blocks/{root}"))[1] != block:
            await sleep(0.05)
        waits[root] = now() - began

    async def chain():
        while True:
            slot, block = rig.clock_slot() + 1, os.urandom(BLOCK_BYTES)
            await until(lambda: rig.clock_slot() >= slot, 5)
            status, answer = await rig.ask(hosts[slot % 3], f"/v1/slots/{slot}/block", block)
            if status == 200 and is_asking:
                rig.go(get(answer["root"], block))

    rig.go(chain())
    await sleep(5)
    if has_cut:
        rig.drop(add=isolate(follower))
        await sleep(20)
        rig.drop(remove=isolate(follower))
    await sleep(5)
    is_asking = True
    await sleep(SECONDS)
    is_asking = False
    await sleep(13)
    assert len(waits) > 1.8 * SECONDS, "too few blocks were published"
    late = {f"{at / 2} s": round(it, 1) for at, it in enumerate(waits.values()) if it > 12}
    ranked = sorted(waits.values())
    print(f"{len(waits)} blocks: median {ranked[len(ranked) // 2]:.1f} s, most {ranked[-1]:.1f} s")
    print("waits of over 12 s, by the time of publishing:", late)
    return not late


conclude(lambda: Small(5, "--slot-ms", 500, "--schedule", "0,1,2"), trial)
