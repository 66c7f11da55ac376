"""The chain names each round's proposer. It tells a follower's upstream a moment later than the
others, who certify the block meanwhile. Nothing fails. The follower, which was told the proposer,
says 404 `missing` of that block's header.

Promise: "A denial of a header is fresh" (docs/guarantees.md, 2). The known issue needs a cut.

Cause: `Keeper::dispute_for_followers` in custody/src/keeper/repairing/disputes.rs leaves out a
header of the current or a later slot for `NAMING_TIME`. The upstream has that header, and ends its
list for the follower as if it were complete.

--control tells the upstream with the others."""

import os

from rig import SWELL, conclude, sh, sleep


async def trial(rig, has_trigger):
    upstream, proposer, *others = await rig.begin()
    home = rig.work / "follower"
    sh(SWELL, "join", "--out", home, "--follow", f"{upstream.key}@{upstream.ip}:7400")
    follower = await rig.add(home, "follower")
    await follower.start()
    await rig.tell(rig.hosts, 10, proposer)
    await proposer.certify(10)
    await rig.wait_ready([follower])
    denials = 0
    for slot in range(20, 120, 10):
        await sleep(1)
        await rig.tell([proposer, *others, follower] if has_trigger else rig.hosts, slot, proposer)
        root, _ = await proposer.certify(slot, os.urandom(20_000))
        await sleep(0.03)
        status, _ = await follower.ask(f"/v1/blocks/{root}/header")
        print(f"slot {slot} is certified, and the follower's /header gives {status}")
        denials += status == 404
        await rig.tell([upstream], slot, proposer)
    await sleep(2)
    return denials > 1 or (await follower.ask(f"/v1/blocks/{root}/header"))[0] != 200


conclude(trial, 5, "--slot-ms", 1000, "--rounds-per-height", 10)
