"""A validator is removed from the roster, and kept up. Its operator drains it 130 slots later, when
the retention of 100 is over and it owes nothing. The drain waits for no root, and never ends. The
control drains it 10 slots after it has left."""

import os

from operators import Network, conclude


def trial(has_trigger):
    with Network(5, "--schedule", 0, "--slot-ms", 200, "--retained-slots", 100) as net:
        net.start_all()
        leaves = net.slot() + 25
        net.change_roster("--remove", net.keys[4], "--at-slot", leaves)
        net.await_slot(leaves - 5)
        root = net.publish(0, leaves - 5, os.urandom(5000))
        net.await_slot(leaves + (130 if has_trigger else 10))
        code, said = net.swell(4, "drain", "--timeout", 70)
        print(f"{net.slot() - leaves} slots after it left, swell drain exits with {code}: {said}")
        print(
            net.call(4, "/v1/drain")[1],
            "and it lists",
            net.custody(4, root),
            "chunks of its only block",
        )
        return code == 0


conclude(trial)
