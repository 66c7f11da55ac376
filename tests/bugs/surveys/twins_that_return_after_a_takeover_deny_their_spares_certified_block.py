"""Two of four validators have hot spares at the proposer's site. Their active nodes crash, and the
spares take over. While the fourth validator is down, the proposer and the spares certify a block.
Then that site fails, and the other three nodes start again, on their own disks. They say 404
`missing` of the header, and list the slot as empty, for as long as the site is down.

Promise: a denial rests on a quorum, which "includes a signer of every certificate"
(docs/guarantees.md, 2), and "a node that comes back with an old disk catches up before it answers".
docs/known-issues.md names only snapshots.

Cause: `is_outdated` (node/src/builder/start.rs) knows only copies, and the roles `Spare` and
`Retired`. A disk that crashed as `Active` counts as remembering, though it knows of its twin, and
the fourth validator has granted the key to that twin since.

With --control the active nodes sign for the block themselves, and crash with the site."""

import asyncio

from shared import add_spare, conclude, sleep


async def trial(rig, has_trigger):
    proposer, witness, *twins = await rig.begin()
    spares = [await add_spare(rig, it) for it in twins]
    await sleep(3)
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    if has_trigger:
        for twin in twins:
            await twin.stop()
        await sleep(2)
        await rig.wait_ready([proposer, *spares], 60)
    await sleep(1)
    await witness.stop()
    slot = await rig.reach(rig.clock_slot() + 1)
    root, _ = await proposer.certify(slot)
    for host in (proposer, *spares, *twins):
        await host.stop()
    await sleep(4)
    await asyncio.gather(*(it.start() for it in (witness, *twins)))
    denials = []
    for _ in range(3):
        await sleep(4)
        for host in (witness, twins[0]):
            denials += await host.denials(slot, root)
    await proposer.start()
    for _ in range(30):
        if (await witness.ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come when the proposer is back")
    return True


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
