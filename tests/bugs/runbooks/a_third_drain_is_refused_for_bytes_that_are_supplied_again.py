"""A chain supplies the same bytes now and then, as it may an empty block. One node is drained three
times, two thirds of a retention apart, and its disk is replaced after each.

The third drain times out, though every peer is up and has the block. It ends only when their copies
have expired. Nothing is lost.

Promise: `swell drain` succeeds once peers have confirmed every block (docs/operating.md).
Cause: `Keeper::adopt_offered` (custody/src/keeper/takeover.rs) calls an offer overdue a retention
after that key's first one, even in a new drain and for a new supply.

In the control other bytes are supplied each time.
"""

import os

from runbook import Network, conclude, drains, replace_disk, walk


def trial(has_trigger):
    with Network(3, "--told-slots", "--slot-ms", 100, "--retained-slots", 200) as net:
        net.start_all()
        block = os.urandom(1000)
        for first in (1, 136, 271):
            net.supply(0, block if has_trigger else os.urandom(1000))
            walk(net, range(first, first + 5))
            if not drains(net, 0, 20):
                return False
            replace_disk(net, 0)
            walk(net, range(first + 5, first + 135))
            net.ready(0)
        return True


conclude(trial)
