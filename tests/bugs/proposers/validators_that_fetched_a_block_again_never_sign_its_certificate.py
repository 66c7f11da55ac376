"""The chain names its proposers. Three of four validators replace their disks, one at a time, as
the manual says: drain, wipe, start, and wait until ready.

All four are then up and ready, and have the block in custody. But nobody can gather its
certificate, not even for a third of the stake. With `--control` the three only restart."""

import os
import signal
import time

from dag import Network, conclude, word


def trial(has_trigger):
    with Network(
        4, "--proposers-per-slot", "all", "--told-slots", "--told-proposers", "--slot-ms", 1000
    ) as network:
        network.start_all()
        slots = iter(range(1, 100))

        def next_slot():
            slot = next(slots)
            network.each(lambda node: network.tell(node, slot, [0]))
            return network.publish(0, slot, os.urandom(2000))

        root = [next_slot() for _ in range(5)][0]
        assert network.certificate(0, root, threshold="two_thirds")[0] == 200
        for node in (1, 2, 3):
            if has_trigger:
                network.drain(node)
            network.kill(node, signal.SIGTERM)
            if has_trigger:
                network.wipe(node)
            network.start(node)
            next_slot()
            network.ready([node])
        time.sleep(12)
        print("chunks in custody:", [network.custody(node, root) for node in network.nodes])
        answers = network.each(
            lambda node: network.certificate(node, root, threshold="one_third", timeout_ms=20000)
        )
        print("the certificate at each node:", list(map(word, answers)))
        return answers[0][0] == 200


conclude(trial)
