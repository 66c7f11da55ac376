"""Four validators on a chain that tells its slots all stop cleanly, validator 0 last. Its key moves
to a new host with an empty directory, and all four start again. There is no fault.

The key is given back only on the links that are up at the stop. So each peer takes the present slot
for the old process's, and the new one refuses the slot that the chain waits for, for good, though
it is ready and everybody answers. After a clean stop any successor is promised to refuse only what
was signed.

With --untold the others keep running. Validator 0 restarts, and is stopped again before its chain
has told it a slot, which gives nothing back either. With --control validator 0 stops first."""

import signal
import sys
import time

from hosts import Network, block, conclude, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        stopped = [1, 2, 3, 0] if has_trigger else [0, 1, 2, 3]
        if has_trigger and "--untold" in sys.argv:
            stopped = [0]
            net.kill(0, signal.SIGTERM)
            net.start(0)
            time.sleep(3)
        for node in stopped:
            assert net.kill(node, signal.SIGTERM) == 0
        moved = net.add_spare(0)
        net.start_all([node for node in stopped if node != 0] + [moved])
        net.advance(6, [1, 2, 3, moved])
        return insist(net, moved, 6, 70)


conclude(trial)
