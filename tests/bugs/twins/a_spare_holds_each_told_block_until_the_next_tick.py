"""Four validators on a chain that tells slots of 50 ms. The proposer has a spare, and is told each
slot 5 ms before its peers.

A block should wait until most peers have been told its slot, and for a round trip. But voters that
answered too soon are asked again only at the next tick, so the chain makes about four blocks a
second.

With --control there is no spare."""

import os
import statistics
import time

from pairs import Network, conclude, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 50, schedule=[0]) as net:
        net.start_all()
        net.advance(1)
        net.ready(net.nodes)
        spares = [start_spare(net, 0, 1)] if has_trigger else []
        waits = []
        for slot in range(2, 42):
            net.advance(slot, [0, *spares])
            time.sleep(0.005)
            net.advance(slot, [1, 2, 3])
            began = time.monotonic()
            assert net.offer(0, slot, os.urandom(3000))[0]
            waits.append(time.monotonic() - began)
            time.sleep(0.04)
        wait = statistics.median(waits)
        print(f"once everybody has the slot, the median publish takes {1000 * wait:.0f} ms")
        return wait < 0.08


conclude(trial)
