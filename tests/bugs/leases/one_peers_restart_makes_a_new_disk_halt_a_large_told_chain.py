"""A set has 130 validators, and four that run have nearly all the stake. The chain tells its slots.
One peer restarts. Some slots later validator 0 stops cleanly, and replaces its disk.

It gives the key back only where it has asked on the present link, which it has not at that peer.
So the peer takes the present slot for the old disk's, and in a large set one witness's word is
enough. Validator 0 refuses the slot that the chain waits for, for good. After a clean stop any
successor is promised to refuse only what was signed.

With --control no peer restarts."""

import signal
import time

from hosts import Network, conclude, insist


def trial(has_trigger):
    running = range(4)
    stakes = dict.fromkeys(range(130), 1) | dict.fromkeys(running, 10_000)
    with Network(130, "--told-slots", schedule=[0], members=stakes) as net:
        net.start_all(reversed(running))
        net.advance(5, running)
        assert insist(net, 0, 5, 60)
        time.sleep(5)
        if has_trigger:
            assert net.kill(1, signal.SIGTERM) == 0
            net.start(1)
        net.advance(10, running)
        time.sleep(15)
        assert insist(net, 0, 10, 10)
        time.sleep(2)
        assert net.kill(0, signal.SIGTERM) == 0
        net.wipe(0)
        net.advance(11, running[1:])
        net.start(0)
        net.advance(11, [0])
        return insist(net, 0, 11, 60)


conclude(trial)
