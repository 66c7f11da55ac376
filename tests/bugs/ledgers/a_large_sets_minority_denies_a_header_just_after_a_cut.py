"""A quarter of 130 validators are cut off together, and the others certify a block at once.
Validators of the minority say 404 `missing` of its header.

Promise: "A denial of a header is fresh" (docs/guarantees.md, 2). docs/known-issues.md says that in
a cut that is not yet noticed, a validator with an address "can only give a root's older header".

Cause, by reading: `Env::reached` in custody/src/view/reach.rs counts the validators that a peer has
named as its links. The peer's list of blocks is newer than the question, but that of its links is
older than the cut. So the minority passes for a quorum.

--control leaves out the cut."""

import asyncio

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    proposer, site = hosts[0], hosts[-33:]
    await proposer.certify(await rig.reach(rig.clock_slot() + 1), b"first")
    denials = 0
    for _ in range(3):
        await sleep(5)
        slot = await rig.reach(rig.clock_slot() + 1)
        if has_trigger:
            rig.cut_off(site)
        root, _ = await proposer.certify(slot, b"slot %d" % slot)
        path = f"/v1/blocks/{root}/header"
        said = [it[0] for it in await asyncio.gather(*(it.ask(path) for it in site))]
        print(f"slot {slot} is certified; statuses:", {it: said.count(it) for it in set(said)})
        denials += said.count(404)
        rig.drop()
        if denials:
            break
    for _ in range(30):
        if (await site[0].ask(path))[0] == 200:
            return denials
        await sleep(1)
    return True


conclude(trial, 130, "--slot-ms", 2000, "--schedule", 0)
