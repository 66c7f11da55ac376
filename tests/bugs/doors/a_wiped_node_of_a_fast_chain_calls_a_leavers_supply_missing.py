"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes. A
validator of slots 10 to 29 is supplied with a block, and keeps running. At slot 150 another's disk
is replaced, and that node is given the set of the last 100 slots. It is ready, reports no fault,
and calls the block missing. Its peers get it.

Promise: a client that keeps asking gets a block that reachable honest nodes hold (P10), and a node
that lacks a retained set says "ask again" in place of *missing* (U12).

Cause: the node does not admit the leaver, and knows from its peers that it lacks a set. But
`Driver::check_retained_sets` (node/src/driver/sets/calls.rs) does not count `lacked_past`.

With --control it is given both sets again.
"""

import os

from steps import Network, certify, conclude, give, new_set, walk


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        leaver, stakes = net.join(), dict.fromkeys(net.validators, 1)
        sets = [new_set(net, 10, {**stakes, leaver: 1}, schedule=[0]), new_set(net, 30, stakes)]
        give(net, net.validators, *sets)
        net.start(leaver)
        give(net, [leaver], *sets)
        walk(net, range(1, 21), pause=0.3)
        net.ready(leaver)
        certify(net, 0, 20)
        block = os.urandom(50_000)
        root = net.supply(leaver, block)
        walk(net, range(21, 151))
        net.stop(3)
        net.wipe(3)
        net.start(3)
        give(net, [3], *(sets[1:] if has_trigger else sets))
        net.reach(150)
        net.ready(3)
        got = net.get(3, root, 20_000)
        print("the wiped node gives", "the block" if got == block else got)
        assert net.get(0, root, 13_000) == block
        return got != "missing"


conclude(trial)
