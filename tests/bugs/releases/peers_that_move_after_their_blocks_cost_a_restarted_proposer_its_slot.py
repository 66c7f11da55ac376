"""Four validators take turns on a chain that tells its slots. Validators 0 and 1 each stop cleanly
just after their own blocks, and move to new hosts with their directories. All are ready again.
Validator 2 then restarts cleanly on its own disk, and its slot begins.

The release of a node that has signed the current slot covers that slot. So its successor takes it
that a twin has been the witness (`Grants::follow_twin`), and reports a gap for the coming slots,
though it has every record. Validator 2 has no quorum of witnesses, and refuses its slot for good.
After a clean stop any successor is promised to refuse only what was signed.

With --down only validator 1 moves, and validator 3 is down. With --control each moves once the next
slot has begun."""

import signal
import sys
import time

from moves import Network, change_host, conclude, copy_disk, insist


def trial(has_trigger):
    running, movers = (range(3), [1]) if "--down" in sys.argv else (range(4), [0, 1])
    with Network(4, "--told-slots", schedule=[0, 1, 2, 3]) as net:
        net.start_all(running)
        for node in movers:
            slot = 4 + node
            net.advance(slot, running)
            assert insist(net, node, slot, 20)
            if not has_trigger:
                slot += 1
                net.advance(slot, running)
            time.sleep(1)
            assert net.kill(node, signal.SIGTERM) == 0
            change_host(net, node)
            copy_disk(net, node)
            net.start(node)
            net.advance(slot, [node])
            net.ready(running)
            time.sleep(1)
        assert net.kill(2, signal.SIGTERM) == 0
        net.start(2)
        net.advance(6, running)
        return insist(net, 2, 6, 50)


conclude(trial)
