"""A chain tells its slots faster than `slot_ms`, and has the default retention of ten minutes. Slot
10 has a block and slot 11 has none. One validator restarts at slot 150. It then lists slot 10, but
says that slot 11 has expired, 20 s after that began. Its peers list slot 11 as empty.

Promise: the retention is still ten minutes on a fast chain (U7), and a list or a reader says
`expired` only past it (U16, U62). A restart never costs a right answer (B12).

Cause: `Keeper::is_slot_expired` (custody/src/keeper/expiry/terms.rs) calls any empty slot from
before the start expired once 100 slots have passed, even if the peers have run throughout and know
its age.

With --control the node does not restart.
"""

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    for slot in range(1, 151):
        await rig.tell(hosts, slot)
        if slot == 10:
            await hosts[0].certify(slot)
        await sleep(0.1)
    if has_trigger:
        await hosts[3].stop()
        await hosts[3].start()
        await rig.tell(hosts, slot)
    await rig.wait_ready(hosts)
    await sleep(5)
    assert (await hosts[3].ask("/v1/slots/10/blocks"))[1]["blocks"]
    assert (await hosts[1].ask("/v1/slots/11/blocks"))[0] == 200
    status, answer = await hosts[3].ask("/v1/slots/11/blocks")
    print(status, answer)
    return status == 404


conclude(trial, 4, "--told-slots", "--schedule", 0)
