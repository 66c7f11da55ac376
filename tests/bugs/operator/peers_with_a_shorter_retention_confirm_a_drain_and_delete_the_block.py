"""`retained_slots` is raised from 100 to 1,000, one restart after another. Half of the nodes have
it, and all are ready. One of those is supplied with a block, and drained. The two that have yet to
restart sign for its whole term, and delete the block after their own.

In the control all four have restarted before the drain."""

import os

from operators import Network, conclude


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--slot-ms", 300, "--retained-slots", 100) as net:

        def restart(nodes):
            for node in nodes:
                net.stop(node)
                net.start(node)
            net.ready(net.nodes)

        net.start_all()
        text = open(net.roster).read()
        open(net.roster, "w").write(text.replace("retained_slots = 100", "retained_slots = 1000"))
        restart([2, 3] if has_trigger else net.nodes)
        block = os.urandom(100_000)
        root, supplied = net.supply(3, block), net.slot()
        code, said = net.swell(3, "drain", "--timeout", 20)
        print(f"swell drain exits with {code}: {said}")
        if code:
            assert has_trigger
            return True
        net.stop(3)
        net.wipe(3)
        net.await_slot(supplied + 130)
        net.start(3)
        restart([0, 1])
        got = net.get(2, root, 13_000)
        print(
            f"{net.slot() - supplied} of 1,000 slots after the supply, a get gives",
            "the block" if got == block else got,
        )
        return got == block


conclude(trial)
