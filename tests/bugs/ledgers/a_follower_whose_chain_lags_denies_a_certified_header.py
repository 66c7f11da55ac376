"""The chain tells the slots, and a follower's own is a few slots behind, as when it executes a slow
block. Nothing fails. Its upstream has a certified block of the present slot. The follower says 404
`missing` of that header, for up to a second. A validator that lags says "ask again".

Promise: "A denial of a header is fresh", and a node that is behind calls nothing *missing*
(docs/guarantees.md, 2).

Cause, by reading: the follower learns its upstream's slot only from periodic reports, so it does
not yet know that it is behind. Its check of the upstream's list ends, though the list has a header
beyond the follower's live slots.

--control tells the follower each slot too."""

from rig import SWELL, conclude, sh, sleep


async def trial(rig, has_trigger):
    validators = await rig.begin()
    upstream, proposer = validators[:2]
    home = rig.work / "follower"
    sh(SWELL, "join", "--out", home, "--follow", f"{upstream.key}@{upstream.ip}:7400")
    follower = await rig.add(home, "follower")
    await follower.start()
    await rig.tell(rig.hosts, slot := 10)
    await proposer.certify(slot)
    await rig.wait_ready([follower])
    denials = 0
    for _ in range(8):
        await sleep(1.3)
        for _ in range(4):
            await rig.tell(validators if has_trigger else rig.hosts, slot := slot + 1)
            await sleep(0.1)
        root, _ = await proposer.certify(slot)
        await sleep(0.05)
        said = [(await it.ask(f"/v1/blocks/{root}/header"))[0] for it in (upstream, follower)]
        print(f"slot {slot} is certified; /header at the upstream and the follower gives {said}")
        denials += said == [200, 404]
        await rig.tell([follower], slot)
    await sleep(2)
    return denials or (await follower.ask(f"/v1/blocks/{root}/header"))[0] != 200


conclude(trial, 4, "--slot-ms", 3000, "--told-slots", "--schedule", 1)
