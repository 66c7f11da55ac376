"""Two of four nodes are told a false slot, and are restarted in the right one a few seconds later.

Node 3, which is always told the right slot, begins a drain in between. Twenty slots later every
node agrees on the slot, and `swell drain` succeeds, though the node has handed over nothing.
The wipe loses a supply with three quarters of its term left.

Promise: P94, P88, U30.
Cause: `Drain::review` (custody/src/drain.rs) removes a debt for good once `is_term_over` by the
peers' slot. Nothing adds it again when that slot falls, and the root then counts as unconfirmed.

In the control no false slot is told.
"""

import os
import time

from steps import conclude, drains, gives, restart, told, walk


def trial(has_trigger):
    with told(4, 100, slot_ms=1000) as net:
        net.start_all()
        walk(net, range(1, 4))
        root = net.supply(3, os.urandom(50_000))
        walk(net, range(4, 7))
        net.reach(5000 if has_trigger else 6, [0, 1])
        time.sleep(4)
        drains(net, 3, 5)
        restart(net, [0, 1])
        walk(net, range(7, 27))
        net.ready(0, 1, 2)
        if not drains(net, 3, 20):
            return has_trigger
        restart(net, [3], wiped=[3])
        walk(net, range(27, 30))
        return gives(net, 2, root)


conclude(trial)
