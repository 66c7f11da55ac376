"""Two validators of five are cut off, with two that are about to join. The other three certify a
block. The two rightly say "ask again". Then a set of those four and one of the three begins. They
are still cut off, but now say that the block has no header, list none, and call it abandoned.

Promise: a partition costs time and never a right answer (B12). `/header` and a slot's list give 503
while the node may have missed a header (P18, U12, U16), and a reader gets any retained block (U62).

Cause: `Tally::is_partitioned` (custody/src/view/tally.rs) weighs only the current set, and
`Keeper::knows_headers` takes any peers' lists. A get weighs every set that may owe the block
(`owing_epochs`). Headers, lists and readers do not.

With --control the new set has all seven validators, so the node stays partitioned.
"""

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(5)
    first = rig.clock_slot() + 18
    new = rig.new_set(first, hosts[2:] if has_trigger else hosts)
    for host in hosts[5:]:
        await host.start()
    for host in hosts:
        await host.give(new)
    await sleep(3)
    rig.cut_off(hosts[3:])
    slot = await rig.reach(rig.clock_slot() + 3)
    root, _ = await hosts[0].certify(slot)
    await rig.reach(slot + 5)
    assert not await hosts[3].denials(slot, root) and rig.clock_slot() < first
    await rig.reach(first + 4)
    return await hosts[3].denials(slot, root)


conclude(trial, 7, "--slot-ms", 1000, "--schedule", 0)
