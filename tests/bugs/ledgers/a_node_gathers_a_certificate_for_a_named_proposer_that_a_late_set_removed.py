"""The chain names proposers. A set that is given a slot late removes the one that has just
published. Every node has that set. A node still gathers a new certificate for the block, which the
same node then refuses as forged.

Promise: a certificate is a scheduled header with receipts (P27), and one that a node gathers
verifies by the slot's set (P34, U17, U18).

Cause: `Membership::has_slot` gives no answer for a key outside the slot's set while nobody is named
in its place, and `Swarm::header_in`, `slot_blocks` and `Entry::header` take that for yes. Only
`still_stands` (live/src/catalog/mod.rs) also asks whether the key is in the set.

With --control the late set keeps that proposer.
"""

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    await rig.tell(hosts, 1, hosts[4])
    root, _ = await hosts[4].certify(1)
    new = rig.new_set(1, hosts[:4] if has_trigger else hosts, told_proposers=True)
    del new["schedule"]
    for host in hosts:
        await host.give(new)
    await sleep(3)
    status, certificate = await hosts[0].ask(f"/v1/blocks/{root}/certificate")
    print("gathering:", status)
    if status != 200:
        return False
    status, answer = await hosts[0].ask("/v1/certificates/verify", certificate)
    print("verifying:", status, answer)
    return status == 422


conclude(trial, 5, "--told-slots", "--told-proposers")
