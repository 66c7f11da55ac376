"""Two of five validators are down for some slots, and start together. Every slot has a certified
block, and its holders are up. While they catch up they must not say that a slot had no block, or
that a root has no header. The control restarts only one."""

import asyncio
import collections
import os

from rig import Small, conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.add_validators(20)
    await asyncio.gather(*map(rig.start, hosts))
    assert await rig.wait_ready(hosts)
    away = hosts[3 if has_trigger else 4 :]

    async def come_back(host):
        await rig.start(host)
        readers, end = [rig.go(rig.stream_end(host, slot, 15000)) for slot, _ in blocks], now() + 3
        while now() < end:
            seen[f"header {(await rig.ask(host, f'/v1/blocks/{blocks[-1][1]}/header'))[0]}"] += 1
            await sleep(0.002)
        seen.update(it["verdict"] for it in await asyncio.gather(*readers))

    for _ in range(8 if has_trigger else 3):
        await asyncio.gather(*map(rig.stop, away))
        blocks, seen = (
            [await rig.publish(hosts[0], os.urandom(5000)) for _ in range(50)],
            collections.Counter(),
        )
        await sleep(3.5)
        await asyncio.gather(*map(come_back, away))
        print(dict(seen))
        if seen["abandoned"] or seen["header 404"]:
            return False
    return True


conclude(lambda: Small(5, "--slot-ms", 100, "--schedule", 0), trial)
