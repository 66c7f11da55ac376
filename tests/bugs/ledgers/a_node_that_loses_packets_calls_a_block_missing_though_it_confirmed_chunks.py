"""A validator on a slow link has confirmed some chunks of a certified block, and then loses half of
its packets. It keeps its links. A get there says 404 `missing`, while `/custody` lists the chunks.

Promise: "A node never calls a block that it owes *missing* or *expired*" (docs/promises.md).

Cause: `Parts::evidence` in custody/src/custody/replies.rs counts `holds_part` only while
`view.is_partitioned`. W163 was the same answer in a cut.

--control leaves out the slow link and the loss."""

import os

from rig import conclude, sh, sleep


async def trial(rig, has_trigger):
    proposer, *_, slow = await rig.begin()
    if has_trigger:
        sh("tc", *"qdisc add dev h3 root tbf rate 2mbit burst 8000 latency 100ms".split())
    await sleep(3)
    block = os.urandom(1_500_000)
    root, _ = await proposer.certify(await rig.reach(rig.clock_slot() + 1), block)
    await sleep(2)
    if has_trigger:
        rig.drop(f"ip daddr {slow.ip} numgen random mod 100 < 50")
    shows = has_chunks = False
    for _ in range(8):
        chunks = len((await slow.ask(f"/v1/blocks/{root}/custody"))[1]["chunks"])
        status, answer = await slow.ask(f"/v1/blocks/{root}?timeout_ms=1000")
        said = "the block" if status == 200 else answer["error"]
        print(f"{chunks} chunks are confirmed, and a get gives {said}")
        has_chunks |= chunks > 0
        shows |= chunks > 0 and said in ("missing", "expired")
    assert has_chunks, "the node confirmed no chunk"
    rig.drop()
    for _ in range(30):
        if (await slow.ask(f"/v1/blocks/{root}?timeout_ms=2000"))[1] == block:
            return shows
    print("the block does not come after the loss")
    return True


conclude(trial, 4, "--slot-ms", 2000, "--schedule", 0)
