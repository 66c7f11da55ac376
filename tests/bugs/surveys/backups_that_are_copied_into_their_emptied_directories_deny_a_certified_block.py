"""Two of four validators are backed up while stopped, and then sign for a block while the fourth
is down. They and the proposer fail. The two are restored as the manual says: the old files are
deleted, and the backup's are copied in. The directory itself stays, as a mount point must. With the
fourth they then say 404 `missing` of the header, and list the slot as empty. This is W138 again.

With --upgraded the backups are from before an upgrade from $SWELL_FORMAT_4, and replace the whole
directory. They have no origin to compare, and the same happens.

Promise: "A node that comes back with an old or empty disk catches up before it votes or answers".
docs/known-issues.md names only snapshots, and says that a copied directory counts as a wipe.

Cause: `is_outdated` (node/src/builder/start.rs) compares only the directory's origin. The signer's
`is_copy` (signing/src/grants/claimant.rs) also compares the guard's, and knows this copy.

With --control the directory is replaced too."""

import asyncio
import os
import signal
import sys

from shared import base, conclude, sh, sleep

IS_UPGRADED = "--upgraded" in sys.argv


async def trial(rig, has_trigger):
    program = base.SWELL
    if IS_UPGRADED and has_trigger:
        base.SWELL = os.environ["SWELL_FORMAT_4"]
    proposer, witness, *signers = await rig.begin()
    base.SWELL = program
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    await asyncio.gather(*(it.stop(signal.SIGTERM) for it in rig.hosts))
    for host in signers:
        sh("cp", "-a", host.home / "data", host.home / "backup")
    await asyncio.gather(*(it.start() for it in rig.hosts))
    await rig.wait_ready(rig.hosts)
    await witness.stop()
    await sleep(3)
    await rig.wait_ready([proposer])
    slot = await rig.reach(rig.clock_slot() + 1)
    root, _ = await proposer.certify(slot)
    for host in (proposer, *signers):
        await host.stop()
    for host in signers:
        sh("find", host.home / "data", "-mindepth", int(has_trigger and not IS_UPGRADED), "-delete")
        sh("cp", "-a", f"{host.home}/backup/.", host.home / "data")
    await sleep(4)
    await asyncio.gather(*(it.start() for it in (witness, *signers)))
    denials = []
    for _ in range(2):
        await sleep(4)
        for host in (witness, signers[0]):
            denials += await host.denials(slot, root)
    await proposer.start()
    for _ in range(30):
        if (await witness.ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come when the proposer is back")
    return True


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
