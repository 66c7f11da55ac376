"""A block is supplied at two nodes for 1,000 slots. All nodes then restart with a retention of 100.

In slot 200 one of the two starts on an empty disk. It becomes ready without the block, and its
status names no unobtainable root, though the other node serves the block. The manual now allows the
second disk to go, and the block is lost. With --clock the slots follow the clock.

Promise: an emptied node "fetches ... its own supplies", and is not ready until it has those that it
can get. "A later start with a shorter retention does not shorten" a supply (docs/guarantees.md).
Cause: a pin's record has `Lease::term` (custody/src/ledger/entry.rs), which leaves out
`extra_slots`. The keepers judge it by the present retention (`Kept::is_in_force`), and drop it.

In the control the nodes restart with the same retention.
"""

import os
import sys

from runbook import Network, conclude, gives, replace_disk, restart_all, walk

SLOTS = [] if "--clock" in sys.argv else ["--told-slots"]


def trial(has_trigger):
    with Network(4, *SLOTS, "--slot-ms", 100, "--retained-slots", 1000) as net:
        net.start_all()
        walk(net, range(1, 5))
        block = os.urandom(50_000)
        root = net.supply(1, block)
        net.supply(2, block)
        walk(net, range(5, 25))
        if has_trigger:
            net.set("retained_slots", 100)
        restart_all(net)
        walk(net, range(25, 200))
        assert net.custody(1, root) > 0 and net.custody(2, root) > 0, "the block has gone already"
        for node, slot in ((1, 200), (2, 250)):
            replace_disk(net, node)
            walk(net, range(slot, slot + 50))
            net.ready(node)
            named = net.status(node)["unobtainable_roots"]
            print(f"node {node} is ready with {net.custody(node, root)} chunks, and names {named}")
        return gives(net, 0, root, block)


conclude(trial)
