"""Every validator has a block within 2 s, if every link carries it in 1.6 s.

Ten validators have 10 Mbps each, and no fault occurs. A block of 1.7 MB comes every 2 s, which is
68% of a link. The bug shows if over 2% of the gets take over 2.2 s.

The control leaves two slots of three empty."""

import asyncio
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "record"))
from rig import Small, conclude, now, sleep, until


async def trial(rig, has_trigger):
    hosts = await rig.add_validators(10)
    await asyncio.gather(*map(rig.start, hosts))
    assert await rig.wait_ready(hosts)
    await sleep(12)

    async def get(host, root, began):
        while (await rig.ask(host, f"/v1/blocks/{root}"))[0] != 200:
            await sleep(0.05)
        return round(now() - began, 1)

    async def spread(slot):
        proposer, block = hosts[slot % len(hosts)], os.urandom(1_700_000)
        await until(lambda: rig.clock_slot() >= slot, 60)
        status, answer = await rig.ask(proposer, f"/v1/slots/{slot}/block", block)
        assert status == 200, answer
        others = [it for it in hosts if it is not proposer]
        return await asyncio.gather(*(get(it, answer["root"], now()) for it in others))

    first = rig.clock_slot() + 1
    blocks = await asyncio.gather(*map(spread, range(first, first + 18, 1 if has_trigger else 3)))
    waits = sum(blocks, [])
    late = sum(wait > 2.2 for wait in waits)
    print(f"{late} of {len(waits)} gets are late; each block's slowest:", list(map(max, blocks)))
    return late <= len(waits) / 50


conclude(lambda: Small(10, "--slot-ms", 2000, "--schedule", "0,1,2,3,4,5,6,7,8,9"), trial)
