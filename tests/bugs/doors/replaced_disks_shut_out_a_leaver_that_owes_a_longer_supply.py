"""A validator is supplied under a retention of 1,000, and leaves in slot 20. Its set has published
no block. All restart with a retention of 100, and the validators' disks are replaced in turn. The
leaver is up and lists the block, and the validators call the block missing.

Promise: P10, U45, and "a later start with a shorter retention does not shorten" a supply.
Cause: only the keepers' records show that it owes one, and it is not admitted to send them again.

In the control the nodes restart with the same retention.
"""

import os

from steps import Network, conclude, walk


def trial(has_trigger):
    with Network(5, "--told-slots", "--slot-ms", 50, "--retained-slots", 1000) as net:
        net.start_all()
        walk(net, range(1, 8))
        root = net.supply(4, os.urandom(50_000))
        net.change_roster("--remove", net.keys[4], "--at-slot", 20)
        walk(net, range(8, 30))
        walk(net, range(30, 200))
        net.set("retained_slots", 100 if has_trigger else 1000)
        for step in (net.stop, net.start):
            for node in net.validators:
                step(node)
        walk(net, range(200, 230))
        for node in range(4):
            for step in (net.stop, net.wipe, net.start):
                step(node)
            walk(net, range(230 + 60 * node, 290 + 60 * node))
            net.ready(node)
        assert net.custody(4, root) > 0
        got = net.get(0, root, 13_000)
        print("a get at node 0 gives", got if isinstance(got, str) else "the block")
        return not isinstance(got, str)


conclude(trial)
