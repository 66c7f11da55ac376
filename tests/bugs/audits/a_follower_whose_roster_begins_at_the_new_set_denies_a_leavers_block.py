"""A validator certifies a block, and then leaves the set. A new follower starts with a roster that
has only the set in force, though the guide asks for all retained sets. It is ready, and says that
the leaver's block has no header, that its slot had no block, and that its stream was abandoned. Its
upstream lists that block.

Promise: a list and a header are 503, and not 404, while a set is lacking (U12, U16). A follower
gets every block that its upstream has (P25).

Cause: `Keeper::judge` (custody/src/keeper/judging.rs) leaves a header in doubt if its signer is in
no known set. But `doubts` ignores a slot for which the node has no set, and so does `is_lacked`
(view/unknown_sets.rs).

With --control the follower's roster has both sets.
"""

from cluster import add_follower, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    four = rig.new_set(5, hosts[1:])
    for host in hosts:
        await host.give(four)
    for slot in range(1, 20):
        await rig.tell(hosts, slot)
        if slot == 2:
            root, _ = await hosts[0].certify(slot)
        await sleep(0.2)
    follower = await add_follower(rig, hosts[1])
    rig.file["epoch"] = [four] if has_trigger else [*rig.file["epoch"], four]
    follower.roster = rig.save_roster("newer.toml")
    await follower.start()
    await rig.tell([follower], slot)
    await rig.wait_ready([follower])
    await sleep(5)
    assert not await hosts[1].denials(2, root)
    return await follower.denials(2, root)


conclude(trial, 5, "--told-slots", "--schedule", 0)
