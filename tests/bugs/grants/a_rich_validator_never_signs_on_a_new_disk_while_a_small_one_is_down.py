"""Five validators have 60, 10, 10, 10 and 10% of the stake. A small one is down. The rich one
replaces its disk: it stops cleanly, which gives its key back, and starts on an empty directory.

It is never ready and signs nothing, though 90% of the stake is up. Its grants are contested even
after the release, and the absent validator could make up two thirds with the last process. Promise
6 has a start sign once two thirds of the stake have answered.

With --control it keeps its disk."""

import signal

from leases import Network, conclude, signs_soon


def trial(has_trigger):
    stakes = dict(enumerate([60, 10, 10, 10, 10]))
    with Network(5, "--slot-ms", 1000, schedule=[0], members=stakes) as net:
        net.start_all()
        net.ready(net.nodes)
        assert signs_soon(net, 0, 10)
        net.kill(4)
        assert net.kill(0, signal.SIGTERM) == 0
        if has_trigger:
            net.wipe(0)
        net.start(0)
        return signs_soon(net, 0, 70)


conclude(trial)
