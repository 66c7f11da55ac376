"""A new node's roster file has only the epoch in force, since the earlier one was pruned.
The earlier set's slots are still retained, and all peers name that set.

The node is ready, and its status shows no fault. A follower says that a certified block of that set
has no header and was abandoned. With --validator, a validator on a new disk calls a block missing
that a running leaver was supplied with, and that the other validators get.

Promise: "a node that lacks a retained set says 503 in place of missing ... Its status names the
first that it lacks" (CHANGELOG.md).
Cause: `is_lacked` (custody/src/view/unknown_sets.rs) ignores every set before the node's first.

In the control the node has the whole roster.
"""

import os
import sys

from runbook import Network, conclude, walk

CHAIN = ("--told-slots", "--slot-ms", 100, "--retained-slots", 2000)
LEAVER, EPOCH = 4, "\n[[epoch]]\n"


def trial(has_trigger):
    with Network(5, *CHAIN, "--schedule", LEAVER) as net:
        net.start_all("--other-followers", 1)
        walk(net, range(1, 11))
        root = net.publish(LEAVER, 10, os.urandom(50_000))
        supplied = net.supply(LEAVER, os.urandom(50_000))
        net.change_roster("--remove", net.keys[LEAVER], "--schedule", 0, "--at-slot", 50)
        walk(net, range(11, 70))
        settings, _, current = net.roster.read_text().split(EPOCH)
        if has_trigger:
            net.roster.write_text(settings + EPOCH + current)
        if "--validator" in sys.argv:
            node = 1
            net.stop(node)
            net.wipe(node)
        else:
            node = net.follower(0, 1)
        net.start(node)
        walk(net, range(70, 130))
        net.ready(node)
        print("the node is ready, and its fault is", net.status(node)["store"]["fault"])
        answers = [net.header(node, root), net.listed(node, 10), net.read(node, 10)]
        got = net.get(node, supplied, 13_000)
        answers.append(got if isinstance(got, str) else "the block")
        print("header, list, reader, and a get of the supply:", answers)
        return not any(it in ("missing", "abandoned", []) for it in answers)


conclude(trial)
