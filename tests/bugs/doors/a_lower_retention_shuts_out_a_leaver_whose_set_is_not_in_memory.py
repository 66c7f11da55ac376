"""A validator is supplied under a retention of 1,000, and leaves in slot 20. The chain then has a
set in each of 420 slots, and all restart with a retention of 100. The leaver is up and lists the
block, and the validators call the block missing.

Promise: P10, U45, and "a later start with a shorter retention does not shorten" a supply.
Cause: a node holds only 256 sets beyond its present retention (`MAX_EXPIRED_SETS`).

In the control the nodes restart with the same retention.
"""

import os

from steps import Network, conclude, give, new_set, walk


def trial(has_trigger):
    with Network(5, "--told-slots", "--slot-ms", 50, "--retained-slots", 1000) as net:
        net.start_all()
        walk(net, range(1, 8))
        root = net.supply(4, os.urandom(50_000))
        net.change_roster("--remove", net.keys[4], "--at-slot", 20)
        walk(net, range(8, 30))
        for slot in range(30, 450):
            give(net, net.validators, new_set(net, slot + 5, dict.fromkeys(range(4), 1)))
            walk(net, [slot])
        net.set("retained_slots", 100 if has_trigger else 1000)
        for step in (net.stop, net.start):
            for node in net.validators:
                step(node)
        walk(net, range(450, 480))
        assert net.custody(4, root) > 0
        got = net.get(0, root, 13_000)
        print("a get at node 0 gives", got if isinstance(got, str) else "the block")
        return not isinstance(got, str)


conclude(trial)
