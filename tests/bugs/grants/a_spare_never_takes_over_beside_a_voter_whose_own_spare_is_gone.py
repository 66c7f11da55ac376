"""Four validators, of which 0 and 1 have hot spares. Validator 1's spare is stopped cleanly, and
validator 3 is down. Blocks are still signed. Then validator 0's active process dies.

Its spare never takes over, though it reaches two of the three others, as the manual asks. Validator
1 votes only while most of its own voters answer, and a spare's answer does not count. So each waits
for the other. With three validators nobody need be down.

With --control validator 1's spare keeps running."""

import signal
import time

from leases import Network, conclude, signs_soon, start_spare


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares = [start_spare(net, node) for node in (0, 1)]
        time.sleep(8)
        if has_trigger:
            net.kill(spares[1], signal.SIGTERM)
        net.kill(3)
        time.sleep(5)
        assert signs_soon(net, 0, 10)
        net.kill(0)
        return signs_soon(net, spares[0], 70)


conclude(trial)
