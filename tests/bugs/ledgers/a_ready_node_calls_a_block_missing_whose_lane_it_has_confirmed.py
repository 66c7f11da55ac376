"""One validator of sixteen is down while a block is certified. It returns, fetches its lane,
confirms those chunks and is ready. A get during a short cut then says *missing*.

Promise: "A node never calls a block that it owes *missing* or *expired*" (P9).

Cause: `Parts::evidence` (custody/src/custody/replies.rs) sets `may_hold` only for k chunks or more,
and `Evidence::absence` has no other notion of a debt. With over two lanes, a lane has fewer.

With --control the node is up when the block is published, and restarts afterwards.
"""

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    node = hosts[-1]
    if has_trigger:
        await node.stop()
    root, _ = await hosts[0].certify(await rig.reach(rig.clock_slot() + 1))
    await sleep(7)
    if not has_trigger:
        await node.stop()
    await node.start()
    await rig.wait_ready([node])
    _, custody = await node.ask(f"/v1/blocks/{root}/custody")
    assert custody["chunks"]
    rig.cut_off([node])
    status, answer = await node.ask(f"/v1/blocks/{root}")
    print(f"with {len(custody['chunks'])} chunks:", status, answer if status != 200 else "")
    return status == 404


conclude(trial, 16, "--slot-ms", 1000, "--schedule", 0)
