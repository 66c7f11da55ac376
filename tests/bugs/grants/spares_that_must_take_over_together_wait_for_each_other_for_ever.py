"""Four validators, of which three have a hot spare. The three active processes die together, as
when their site fails, and their floating addresses move to the spares. So all four keys have a
running process, and those reach each other.

No spare ever takes over. Each needs the grant of another, and a spare grants none until it has
taken over itself. The manual says that a spare takes over by itself within a few seconds.

With --two, only two validators have spares, their active processes stop cleanly, and a third
validator is down. With --control the active processes end 15 s apart."""

import signal
import sys
import time

from leases import Network, conclude, move_address, signs_soon, start_spare


def trial(has_trigger):
    are_two = "--two" in sys.argv
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        actives = range(2 if are_two else 3)
        spares = [start_spare(net, node) for node in actives]
        time.sleep(8)
        if are_two:
            net.kill(2)
        assert signs_soon(net, 0, 10)
        for node in actives:
            net.send(node, signal.SIGTERM if are_two else signal.SIGKILL)
            move_address(node, spares[node], {2, 3, *spares} - {node, spares[node]})
            time.sleep(0 if has_trigger else 15)
        has_signed = signs_soon(net, spares[0], 70)
        print("the spares are ready:", [net.is_ready(spare) for spare in spares])
        return has_signed


conclude(trial)
