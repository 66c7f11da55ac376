"""Four validators on a chain that tells its slots, and waits for each block. Validator 0 has met a
spare, which never took over and has been stopped.

In validator 0's slot, two peers are restarted cleanly, one at a time. Everybody is then up and
ready, and validator 0 refuses the slot for good: a vote on a new link begins after the current
slot.

With --control there never was a spare."""

import os
import signal

from pairs import Network, conclude, insist, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(1)
        net.ready(net.nodes)
        net.publish(0, 1, os.urandom(20_000))
        if has_trigger:
            net.kill(start_spare(net, 0, 1), signal.SIGTERM)
        for slot in range(2, 10):
            net.advance(slot)
            net.publish(0, slot, os.urandom(20_000))
        net.advance(10)
        for node in (1, 2):
            net.kill(node, signal.SIGTERM)
            net.start(node)
            net.advance(10, [node])
            net.ready(net.nodes)
        return insist(net, 0, 10, 45)


conclude(trial)
