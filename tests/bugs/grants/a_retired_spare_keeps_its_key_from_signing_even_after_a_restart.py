"""Seven validators, of which three have addresses. Validator 0 has had a spare, which never took
over and has stopped cleanly. One of the other two with an address goes down.

The manual says that validator 0 now signs nothing "until it restarts". But no restart helps, since
its disk remembers the twin until it has had a majority of its voters. Six of the seven are up.

With --control it has had no spare."""

import signal
import time

from leases import Network, conclude, signs_soon, start_spare


def trial(has_trigger):
    with Network(7, "--slot-ms", 1000, schedule=[0], hidden=range(3, 7)) as net:
        net.start_all()
        net.ready(net.nodes)
        if has_trigger:
            spare = start_spare(net, 0)
            time.sleep(3)
            net.kill(spare, signal.SIGTERM)
        time.sleep(8)
        assert signs_soon(net, 0, 10)
        net.kill(1)
        for _ in range(2):
            net.kill(0, signal.SIGTERM)
            net.start(0)
            if signs_soon(net, 0, 35):
                return True
        return False


conclude(trial)
