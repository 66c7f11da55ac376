"""One of twenty validators goes from round 0 to the next height, so its chain never names round 1's
proposer. Nothing fails. Its follower is told that proposer, and reads the round. The block is
certified. The reader is told `abandoned`, and the follower denies the header and lists no block.

Promise: a reader gets a retained block (U61, U62). A list and a header are 503 while the node may
have missed a header (U12, U16). Skipped rounds cost nothing (U32).

Cause: `Keeper::end_of_list` (custody/src/keeper/repairing/knowledge.rs) tells a follower that its
list is complete while this node has a header in doubt. For its own client the node would read a
quorum's lists first. For a follower it does so only if it is outside the set.

With --control the validator is told round 1 as well.
"""

import asyncio

from cluster import add_follower, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    follower = await add_follower(rig, hosts[-1])
    await follower.start()
    await rig.tell(rig.hosts, 10, hosts[0])
    await hosts[0].certify(10)
    await rig.wait_ready([follower])
    await sleep(3)
    await rig.tell([*hosts[:-1], follower] if has_trigger else rig.hosts, 11, hosts[1])
    reader = asyncio.ensure_future(follower.ask("/v1/slots/11/stream?timeout_ms=30000"))
    root, _ = await hosts[1].certify(11)
    for slot in range(20, 70, 10):
        await rig.tell(rig.hosts, slot, hosts[2])
        await hosts[2].certify(slot)
        await sleep(1)
    await follower.denials(11, root)
    _, stream = await reader
    end = stream[stream.rindex(b'{"verdict"') :].decode()
    print("the reader that waited was told", end.strip())
    return "abandoned" in end


conclude(trial, 20, "--slot-ms", 1500, "--rounds-per-height", 10)
