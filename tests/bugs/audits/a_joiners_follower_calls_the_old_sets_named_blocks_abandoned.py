"""A fifth validator joins a chain that names its proposers, and starts with its follower when its
set begins. Nothing fails. The follower is ready. It says that an earlier certified block has no
header, that its slot had no block, and that its stream was abandoned.

Promise: a list and a header are 503 while the node may have missed a header (U12, U16), and a
reader gets a retained block (U61, U62).

Cause: the joiner never accepts that header (`is_for_others` in custody/src/keeper/judging.rs). So
its list `Known` lacks it, and `end_of_list` (keeper/repairing/knowledge.rs) calls that complete.

With --control the follower's upstream is in both sets.
"""

from cluster import add_follower, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    *old, joiner = hosts
    five = rig.file["epoch"][0] | {"first_slot": 100, "validators": rig.entries}
    for host in old:
        await host.give(five)
    await rig.tell(old, 10, old[0])
    root, _ = await old[0].certify(10)
    for slot in range(20, 100, 10):
        await rig.tell(old, slot)
        await sleep(0.3)
    follower = await add_follower(rig, joiner if has_trigger else old[1])
    for host in joiner, follower:
        await host.start()
        await host.give(five)
    await rig.tell(rig.hosts, 100, old[0])
    await rig.wait_ready(rig.hosts)
    await sleep(4)
    return await follower.denials(10, root)


conclude(trial, 5, "--rounds-per-height", 10)
