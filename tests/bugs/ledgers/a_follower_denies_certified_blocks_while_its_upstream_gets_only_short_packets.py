"""A validator's path from the other validators drops packets of over 150 bytes, so it gets pings
and no header. It rightly says "ask again" of a block that is certified meanwhile. Its follower,
whose own path is sound, says 404 of the header and lists the slot as empty, many seconds later.

Promise: "A denial of a header is fresh" (docs/guarantees.md, 2). docs/known-issues.md excuses an
upstream's cut for about a second.

Cause: `Keeper::end_of_list` in custody/src/keeper/repairing/knowledge.rs has an upstream read a
quorum's lists for its follower only if it is outside the set. The fix of W164 covers only the
upstream's own clients.

--control drops nothing."""

from rig import SWELL, conclude, sh, sleep


async def trial(rig, has_trigger):
    proposer, *_, upstream = await rig.begin()
    home = rig.work / "follower"
    sh(SWELL, "join", "--out", home, "--follow", f"{upstream.key}@{upstream.ip}:7400")
    follower = await rig.add(home, "follower")
    await follower.start()
    await rig.wait_ready([follower])
    await sleep(2)
    if has_trigger:
        rig.drop(f"ip daddr {upstream.ip} ip saddr != {follower.ip} meta length > 150")
    slot = await rig.reach(rig.clock_slot() + 2)
    root, _ = await proposer.certify(slot)
    denials = []
    for _ in range(3):
        await sleep(3)
        denials += await follower.denials(slot, root)
    rig.drop()
    for _ in range(20):
        if (await follower.ask(f"/v1/blocks/{root}/header"))[0] == 200:
            return denials
        await sleep(1)
    return True


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
