"""Known (R11, twins). A partition leaves a validator and its spare each with a peer. Only one may
sign a slot. The control has no partition."""

import asyncio
import os

from rig import Small, conclude, sleep, until


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    spare = await rig.add_spare(hosts[0])
    await rig.start(spare)
    await sleep(4)
    side = f"{{{spare.ip},{hosts[3].ip}}}"
    rig.drop(
        add=[f"ip saddr {side} ip daddr != {side}", f"ip daddr {side} ip saddr != {side}"]
        * has_trigger
    )
    for _ in range(20):
        slot = rig.clock_slot() + 1
        await until(lambda: rig.clock_slot() >= slot, 5)
        replies = await asyncio.gather(
            *(rig.ask(it, f"/v1/slots/{slot}/block", os.urandom(1000)) for it in (hosts[0], spare))
        )
        if all(status == 200 for status, _ in replies):
            print("slot", slot, "has", [it["root"][:8] for _, it in replies])
            return False
    return True


conclude(lambda: Small(4, "--slot-ms", 1000, "--schedule", 0), trial)
