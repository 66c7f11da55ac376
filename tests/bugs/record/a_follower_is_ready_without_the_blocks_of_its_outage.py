"""A follower is cut off for 15 s, on links of 20 Mbps. Afterwards it must not be ready until it has
the retained blocks. The control kills it for that time instead."""

import asyncio
import os

from rig import Small, conclude, isolate, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.add_validators(20)
    follower = await rig.add_follower(hosts[1:3], 20)
    await asyncio.gather(*map(rig.start, rig.hosts))
    assert await rig.wait_ready(rig.hosts)
    await sleep(3)
    rig.drop(add=isolate(follower)) if has_trigger else await rig.stop(follower)
    roots = [(await rig.publish(hosts[0], os.urandom(800_000)))[1] for _ in range(15)]
    rig.drop(remove=isolate(follower)) if has_trigger else await rig.start(follower)
    healed, wrong = now(), []
    while now() < healed + 40:
        is_ready = (await rig.ask(follower, "/readyz"))[0] == 200
        lacks = sum(
            [
                (await rig.ask(follower, f"/v1/blocks/{root}/custody"))[1].get("chunks") == []
                for root in roots
            ]
        )
        if is_ready and not lacks:
            break
        wrong += [(round(now() - healed, 1), lacks)] * is_ready
        await sleep(0.3)
    print("ready at (seconds after the outage, blocks of which it has nothing):", wrong)
    return len(wrong) < 2


conclude(lambda: Small(4, "--slot-ms", 1000, "--schedule", 0), trial)
