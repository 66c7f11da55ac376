"""Two of four equal validators have hot spares at the fourth's site, which is cut off. The spares
cannot take over, and the other three certify a block. The fourth lists its slot as empty.

Promise: a denial rests on a quorum, which "includes a signer of every certificate"
(docs/guarantees.md, 2).

Cause, from the record: a spare that has left standby, and has no grants, still gives lists that
count with its key's stake. The fix of W197 withholds only its receipts.

With --control the spares stay with their twins."""

from routed import sites

sleep = sites.sleep


async def trial(rig, has_trigger):
    proposer, *twins, witness = await rig.begin()
    spares = [await sites.add_spare(rig, it) for it in twins]
    await sleep(7)
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    rig.cut_off([witness, *spares] if has_trigger else [witness])
    await sleep(13)
    slot = await rig.reach(rig.clock_slot() + 1)
    root, _ = await proposer.certify(slot)
    await sleep(5)
    denials = await witness.denials(slot, root)
    rig.drop()
    for _ in range(30):
        if (await witness.ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come when the partition has ended")
    return True


sites.conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
