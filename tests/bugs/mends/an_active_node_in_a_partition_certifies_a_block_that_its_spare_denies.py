"""A validator with 35% of the stake has a hot spare at another site. Its active node is cut off
with the proposer, who has 10%, and the spare takes over. The proposer then gets a certificate from
the deposed node's receipt. On the other side, ready validators list its slot as empty.

Promise: a denial rests on a quorum, which "includes a signer of every certificate"
(docs/guarantees.md, 2).

Cause: `Signer::awaits_key` (signing/src/signer.rs) withholds only a successor's receipts. A node
whose role is `Active` goes on giving them after its grants have lapsed, so one key counts on both
sides. It is W197 with the twins changed over.

With --control the spare is cut off with its twin."""

import os

from routed import sites

sleep = sites.sleep


async def trial(rig, has_trigger):
    for entry, stake in zip(rig.entries, (10, 35, 27, 28), strict=True):
        entry["stake"] = stake
    proposer, twin, *others = await rig.begin()
    spare = await sites.add_spare(rig, twin)
    await sleep(7)
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    rig.cut_off([proposer, twin] + ([] if has_trigger else [spare]))
    await sleep(15)
    slot = await rig.reach(rig.clock_slot() + 1)
    status, answer = await proposer.ask(f"/v1/slots/{slot}/block?wait=dispersed", os.urandom(9000))
    print(f"the publish gives {status}", answer.get("error", ""))
    if status != 200:
        return False
    root, denials = answer["root"], []
    for _ in range(2):
        await sleep(4)
        for host in (*others, spare):
            denials += await host.denials(slot, root)
    rig.drop()
    for _ in range(30):
        if (await others[0].ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come when the partition has ended")
    return True


sites.conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
