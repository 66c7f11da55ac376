"""Ten validators with equal stakes, of which four have addresses. One of those four is down. A
validator behind NAT crashes, and its hot spare should take over.

The spare has three of its four voters. But the old process would count all validators behind NAT
as its own, and so could have two thirds with the absent one. The spare never signs while that one
is away, though 90% of the stake is up.

With --cold the new process starts only after the crash. With --stop the old one stops cleanly.
With --control the validator that is down is one behind NAT."""

import signal
import sys
import time

from hosts import Network, conclude, signs_soon, start_spare


def trial(has_trigger):
    with Network(10, "--slot-ms", 1000, schedule=[4], hidden=range(4, 10)) as net:
        net.start_all()
        net.ready(net.nodes)
        is_cold = "--cold" in sys.argv
        spare = net.add_spare(4) if is_cold else start_spare(net, 4)
        net.kill(0 if has_trigger else 9)
        time.sleep(3)
        assert signs_soon(net, 4, 10)
        net.kill(4, signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
        if is_cold:
            net.start(spare)
        return signs_soon(net, spare, 75)


conclude(trial)
