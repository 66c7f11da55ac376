"""A follower's only upstream is down for some slots and comes back, while clients at the follower
wait to read those slots. Each slot has a certified block, so no reader may be told `abandoned`, and
no header or list may deny it. The control keeps the upstream up."""

import asyncio
import os

from rig import Small, conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(followers=[[1]])
    upstream, follower = hosts[1], hosts[4]
    for _ in range(4 if has_trigger else 1):
        if has_trigger:
            await rig.stop(upstream)
        blocks, readers, denials = [], [], 0
        for _ in range(30):
            blocks.append(await rig.publish(hosts[0], os.urandom(50_000)))
            readers.append(rig.go(rig.stream_end(follower, blocks[-1][0], 25000)))
        early = sum(it.done() and it.result()["verdict"] == "abandoned" for it in readers)
        if has_trigger:
            await rig.start(upstream)
        end = now() + 6
        while now() < end:
            denials += (await rig.ask(follower, f"/v1/blocks/{blocks[10][1]}/header"))[0] == 404
            await sleep(0.02)
        ends = [it["verdict"] for it in await asyncio.gather(*readers)]
        print(
            {it: ends.count(it) for it in ends},
            f"({early} before the upstream was back); /header said missing {denials} times",
        )
        if "abandoned" in ends or denials:
            return False
    return True


conclude(lambda: Small(4, "--slot-ms", 300, "--schedule", 0), trial)
