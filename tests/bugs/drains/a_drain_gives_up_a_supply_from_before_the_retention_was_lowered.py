"""A block is supplied for 1,000 slots, and all nodes then restart with a retention of 100.

In slot 250 the node rightly still lists the block. Yet its drain succeeds at once and offers
nothing, so the wipe loses the only copy. With --early it drains in slot 35. Its peers then confirm
the block, and delete it after 100 slots.

Promise: P94, and "a later start with a shorter retention does not shorten" a supply.
Cause: `Debt::cover` (custody/src/drain.rs) ignores `Lease::extra_slots`, so `is_term_over` and
`on_confirm` go by the present retention.

In the control the nodes restart with the same retention.
"""

import os
import sys

from rig import Network, conclude, drains, walk

DRAIN_SLOT = 35 if "--early" in sys.argv else 250


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 100, "--retained-slots", 1000) as net:
        net.start_all()
        walk(net, range(1, 5))
        block = os.urandom(50_000)
        root = net.supply(1, block)
        walk(net, range(5, 25))
        if has_trigger:
            net.set("retained_slots", 100)
        for node in net.validators:
            net.stop(node)
        for node in net.validators:
            net.start(node)
        walk(net, range(25, DRAIN_SLOT))
        net.ready(*net.validators)
        assert net.custody(1, root) > 0, "the restart has lost the block"
        if not drains(net, 1, 20):
            return has_trigger
        net.stop(1)
        net.wipe(1)
        net.start(1)
        walk(net, range(DRAIN_SLOT, 300))
        got = net.get(0, root, 13_000)
        print("in slot 300 a get gives", "the block" if got == block else got)
        return got == block


conclude(trial)
