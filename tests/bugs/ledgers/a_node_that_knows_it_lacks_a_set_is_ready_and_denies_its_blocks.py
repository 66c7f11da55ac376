"""Two validators of four are told of the next set late. The other two, with half of the stake, name
that set to them, and certify a block in it. A late node stays ready, lists no block, and tells a
reader that the block was abandoned.

Promise: a list gives 503 while the node may have missed a header (U16), and a reader gets any
retained block (U61, U62). The documents excuse only a set that a third of the stake at most has
named (R12).

Cause: `Custody::header` (custody/src/custody/mod.rs) denies on `is_caught_up`, which holds unless
the node is outvoted. It ignores `View::unknown_set_from`, and asks `is_sure_of_set` only for a
superseded header. Lists and readers probe the same call.

With --control only one is told late, and is outvoted.
"""

from rig import conclude


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    slot = rig.clock_slot() + 4
    new = rig.new_set(slot, hosts[::-1])
    stakes = zip(new["validators"], [10, 16, 10, 10], strict=True)
    new["validators"] = [entry | {"stake": stake} for entry, stake in stakes]
    for host in hosts[2:] if has_trigger else hosts[1:]:
        await host.give(new)
    root, certificate = await hosts[3].certify(await rig.reach(slot))
    await rig.reach(slot + 8)
    status, answer = await hosts[0].ask("/v1/certificates/verify", certificate)
    assert status == 503, f"the node does not know that it lacks a set: {answer}"
    return await hosts[0].denials(slot, root)


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
