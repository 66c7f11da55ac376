"""Validator 1 has half of the stake and a hot spare. It signs the certificate of validator 0's
block while the two others are down.

Validator 0 loses its disk. Validator 1 is restarted with its disk, and its spare takes over. Then
everybody is up. The spare has never seen a block of that time, and yet answers as a complete
witness. Validator 0 signs the certified slot again. The certificate's signer is online, has not
lied, and has lost no disk.

With --control there is no spare."""

import os
import signal
import time

from nodes import Network, conclude, happens, until


def trial(has_trigger):
    with Network(4, "--told-slots", members={0: 1, 1: 3, 2: 1, 3: 1}, schedule=[0]) as net:
        net.start_all()
        net.advance(4)
        net.ready(net.nodes)
        net.publish(0, 4, os.urandom(100_000))
        spares = [net.add_spare(1)] if has_trigger else []
        for spare in spares:
            net.start(spare)
            until(lambda: net.stands_by(spare), 20, "the spare does not stand by")
        net.kill(2), net.kill(3)
        net.advance(5, [0, 1, *spares])
        first = net.publish(0, 5, os.urandom(100_000))["root"]
        net.kill(0)
        net.wipe(0)
        net.kill(1, signal.SIGTERM)
        net.start_all([2, 3])
        net.advance(5, [2, 3])
        time.sleep(15)
        for node in (1, 0):
            net.start(node)
            net.advance(5, [node])
            happens(lambda: net.stands_by(node) or net.is_ready(node), 20)
        print(
            "validator 1's first process has the header:",
            net.call(1, f"/v1/blocks/{first}/header")[0] == 200,
        )
        second, said = net.offer(0, 5, os.urandom(100_000))
        print(f"slot 5 is certified for {first}; other bytes: {said} {second}")
        return second is None


conclude(trial)
