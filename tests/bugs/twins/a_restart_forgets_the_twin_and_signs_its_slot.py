"""Four validators on a chain that tells its slots. Validator 0 is cut off as it signs, and its
spare takes over. The spare refuses that slot, as it must. It is then restarted cleanly, which makes
it forget its twin, and signs the slot.

With --control it is not restarted."""

import os
import signal
import time

from pairs import Network, conclude, cut, insist, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, os.urandom(20_000))
        spare = start_spare(net, 0, 5)
        net.advance(6, net.process)
        time.sleep(0.5)
        cut([0])
        assert insist(net, 0, 6, 0)
        net.ready([spare])
        if has_trigger:
            net.kill(spare, signal.SIGTERM)
            net.start(spare)
            net.advance(6, [spare])
        return not insist(net, spare, 6, 12)


conclude(trial)
