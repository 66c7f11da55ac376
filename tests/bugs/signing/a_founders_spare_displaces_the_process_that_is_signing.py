"""A chain began with validator 0 alone, and now has four. Both sets are in the roster file. There
is no fault at all.

A hot spare of validator 0 is started while the active process is ready and has peers. Half of the
time, the active one yields to it. The spare is started up to twelve times.

With --control the first set has two validators."""

import os
import signal
import time

from nodes import Network, conclude, happens


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, members={0: 1} if has_trigger else {0: 1, 1: 1}) as net:
        net.add_to_roster(net.epoch(2, dict.fromkeys(net.nodes, 1), schedule=[0]))
        net.start_all()
        net.wait_for_slot(9)
        net.ready(net.nodes)
        spare = net.add_spare(0)
        for attempt in range(1, 13):
            net.ready([0])
            net.publish(0, net.slot(), os.urandom(100_000))
            net.start(spare)
            if happens(lambda: net.stands_by(0), 2):
                time.sleep(5)
                print(
                    f"start {attempt}: the active process has yielded. A publish there gives",
                    net.offer(0, net.slot(), b"block")[1],
                )
                return False
            print(f"start {attempt}: the spare stands by:", net.stands_by(spare))
            net.kill(spare, signal.SIGTERM)
            # The lower of two random numbers wins, so both are drawn again.
            net.kill(0, signal.SIGTERM)
            net.start(0)
            time.sleep(7)
        return True


conclude(trial)
