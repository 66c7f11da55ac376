"""Four validators wait to join a set of four. They are ready, and nothing fails. Readers at one of
them are told that certified blocks were abandoned.

Promise: *abandoned* means that the slot has no block, and a reader works at any validator (P21,
U61, U62).

Cause: a node outside the current set is sent no live header. It learns of blocks only from one
comparison of lists every 1.5 s, and another joiner's list has none of them. Yet
`Keeper::knows_headers` (custody/src/keeper/repairing.rs) stays true on old comparisons, so
`sight_stream` (node/src/driver/streams.rs) takes the slot for over and empty.

With --control the four have joined before the first block.
"""

import asyncio
import json

from rig import conclude


async def read(host, slot):
    _, stream = await host.ask(f"/v1/slots/{slot}/stream?timeout_ms=15000")
    return json.loads(stream[stream.rindex(b'{"verdict"') :])["verdict"]


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    for host in hosts[4:]:
        await host.start()
    new = rig.new_set(rig.clock_slot() + (200 if has_trigger else 4), hosts)
    for host in hosts:
        await host.give(new)
    await rig.wait_ready(hosts)
    first, readers = rig.clock_slot() + 6, []
    for slot in range(first, first + 80):
        await rig.reach(slot)
        # Only one reads, since a joiner that has read a block lists it.
        readers.append(asyncio.ensure_future(read(hosts[7], slot)))
        await hosts[0].certify(slot)
    ends = await asyncio.gather(*readers)
    print({end: ends.count(end) for end in set(ends)})
    return "abandoned" in ends


conclude(trial, 8, "--slot-ms", 1000, "--schedule", 0)
