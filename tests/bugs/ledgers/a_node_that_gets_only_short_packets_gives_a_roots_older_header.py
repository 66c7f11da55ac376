"""A validator's path begins to drop packets of over 150 bytes, so it gets pings and no header. The
same bytes are then certified in a later slot. For as long as that lasts, `/header` there gives the
older header, though the node rightly says "ask again" of a root that it has never seen.

Promise: `/header` gives the latest retained block's header, or 503. docs/known-issues.md excuses
an older one only in the first second of a cut.

Cause: `Custody::header` asks for `Proof::Latest` once it has any header, and that rests on links
that are live. The fix of W164 made only `Proof::Denial` wait for newer lists.

--control drops nothing."""

import os

from rig import conclude, sleep


async def trial(rig, has_trigger):
    proposer, *_, node = await rig.begin()
    block = os.urandom(20_000)
    root, _ = await proposer.certify(await rig.reach(rig.clock_slot() + 1), block)
    await sleep(1)
    if has_trigger:
        rig.drop(f"ip daddr {node.ip} meta length > 150")
    await proposer.certify(newest := await rig.reach(rig.clock_slot() + 3), block)

    async def header():
        status, answer = await node.ask(f"/v1/blocks/{root}/header")
        return answer["slot"] if status == 200 else answer["error"]

    shows = False
    for _ in range(5):
        await sleep(2)
        said = await header()
        print(f"certified in slot {newest}; /header gives {said}; ready={await node.is_ready()}")
        shows |= said not in (newest, "catching_up")
    rig.drop()
    for _ in range(20):
        if await header() == newest:
            return shows
        await sleep(1)
    return True


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
