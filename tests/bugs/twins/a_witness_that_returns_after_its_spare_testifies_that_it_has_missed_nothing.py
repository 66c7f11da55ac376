"""Validator 1 has half of the stake. It is stopped, and its spare takes over and signs the
certificate of validator 0's block, while the two others are down. Validator 0 loses its disk.

The operator goes back to validator 1's first process, and the spare stands by again. The first
answers as a complete witness. With everybody up, validator 0 signs the certified slot again.

With --control the first process is started before the spare is stopped."""

import os
import signal
import time

from pairs import Network, conclude, happens, start_spare, until


def trial(has_trigger):
    with Network(4, "--told-slots", members={0: 1, 1: 3, 2: 1, 3: 1}, schedule=[0]) as net:

        def start(*nodes):
            net.start_all(nodes)
            net.advance(5, nodes)

        net.start_all()
        net.advance(4)
        net.ready(net.nodes)
        net.publish(0, 4, os.urandom(100_000))
        spare = start_spare(net, 1, 4)
        net.kill(1, signal.SIGTERM)
        net.ready([spare])
        net.kill(2), net.kill(3)
        net.advance(5, [0, spare])
        first = net.publish(0, 5, os.urandom(100_000))["root"]
        if not has_trigger:
            start(1)
            until(lambda: net.stands_by(1), 20, "the first process does not stand by")
        net.kill(0)
        net.wipe(0)
        net.kill(spare, signal.SIGTERM)
        start(2, 3, *[1] * has_trigger)
        time.sleep(15)
        for node in (spare, 0):
            start(node)
            happens(lambda: net.stands_by(node) or net.is_ready(node), 20)
        print("the spare stands by:", net.stands_by(spare))
        second, said = net.offer(0, 5, os.urandom(100_000))
        print(f"slot 5 is certified for {first}; other bytes: {said} {second}")
        return second is None


conclude(trial)
