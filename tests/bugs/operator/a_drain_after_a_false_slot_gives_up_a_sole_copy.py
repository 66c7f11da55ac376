"""A block is supplied at one node in slot 5. That node alone is told slot 5000 by mistake, which
the documents say that a restart undoes. Its operator replaces the disk by the book instead. `swell
drain` succeeds at once, and the block is lost, three seconds old.

The control leaves out the false slot."""

import os
import time

from operators import Network, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0, "--retained-slots", 100) as net:
        net.start_all()
        for slot in range(1, 6):
            net.advance(slot)
            net.publish(0, slot, os.urandom(3000))
        block = os.urandom(100_000)
        root = net.supply(3, block)
        time.sleep(2)
        if has_trigger:
            net.advance(5000, [3])
        time.sleep(1)
        code, said = net.swell(3, "drain", "--timeout", 30)
        print(f"swell drain exits with {code}: {said}")
        if code:
            assert has_trigger
            return True
        print(
            "before the wipe, it answers a request for a chunk with",
            net.call(3, f"/v1/blocks/{root}/chunks/0")[0],
        )
        net.stop(3)
        net.wipe(3)
        net.start(3)
        net.advance(6)
        assert net.swell(3, "status", "--wait-ready", 60)[0] == 0
        got = net.get(0, root, 13_000)
        print(
            "in slot 6, a get gives",
            "the block" if got == block else got,
            "and the nodes list",
            [net.custody(node, root) for node in net.nodes],
            "chunks",
        )
        return got == block


conclude(trial)
