"""Validator 1 has half of the stake and a hot spare. It signs the certificate of validator 0's
block while the two others are down. Validator 0 loses its disk.

Both of validator 1's processes are stopped cleanly, and the spare is the first to start again. Its
disk does not say that it has stood by, so it answers as a complete witness, even after it has met
its twin again. With everybody up, validator 0 signs the certified slot again.

With --control the spare is not restarted."""

import os
import signal
import time

from pairs import Network, conclude, happens, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", members={0: 1, 1: 3, 2: 1, 3: 1}, schedule=[0]) as net:
        net.start_all()
        net.advance(4)
        net.ready(net.nodes)
        net.publish(0, 4, os.urandom(100_000))
        spare = start_spare(net, 1, 4)
        net.kill(2), net.kill(3)
        net.advance(5, [0, 1, spare])
        first = net.publish(0, 5, os.urandom(100_000))["root"]
        net.kill(0)
        net.wipe(0)
        restarted = [spare] * has_trigger
        for node in (*restarted, 1):
            net.kill(node, signal.SIGTERM)
        net.start_all([2, 3, *restarted])
        net.advance(5, [2, 3, spare])
        time.sleep(15)
        for node in (1, 0):
            net.start(node)
            net.advance(5, [node])
            happens(lambda: net.stands_by(node) or net.is_ready(node), 20)
        print("validator 1's first process stands by:", net.stands_by(1))
        second, said = net.offer(0, 5, os.urandom(100_000))
        print(f"slot 5 is certified for {first}; other bytes: {said} {second}")
        return second is None


conclude(trial)
