"""Four validators on a chain that tells its slots, with three up at all times but one restart.

While validator 3 is down, validator 0 stops cleanly and replaces its disk. It then signs eighteen
slots. Later all restart cleanly, and validator 3 is back, but validator 2 is not. Validator 3 takes
all slots up to the present for the old disk's, so validator 0 refuses the one that the chain waits
for, until validator 2 returns. The chain should go on with three of four up.

With --control the disk is kept."""

import signal
import time

from leases import Network, block, conclude, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        for node in (3, 0):
            net.kill(node, signal.SIGTERM)
        if has_trigger:
            net.wipe(0)
        net.start(0)
        net.advance(6, range(3))
        net.ready([0])
        for slot in range(8, 26):
            net.advance(slot, range(3))
            net.publish(0, slot, block())
        for node in range(3):
            net.kill(node, signal.SIGTERM)
        net.start_all([0, 1, 3])
        net.advance(26, [0, 1, 3])
        return insist(net, 0, 26, 60)


conclude(trial)
