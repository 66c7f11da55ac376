"""A chain tells its slots faster than `slot_ms`, and has the default retention of ten minutes. A
fifth validator joins at slot 150, and starts then. Nothing fails. It is ready, and says that a
block which was certified 20 s ago has no header, and that its slot has expired. Its four peers give
the header, the list and the block.

Promise: the retention is still ten minutes on a fast chain (U7), and a retained block is not called
*expired* (P13, U16, U62). `/header` gives a retained block's header (U12).

Cause: `Keeper::judge` (custody/src/keeper/judging.rs) accepts a listed header at once only if its
slot is among the last 100. An older one of a set that this node was not in is dropped as
`is_for_others`. `is_slot_expired` (keeper/expiry/terms.rs) then takes a slot of which the ledger
has no claim for one that nobody owes.

With --control the joiner runs from the first slot.
"""

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    *old, joiner = hosts
    five = rig.new_set(150, hosts)
    running = old if has_trigger else hosts
    if not has_trigger:
        await joiner.start()
    for host in running:
        await host.give(five)
    for slot in range(1, 150):
        await rig.tell(running, slot)
        if slot == 10:
            root, _ = await old[0].certify(slot)
        await sleep(0.1)
    if has_trigger:
        await joiner.start()
        await joiner.give(five)
    await rig.tell(hosts, 150)
    await rig.wait_ready(hosts)
    await sleep(5)
    assert not await old[1].denials(10, root)
    return await joiner.denials(10, root)


conclude(trial, 5, "--told-slots", "--schedule", 0)
