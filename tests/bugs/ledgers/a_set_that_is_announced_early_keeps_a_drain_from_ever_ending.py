"""The chain tells its slots. It announces a set that begins 10,000 slots later, three of whose four
validators have yet to be started. A current validator that is not in it has one supplied block. Its
drain does not end in four retentions, though the whole current set is up.

Promise: a drain succeeds once over a third of the stake has confirmed each block, or that has
expired (U94). Expired blocks leave the disk (P117). A joiner need only start before its epoch.

Cause: `Tally::poll` (custody/src/view/tally.rs) needs answers from over a third of every later set,
however far off. Without a poll the pin gets no slot, so it neither expires nor is offered
(`Keeper::offer`).

With --control no set is announced.
"""

import os

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    current, node = hosts[:4], hosts[1]
    await rig.tell(current, 1)
    for host in current if has_trigger else []:
        await host.give(rig.new_set(10_000, hosts[3:]))
    await sleep(1)
    assert (await node.ask("/v1/blocks", os.urandom(1000)))[0] == 200
    assert (await node.ask("/v1/drain", b""))[0] == 200
    for slot in range(2, 400):
        await rig.tell(current, slot)
        await sleep(0.1)
        _, drain = await node.ask("/v1/drain")
        if drain["safe_to_wipe"]:
            break
    print(f"in slot {slot}:", drain)
    return not drain["safe_to_wipe"]


conclude(trial, 7, "--slot-ms", 100, "--told-slots", "--retained-slots", 100, "--schedule", 0)
