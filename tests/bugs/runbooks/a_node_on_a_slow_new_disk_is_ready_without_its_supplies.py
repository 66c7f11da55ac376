"""Blocks are supplied at two nodes. One of the two gets a new disk, whose syncs take a second.

It becomes ready, and names no unobtainable root, while it lacks many of the blocks. The manual now
allows the second disk to go, and those blocks are lost.

Promise: an emptied node fetches its own supplies, and "is not ready until it has those that it can
get" (docs/guarantees.md, promise 5).
Cause: blocks arrive faster than the disk saves them, so the buffer drops some. `Jobs::set`
(custody/src/repair/jobs.rs) makes a new job with no listers, and the `Locator` does not ask again
about a root that it knows. So `Jobs::charge` calls the block unobtainable at once. After a second
drop its job is `Background`, which is neither awaited nor named.

In the control the new disk is fast.
"""

import os
import shutil

from runbook import disks, until


def replace_disk(net, node):
    net.kill(node)
    shutil.rmtree(net.disk(node))
    net.start(node)
    net.advance(3)


def is_refilled(net, node):
    status = net.call(node, "/v1/status")[1]
    return status["ready"] and not status["unobtainable_roots"]


def count_blocks(net, node):
    return net.call(node, "/v1/status")[1]["store"]["archive_blocks"]


def trial(has_trigger):
    with disks.Network(4, "--told-slots", "--max-block-bytes", 400_000) as net:
        net.trouble(1)
        net.start_all()
        net.advance(3)
        roots = []
        for _ in range(150):
            block = os.urandom(300_000)
            roots.append(net.supply(1, block))
            net.supply(2, block)
        if has_trigger:
            net.trouble(1, disks.SLOW_SYNCS, "custody", delay_ms=1000)
        replace_disk(net, 1)
        until(lambda: is_refilled(net, 1), 150, "node 1 is not ready")
        print(f"node 1 is ready and names no root, with {count_blocks(net, 1)} of {len(roots)}")
        replace_disk(net, 2)
        net.trouble(1)
        until(lambda: count_blocks(net, 1) == len(roots), 15)
        lost = [
            root for root in roots if net.call(1, f"/v1/blocks/{root}?timeout_ms=200")[0] == 404
        ]
        print(f"after the second disk is replaced, {len(lost)} blocks are missing")
        print(f"node 1 has {count_blocks(net, 1)}")
        return count_blocks(net, 1) == len(roots)


disks.conclude(trial)
