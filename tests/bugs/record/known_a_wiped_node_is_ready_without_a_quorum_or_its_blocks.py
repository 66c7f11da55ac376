"""Known (R9, R13). Two of four validators are wiped and start while the other two restart. Neither
may be ready without a certified block that the others still have. The control keeps the others
up."""

import asyncio
import os

from rig import Small, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    _, root = await rig.publish(hosts[0], os.urandom(50_000))
    await sleep(5)
    await asyncio.gather(*map(rig.stop, hosts[0 if has_trigger else 2 :]))
    for host in hosts[2:]:
        rig.wipe(host)
        await rig.start(host)
    is_ready = await rig.wait_ready([hosts[3]], 20)
    chunks = (await rig.ask(hosts[3], f"/v1/blocks/{root}/custody"))[1].get("chunks")
    print("ready:", is_ready, "| chunks:", len(chunks or []))
    return not (is_ready and chunks == [])


conclude(lambda: Small(4, "--slot-ms", 1000, "--schedule", 0), trial)
