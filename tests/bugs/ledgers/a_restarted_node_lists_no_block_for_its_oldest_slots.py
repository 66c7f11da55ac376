"""A node is down while a block is certified, and returns 102 slots later, with a retention of 100.
It is ready, and answers that slot's list with 200 and no block. Its peers list the block.

Promise: a slot's list is 404 `expired` past the retention, and 503 while the node may have missed a
header (U16). Every node lists a certified block (P60). A restart never costs a right answer (B12).

Cause: `slots::list` (node/src/handle/slots.rs) answers for slots up to T + 4 old (`oldest_slot`),
but `Keeper::judge` (custody/src/keeper/lists.rs) takes listed headers only up to T old
(`oldest_for_clients`). For the four slots between, the node vouches for a list that it has not
read.

With --control it returns after 98 slots.
"""

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    await rig.tell(hosts, 1)
    await hosts[0].certify(1)
    await hosts[3].stop()
    await rig.tell(hosts[:3], 2)
    root, _ = await hosts[0].certify(2)
    last = 104 if has_trigger else 100
    for slot in range(3, last + 1):
        await rig.tell(hosts[:3], slot)
        await sleep(0.1)
    await hosts[3].start()
    await rig.tell(hosts, last)
    await rig.wait_ready(hosts)
    await sleep(5)
    assert not await hosts[2].denials(2, root)
    return "list" in await hosts[3].denials(2, root)


conclude(trial, 4, "--slot-ms", 100, "--told-slots", "--retained-slots", 100, "--schedule", 0)
