"""Two validators are told late of a set in which a fourth joins. The proposer has the set, and
makes a certificate from their receipts alone while the joiner restarts. Then the proposer dies.
Both signers are up and can be reached, but the joiner asks for 20 s and does not get the block.

Promise: a signer that names another epoch for the slot does not count (P33). Once `wait=dispersed`
has returned, the proposer may die, and one honest signer gives any node the verdict in 12 s (P29).

Cause: `counts` (live/src/dispersal/mod.rs) refuses only a receipt that names a later set
(`Epoch::yields_to`). A signer that names an earlier one counts, though it closes the links of all
validators that the new set adds.

With --control all are told in time.
"""

import os

from rig import conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(3)
    proposer, joiner, new = hosts[0], hosts[3], rig.new_set(rig.clock_slot() + 6, hosts)
    await joiner.start()
    for host in [proposer, joiner] if has_trigger else hosts:
        await host.give(new)
    await rig.reach(new["first_slot"] + 1)
    await joiner.stop()
    slot, block = rig.clock_slot(), os.urandom(100_000)
    if (await proposer.ask(f"/v1/slots/{slot}/block?wait=dispersed", block))[0] != 200:
        print("there is no certificate until the signers have the set")
        for host in hosts[1:3]:
            await host.give(new)
    root, certificate = await proposer.certify(slot, block)
    await proposer.stop()
    print("certified by", len(certificate["receipts"]))
    await joiner.start()
    end = now() + 20
    while (reply := await joiner.ask(f"/v1/blocks/{root}"))[0] != 200 and now() < end:
        await sleep(0.1)
    print("the joiner's get:", reply if reply[0] != 200 else 200)
    return reply[0] != 200


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
