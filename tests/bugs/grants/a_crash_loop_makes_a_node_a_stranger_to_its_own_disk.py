"""Four validators on a chain that tells its slots, and one is down. Validator 0 is killed and
started twenty times while it has no network. It keeps its disk throughout.

A disk remembers only sixteen processes, so the peers take it for a new one. It is ready, but
refuses the slot that the chain waits for, until the fourth validator returns. The chain should go
on with three of four up.

With --control it is restarted ten times."""

import time

from leases import Network, block, conclude, cut, heal, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        net.kill(3)
        cut([0])
        for _ in range(20 if has_trigger else 10):
            net.kill(0)
            net.start(0)
            time.sleep(0.6)
        heal()
        net.advance(6, range(3))
        return insist(net, 0, 6, 50)


conclude(trial)
