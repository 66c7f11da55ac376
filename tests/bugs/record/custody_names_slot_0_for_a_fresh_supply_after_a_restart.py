"""With told slots, a block is supplied in slot 5000, and the node is killed at once and restarted.
`/custody` names the slot from which the chunks are retained. It must not name one whose retention
ended long ago. The control leaves out the restart."""

import os

from rig import Small, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    await rig.tell(hosts, 5000)
    await rig.publish(hosts[0], os.urandom(1000), 5000)
    await sleep(3)
    status, answer = await rig.ask(hosts[3], "/v1/blocks", os.urandom(50_000))
    assert status == 200
    path = f"/v1/blocks/{answer['root']}/custody"
    print("before:", (await rig.ask(hosts[3], path))[1].get("slot"))
    if has_trigger:
        await rig.stop(hosts[3])
        await rig.start(hosts[3])
    await sleep(1)
    status, answer = await rig.ask(hosts[3], path)
    print("after:", status, answer.get("slot"), len(answer.get("chunks", [])), "chunks")
    return status != 200 or answer["slot"] is None or answer["slot"] >= 5000


conclude(lambda: Small(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0), trial)
