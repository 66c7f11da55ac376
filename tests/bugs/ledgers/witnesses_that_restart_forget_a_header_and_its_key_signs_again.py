"""A proposer dies with its disk while it sends a block. All three peers have announced the header.
They are then restarted cleanly, with their disks. The emptied proposer asks all three, and signs
another root for the slot.

Promise: an honest key never signs two roots for a slot, if one who answers saw the block, has its
disk and does not lie (P41). A witness "covers all the headers that it has ever checked"
(docs/protocol.md, section 15).

Cause: `Records::add` (signing/src/records.rs) puts off writing a live header's span for 30 s, or
until the block is called late, since the header "is on disk with its block". Custody saves a header
only with chunks, and a stop does not write the spans.

With --control the peers are not restarted.
"""

import asyncio
import os
import signal

from rig import conclude, sh, sleep, until


async def trial(rig, has_trigger):
    proposer, *peers = hosts = await rig.begin()
    await rig.tell(hosts, 1)
    await proposer.certify(1)
    await sleep(7)
    await rig.tell(hosts, 2)
    logs = [await host.events() for host in peers]
    slow = "qdisc add dev wan root tbf rate 10mbit burst 70000 latency 100ms"
    sh("nsenter", "-n", "-t", proposer.namespace, "tc", *slow.split())
    status, first = await proposer.ask("/v1/slots/2/block", os.urandom(2_000_000))
    assert status == 200, first
    assert await until(lambda: all(any(it["type"] == "announced" for it in log) for log in logs), 3)
    await proposer.stop()
    proposer.wipe()
    await sleep(0.5)
    print([[it["type"] for it in log] for log in logs])
    if has_trigger:
        await asyncio.gather(*(host.stop(signal.SIGTERM) for host in peers))
        await asyncio.gather(*(host.start() for host in peers))
    await proposer.start()
    await rig.tell(hosts, 2)
    await rig.wait_ready(hosts, 90)
    status, second = await proposer.ask("/v1/slots/2/block", os.urandom(1000))
    print("signed", first["root"], "and then:", status, second)
    return status == 200


conclude(trial, 4, "--told-slots", "--schedule", 0)
