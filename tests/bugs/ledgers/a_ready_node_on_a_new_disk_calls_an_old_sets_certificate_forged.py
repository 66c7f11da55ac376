"""A disk is replaced, and the chain gives the node the sets of the retained slots, as the manual
says. Once it is ready, it calls a true certificate of an earlier set forged. Its peers say that
they have no set for that slot.

Promise: verifying gives 409 `no_validator_set` without the slot's set, and 422 only for a
certificate that is forged or short of stake (U18, P39).

Cause: `Keeper::keep_sets` (custody/src/keeper/expiry.rs) holds the roster's expired set for a
retention after a start. `epoch_of` (node/src/handle/certificates.rs) takes it for every slot before
the next set that the node has, though the sets between them were rightly left out.

With --control the node restarts with its disk.
"""

from rig import conclude


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    node, slot = hosts[1], rig.clock_slot() + 20
    second, third = rig.new_set(slot, hosts[::-1]), rig.new_set(slot + 20, hosts)
    for host in hosts:
        await host.give(second)
        await host.give(third)
    _, certificate = await hosts[3].certify(await rig.reach(slot))
    await rig.reach(slot + 270)
    await node.stop()
    if has_trigger:
        node.wipe()
    await node.start()
    await node.give(third)
    await rig.wait_ready(hosts)
    print("a peer:", await hosts[0].ask("/v1/certificates/verify", certificate))
    status, answer = await node.ask("/v1/certificates/verify", certificate)
    print("the node:", status, answer)
    return status == 422


conclude(trial, 4, "--slot-ms", 100, "--retained-slots", 100, "--schedule", 0)
