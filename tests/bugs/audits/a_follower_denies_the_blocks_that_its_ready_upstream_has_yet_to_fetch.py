"""A follower's upstream is down for 20 s, and returns on a downlink of 10 Mbps. After 15 s it is
ready without all the blocks of its downtime, as the guarantees allow. Its follower is then ready
too, and says that those certified blocks have no header, are in no list, and were abandoned.

Promise: a list and a header are 503 while the node may have missed a header (U12, U16), and a
reader gets a retained block (U61, U62). A follower is ready only with the retained blocks (U114). A
restart never costs a right answer (B12).

Cause: `Keeper::on_compare` (custody/src/keeper/lists.rs) gives a follower the list `Served`, which
has only blocks of which this node has chunks. `end_of_list` (keeper/repairing/knowledge.rs) calls
it complete once no job is awaited, and keeper/downtime.rs has stopped awaiting these.

With --control the upstream has 50 Mbps, and so has every block within the 15 s.
"""

import asyncio
import os

from cluster import add_follower, conclude, limit_downlink, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    upstream = hosts[3]
    follower = await add_follower(rig, upstream)
    await follower.start()
    await rig.wait_ready([follower])
    await hosts[0].certify(await rig.reach(rig.clock_slot() + 1))
    await sleep(3)
    await upstream.stop()
    await sleep(8)
    blocks = []
    for _ in range(24):
        slot = await rig.reach(rig.clock_slot() + 1)
        blocks.append((slot, (await hosts[0].certify(slot, os.urandom(2_000_000)))[0]))
    limit_downlink(upstream, 10 if has_trigger else 50)
    await upstream.start()
    await rig.wait_ready([upstream, follower], 90)
    await sleep(1)
    assert not any(await asyncio.gather(*(hosts[1].denials(*it) for it in blocks[:1])))
    denials = await asyncio.gather(*(follower.denials(*it) for it in blocks))
    print(f"the follower denies {sum(map(bool, denials))} of {len(blocks)} certified blocks")
    return any(denials)


conclude(trial, 4, "--slot-ms", 500, "--schedule", 0)
