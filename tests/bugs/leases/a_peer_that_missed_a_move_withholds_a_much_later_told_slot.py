"""Four validators on a chain that tells its slots. While validator 3 is down, validator 0 stops
cleanly, and its key moves to a new host. It signs eighteen slots there. Then validator 2 stops and
validator 3 returns.

Validator 3 takes all slots up to the present for the old host's, so the key refuses the one that
the chain waits for, until validator 2 returns. The chain should go on with three of four up. The
fix of C103 applies only on the old socket.

With --control validator 3 goes down just after the move."""

import signal
import time

from hosts import Network, block, conclude, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        if has_trigger:
            net.kill(3, signal.SIGTERM)
        net.kill(0, signal.SIGTERM)
        new = net.add_spare(0)
        net.start(new)
        net.advance(6, [new, 1, 2])
        net.ready([new])
        time.sleep(3)
        if not has_trigger:
            net.kill(3, signal.SIGTERM)
        for slot in range(8, 26):
            net.advance(slot, [new, 1, 2])
            net.publish(new, slot, block())
        net.kill(2, signal.SIGTERM)
        net.start(3)
        net.advance(26, [new, 1, 3])
        # The lease of validator 2 runs out.
        time.sleep(25)
        return insist(net, new, 26, 50)


conclude(trial)
