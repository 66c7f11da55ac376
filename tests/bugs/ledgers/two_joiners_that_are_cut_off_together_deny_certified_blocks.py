"""Two validators of a coming set are cut off from all four of the current one. They say of a block
that those certify that it has no header, list none, and call it abandoned. With --leavers, two that
have just left the set do the same.

Promise: a node from which over a third of the stake is cut off calls no header missing (P18), and a
partition never costs a right answer (B12, U16, U62). Here all of the stake is out of reach.

Cause: `Tally::is_partitioned` (custody/src/view/tally.rs) is false at a node outside the current
set as soon as it has one live link, even to a peer with no stake. That peer's list is then enough
for `Keeper::knows_headers`.

With --control one of the two is cut off alone.
"""

import sys

from rig import conclude, sleep


async def trial(rig, has_trigger):
    if "--leavers" in sys.argv:
        hosts = await rig.begin()
        new = rig.new_set(rig.clock_slot() + 4, hosts[:4])
    else:
        hosts = await rig.begin(4)
        new = rig.new_set(rig.clock_slot() + 60, hosts)
        for host in hosts[4:]:
            await host.start()
    for host in hosts:
        await host.give(new)
    await sleep(6)
    rig.cut_off(hosts[4:] if has_trigger else hosts[5:])
    slot = await rig.reach(rig.clock_slot() + 3)
    root, _ = await hosts[0].certify(slot)
    await rig.reach(slot + 10)
    return await hosts[5].denials(slot, root)


conclude(trial, 6, "--slot-ms", 1000, "--schedule", 0)
