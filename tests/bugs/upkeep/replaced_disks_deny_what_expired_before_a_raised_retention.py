"""Once disks are replaced after a raised retention, certified slots are said to have had no block.

A block is certified, expires and is deleted. The retention is raised, and all nodes rightly call
its slot expired. Three of the four disks are then drained and replaced, one at a time, as the
manual says. From then on such nodes give an empty list for the slot. Even the first, which has
run since and had said "expired" a moment ago, changes its answer.

Promise: P16, P60 and B12. It is W67 and W101 by another route.
Cause: `follow_deletions` (custody/src/keeper/repairing/knowledge.rs) overwrites
`knowledge.deleted_before` with what over a third of the stake says now. It is neither saved nor
passed on (`coverage`), so it falls to 0 once too few of the old disks are left.

The control restarts those nodes on their disks.
"""

import time

from upkeep import Network, conclude, fill, replace_disk, restart, until


def trial(has_trigger):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 100)
    with Network(4, *flags) as net:
        net.start_all()
        fill(net, range(1, 151))
        restart(net, net.validators, retained=1000)
        net.reach(150)
        net.ready(*net.validators)

        def lists():
            return [net.listed(node, 10) for node in net.validators]

        until(lambda: lists() == ["expired"] * 4, 20, "the slot has not expired")
        for node in (1, 2, 3):
            if has_trigger:
                replace_disk(net, node, 150)
            else:
                restart(net, [node])
                net.reach(150)
                net.ready(node)
        time.sleep(5)
        after = lists()
        print("all called slot 10 expired; their lists are now", after)
        return [] not in after


conclude(trial)
