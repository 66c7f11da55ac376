"""A chain tells its slots, and runs through four of them in under a second. The proposer's chain is
that far behind. No process or link fails. A reader at another validator is told that the proposer's
slot is over and has no block. The proposer then publishes there, and the same validators certify
it. That depends on whom the proposer has lately polled, so the script tries up to ten times.

Promise: `abandoned` with the reason `unfinished` means that the slot has no block (U61, U62). A
node that is behind signs nothing (P46).

Cause: `first_open` (custody/src/keeper/repairing/knowledge.rs) assumes that nobody signs over two
leeways late. But a proposer learns that it is behind only from one poll every 1.5 s
(view/peers.rs), and validators sign receipts for a slot that they have closed.

With --control the proposer keeps in step.
"""

import os

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    proposer, *others = hosts
    for slot in range(10, 110, 10):
        for told in range(slot - 5, slot):
            await rig.tell(hosts, told)
            await sleep(0.4)
        await rig.tell(others if has_trigger else hosts, slot)
        path = f"/v1/slots/{slot}/block?wait=dispersed"
        block = os.urandom(1000)
        if not has_trigger:
            await proposer.ask(path, block)
        for told in range(slot + 1, slot + 5):
            await sleep(0.2)
            await rig.tell(others, told)
        _, stream = await others[0].ask(f"/v1/slots/{slot}/stream?timeout_ms=1000")
        end = stream[stream.rindex(b'{"verdict"') :].decode().strip()
        await rig.tell([proposer], slot)
        status, _ = await proposer.ask(path, block)
        print(f"slot {slot}: the reader got {end[:60]}, and then the publish got {status}")
        if status == 200 and "abandoned" in end:
            return True
    return False


conclude(trial, 13, "--told-slots", "--schedule", 0)
