"""One validator of four restarts while a fifth waits to join. All the others are up. Readers at the
restarted one are told that certified blocks of its downtime were abandoned. It is a race, so the
script tries eight times.

Promise: a node catches up before it answers, and a restart never costs a right answer (B12, B13,
U61, U62).

Cause: `Keeper::knows_headers` (custody/src/keeper/repairing.rs) counts finished lists and not
stake, and one can be enough. The joiner has no stake and no blocks, so its list is finished first.

With --control the joiner has not been started.
"""

import asyncio
import json
import os

from rig import conclude, sleep


async def read(host, slot):
    _, stream = await host.ask(f"/v1/slots/{slot}/stream?timeout_ms=15000")
    return json.loads(stream[stream.rindex(b'{"verdict"') :])["verdict"]


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    node = hosts[3]
    if has_trigger:
        await hosts[4].start()
    for host in hosts if has_trigger else hosts[:4]:
        await host.give(rig.new_set(10_000, hosts))
    for _ in range(8):
        await node.stop()
        slots = []
        for _ in range(30):
            slots.append(await rig.reach(rig.clock_slot() + 1))
            await hosts[0].certify(slots[-1], os.urandom(1000))
        await sleep(3.5)
        await node.start()
        ends = await asyncio.gather(*(read(node, slot) for slot in slots))
        print({end: ends.count(end) for end in set(ends)})
        if "abandoned" in ends:
            return True
        await rig.wait_ready([node])
    return False


conclude(trial, 5, "--slot-ms", 200, "--schedule", 0)
