"""A block is certified under a retention of 1,000 told slots. All nodes then restart with 100.

In slot 205 every node has the block on disk, lists no chunk of it in `/custody`, and calls it
expired. The block is served again once the nodes restart with 1,000.

Promise: "a claim lasts for the retention under which it was saved, whatever the settings of a later
start" (docs/storage.md), and no "shorter retention ends a confirmed term early" (CHANGELOG.md).
Cause: `Lease::owed_slot` (custody/src/ledger/entry.rs) adds `extra_slots` only for pins, and
`Ledger::is_hidden` ignores them.

In the control the nodes restart with the same retention.
"""

import os

from runbook import Network, conclude, gives, restart_all, walk

CHAIN = ("--told-slots", "--slot-ms", 100, "--retained-slots", 1000, "--schedule", 0)


def trial(has_trigger):
    with Network(4, *CHAIN) as net:
        net.start_all()
        walk(net, range(1, 6))
        block = os.urandom(50_000)
        root = net.publish(0, 5, block)
        walk(net, range(6, 20))
        if has_trigger:
            net.set("retained_slots", 100)
        restart_all(net)
        walk(net, range(20, 206))
        print("chunks in slot 205:", [net.custody(node, root) for node in net.validators])
        is_served = gives(net, 1, root, block)
        net.set("retained_slots", 1000)
        restart_all(net)
        walk(net, range(206, 230))
        print("with 1,000 slots again:")
        return gives(net, 1, root, block) and is_served


conclude(trial)
