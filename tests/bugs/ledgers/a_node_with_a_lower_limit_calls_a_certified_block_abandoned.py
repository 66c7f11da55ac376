"""`max_block_bytes` is being raised one node at a time, and half of the nodes have the new limit.
They certify a block that is over the old one. A node with the old limit stays ready, raises no
`available`, lists no block for the slot, and tells a reader that it was abandoned. It goes on
saying so after its own get has returned the block.

Promise: the limit "can be raised one node at a time" (U93). A live node raises a verdict event for
every certified block (P20). A block over the limit is `too_large`, and not missing (P4, U10), and a
list gives 503 while the node may have missed a header (U16).

Cause: `Keeper::objection` (custody/src/keeper/headers.rs) refuses the header as oversized. Repair
keeps the block as `Claim::Copied`, which lists, readers and events ignore. `is_caught_up` holds
until more stake has the higher limit than has not, though a third is enough for a certificate.

With --control the block is within the old limit.
"""

import os
import signal

from rig import conclude


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    rig.file["max_block_bytes"] = 2_000_000
    for host in hosts[:4]:
        await host.stop(signal.SIGTERM)
        host.roster = rig.save_roster("raised.toml")
        await host.start()
        await rig.wait_ready([host])
    events = await hosts[7].events()
    slot = await rig.reach(rig.clock_slot() + 7)
    root, _ = await hosts[0].certify(slot, os.urandom(1_100_000 if has_trigger else 900_000))
    await rig.reach(slot + 14)
    has_event = any(it["type"] == "available" and it["root"] == root for it in events)
    print("its events:", sorted({it["type"] for it in events}))
    denials = await hosts[7].denials(slot, root)
    print("its get:", (await hosts[7].ask(f"/v1/blocks/{root}?timeout_ms=5000"))[0])
    await hosts[7].denials(slot, root)
    return denials or (not has_event and await hosts[7].is_ready())


conclude(trial, 8, "--slot-ms", 1000, "--schedule", 0, "--max-block-bytes", 1_000_000)
