"""A validator with 40% of the stake has a hot spare. Its active node is cut off with a validator
that has 28%, and the spare takes over beside the other 32%. There a block is certified with the
spare's receipt. The validator beside the deposed node denies that block.

Promise: "A partitioned node calls no header missing", and a denial rests on a quorum, which
"includes a signer of every certificate" (docs/guarantees.md, 2).

Cause: a node whose grants have lapsed, and whose twin is silent, still gives lists that count with
its whole stake (custody/src/keeper/repairing/doubts.rs). So one key counts on both sides.

With --control the spare is cut off with its twin, and the block gets no certificate."""

import os

from routed import sites

sleep = sites.sleep


async def trial(rig, has_trigger):
    for entry, stake in zip(rig.entries, (12, 40, 28, 20), strict=True):
        entry["stake"] = stake
    proposer, twin, witness, _ = await rig.begin()
    spare = await sites.add_spare(rig, twin)
    await sleep(7)
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    rig.cut_off([witness, twin] + ([] if has_trigger else [spare]))
    await sleep(15)
    slot = await rig.reach(rig.clock_slot() + 1)
    status, answer = await proposer.ask(f"/v1/slots/{slot}/block?wait=dispersed", os.urandom(9000))
    print(f"the publish gives {status}", answer.get("error", ""))
    if status != 200:
        return False
    root, denials = answer["root"], []
    for _ in range(2):
        await sleep(4)
        for host in (witness, twin):
            denials += await host.denials(slot, root)
    rig.drop()
    for _ in range(30):
        if (await witness.ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come when the partition has ended")
    return True


sites.conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
