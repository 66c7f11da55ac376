"""Four validators on a chain that tells its slots, and waits for each block. Validator 0 has met a
spare, which has stopped. It is cut off until its links end, and its slot begins meanwhile. When the
cut heals it never signs that slot, though no voter has given that to anybody.

With --control there never was a spare."""

import signal
import time

from hosts import Network, block, conclude, cut, heal, insist, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        if has_trigger:
            spare = start_spare(net, 0, 5)
            time.sleep(3)
            net.kill(spare, signal.SIGTERM)
        cut([0])
        time.sleep(45)
        net.advance(6)
        heal()
        return insist(net, 0, 6, 60)


conclude(trial)
