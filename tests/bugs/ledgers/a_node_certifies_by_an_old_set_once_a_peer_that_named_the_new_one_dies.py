"""Two validators of five have been given the next set, and three are told late. The two hold 40% of
the stake, so a late one knows that it lacks a set, and certifies nothing in its slots. Then one of
the two is killed. The late node now returns a certificate that the true set refuses.

Promise: "Once over a third of the stake names a later set that a node lacks, the node certifies
nothing in that set's slots, even if it is not outvoted" (P33, U82). A kill never costs a right
answer (B12).

Cause: `Peers::forget_setups` (custody/src/view/peers.rs) drops the setup of a validator that has no
link, and `review` clears `unknown_set_from` as soon as the tally no longer gives it. A set cannot
be withdrawn, so that knowledge should last until the node is given the set.

With --control nobody is killed.
"""

import os

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    new = rig.new_set(5, hosts[::-1])
    for host in hosts[3:]:
        await host.give(new)
    for slot in range(6):
        await rig.tell(hosts, slot)
        await sleep(0.3)
    block, path = os.urandom(100_000), "/v1/slots/5/block?wait=dispersed&timeout_ms="
    status, answer = await hosts[0].ask(path + "4000", block)
    print("with all up:", status, answer.get("error"))
    assert status != 200
    if has_trigger:
        await hosts[3].stop()
    status, answer = await hosts[0].ask(path + "30000", block)
    print("afterwards:", status, answer.get("error"))
    if status != 200:
        return False
    for host in hosts[:3]:
        await host.give(new)
    await rig.wait_ready(hosts[4:])
    status, answer = await hosts[4].ask("/v1/certificates/verify", answer["certificate"])
    print("a node with the true set says:", status, answer)
    return status == 422


conclude(trial, 5, "--slot-ms", 1000, "--told-slots", "--schedule", 0)
