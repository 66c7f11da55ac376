"""A validator that joined through `POST /v1/epochs` has its disk replaced. As the manual says, its
chain gives it the set again, 2 s after the start. It is ready at once, with none of the certified
blocks that it had confirmed, and names none as unobtainable. All its peers are up. This concerns
the blocks whose proposer has the slot by both sets, which here is all of them.

Promise: a node with an empty disk is not ready until it has its share of the retained blocks (B13,
P103, U98). The manual lets the next disk be wiped as soon as it is ready.

Cause: the node reads its peers' lists by the roster's set, in which it has no lane. So no job
exists when `Jobs::on_listed` would mark it as awaited. `Keeper::follow_sets`
(custody/src/keeper/repairing.rs) then plans the jobs of the late set as background work, and begins
no new round, since lists have been read.

With --control the set is in the roster file when the node starts.
"""

import os

from rig import conclude, sh, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    node, new = hosts[4], rig.new_set(rig.clock_slot() + 8, hosts)
    await node.start()
    for host in hosts:
        await host.give(new)
    await rig.reach(new["first_slot"] + 4)
    roots = []
    for _ in range(20):
        slot = await rig.reach(rig.clock_slot() + 1)
        roots.append((await hosts[0].certify(slot, os.urandom(1_000_000)))[0])

    async def count_held():
        answers = [await node.ask(f"/v1/blocks/{root}/custody") for root in roots]
        return sum(bool(answer["chunks"]) for _, answer in answers)

    await sleep(5)
    assert await count_held() == len(roots)
    await node.stop()
    node.wipe()
    sh("tc", *"qdisc add dev h4 root tbf rate 20mbit burst 70000 latency 100ms".split())
    if not has_trigger:
        rig.file["epoch"].append(new)
        node.roster = rig.save_roster("with-the-set.toml")
    await node.start()
    await sleep(2)
    await node.give(new)
    await rig.wait_ready([node], 90)
    held, (_, status) = await count_held(), await node.ask("/v1/status")
    print(f"ready with {held} of {len(roots)} blocks; unobtainable:", status["unobtainable_roots"])
    return held < len(roots)


conclude(trial, 5, "--slot-ms", 500, "--schedule", 0)
