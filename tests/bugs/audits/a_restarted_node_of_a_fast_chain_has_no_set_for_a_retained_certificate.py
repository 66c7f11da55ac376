"""A chain tells its slots faster than `slot_ms`, and has the default retention of ten minutes. It
begins a new set at slot 20, and a validator restarts with its disk at slot 150. That node gathers a
certificate for a block of 20 s ago. Asked to verify it, it says 409 `no_validator_set`, and "give
it that set", though that set is its roster's first. Its peers verify the certificate.

Promise: verifying a certificate names its block, signers and stake by the slot's set (U18), and the
retention is still ten minutes on a fast chain (U7). A restart never costs a right answer (B12).

Cause: `Membership::set_standing` (types/src/membership/trust.rs) counts as named only the sets from
`oldest_slot` on, which goes by slots alone. `known_set` (node/src/handle/certificates.rs) turns any
earlier slot into a final refusal.

With --control the node does not restart.
"""

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    for host in hosts:
        await host.give(rig.new_set(20, hosts))
    for slot in range(1, 151):
        await rig.tell(hosts, slot)
        if slot == 10:
            root, _ = await hosts[0].certify(slot)
        await sleep(0.1)
    if has_trigger:
        await hosts[3].stop()
        await hosts[3].start()
        await rig.tell(hosts, slot)
    await rig.wait_ready(hosts)
    await sleep(5)
    status, certificate = await hosts[3].ask(f"/v1/blocks/{root}/certificate")
    assert status == 200, certificate
    assert (await hosts[1].ask("/v1/certificates/verify", certificate))[0] == 200
    status, answer = await hosts[3].ask("/v1/certificates/verify", certificate)
    print(status, answer)
    return status != 200


conclude(trial, 4, "--told-slots", "--schedule", 0)
