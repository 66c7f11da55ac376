"""Four of seven validators reach round 1 and certify its block. The other three go from round 0 to
the next height. The proposer and one signer are killed, so five are up. Once the slot is over, the
three say that the root has no header. At times one also lists no block, and tells a reader
`abandoned`. Only that takes the kills.

Promise: every node lists a certified block (P60). A list and a header are 503 while the node may
have missed a header (U12, U16). A kill never costs a right answer (B12).

Cause: for a slot that is not live, `lacks_it` in `Keeper::doubts` (custody/src/keeper/judging.rs)
counts any list that was ever read. Lists that are older than the block, such as the dead
validators' last ones, complete a quorum that seems to lack it.

With --control all are told the round.
"""

import asyncio

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    await rig.tell(hosts, 10, hosts[0])
    await hosts[0].certify(10)
    await sleep(2)
    await rig.tell(hosts[:4] if has_trigger else hosts, 11, hosts[0])
    root, _ = await hosts[0].certify(11)
    await sleep(0.1)
    await asyncio.gather(hosts.pop(0).stop(), hosts.pop(0).stop())
    for slot in range(20, 80, 10):
        await rig.tell(hosts, slot)
        await sleep(0.2)
    assert not await hosts[0].denials(11, root)
    return any(await asyncio.gather(*(it.denials(11, root) for it in hosts[-3:])))


conclude(trial, 7, "--rounds-per-height", 10)
