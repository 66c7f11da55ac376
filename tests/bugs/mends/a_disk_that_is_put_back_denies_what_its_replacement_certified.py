"""A validator with 35% of the stake is stopped cleanly, and runs for a while on another disk. With
that disk it certifies a block while the two validators with 55% are down. Then the proposer stops,
the first disk is put back, and those two return. All three deny the block.

Promise: B13 (a node that comes back with an old disk catches up before it answers), and a denial
rests on a quorum, which "includes a signer of every certificate" (docs/guarantees.md, 2).

Cause: `is_outdated` (node/src/builder/start.rs) goes by the disk alone. This one is no copy and
has had no twin, so it counts as remembering, though its voters have granted the key to another.

With --control the validator keeps its first disk throughout."""

import signal

from routed import sites

sleep = sites.sleep


async def swap_disks(host):
    await host.stop(signal.SIGTERM)
    used, idle, held = (host.home / it for it in ("data", "idle", "held"))
    idle.mkdir(exist_ok=True)
    used.rename(held)
    idle.rename(used)
    held.rename(idle)
    await host.start()


async def trial(rig, has_trigger):
    for entry, stake in zip(rig.entries, (10, 35, 27, 28), strict=True):
        entry["stake"] = stake
    proposer, signer, *others = await rig.begin()
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    await sleep(6)
    if has_trigger:
        await swap_disks(signer)
    await rig.wait_ready(rig.hosts)
    await sleep(6)
    for host in others:
        await host.stop(signal.SIGTERM)
    slot = await rig.reach(rig.clock_slot() + 1)
    root, _ = await proposer.certify(slot)
    await proposer.stop()
    if has_trigger:
        await swap_disks(signer)
    for host in others:
        await host.start()
    denials = []
    for _ in range(3):
        await sleep(4)
        for host in (signer, others[0]):
            denials += await host.denials(slot, root)
    await proposer.start()
    for _ in range(30):
        if (await others[0].ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come when the proposer is back")
    return True


sites.conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
