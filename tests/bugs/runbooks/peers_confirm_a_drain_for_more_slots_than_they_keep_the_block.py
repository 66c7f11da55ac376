"""On a chain that tells its slots, a block is supplied for 1,000 slots. All nodes then restart with
a retention of 100, and the block's only holder is drained.

`swell drain` says that the disk may be wiped. The peers delete the block 100 slots later, and a get
calls it expired in slot 245.

Promise: each confirmer of a drain "keeps it at least as long", and "a later start with a shorter
retention does not shorten" a supply (docs/guarantees.md, promise 5).
Cause: `Lease::owed_slot` offers the longer term as a slot 900 ahead. For such a slot,
`Keeper::adopt_offered` (custody/src/keeper/takeover.rs) claims the block from the present slot,
`covers` accepts that claim, and `confirm` signs for the offered slot all the same.

In the control the nodes restart with the same retention.
"""

import os

from runbook import Network, conclude, drains, gives, replace_disk, restart_all, walk


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 100, "--retained-slots", 1000) as net:
        net.start_all()
        walk(net, range(1, 5))
        block = os.urandom(50_000)
        root = net.supply(1, block)
        walk(net, range(5, 25))
        if has_trigger:
            net.set("retained_slots", 100)
        restart_all(net)
        walk(net, range(25, 45))
        net.ready(*net.validators)
        assert net.custody(1, root) > 0, "the restart has lost the block"
        if not drains(net, 1, 20):
            return has_trigger
        replace_disk(net, 1)
        walk(net, range(45, 246))
        print("chunks in slot 245:", [net.custody(node, root) for node in net.validators])
        return gives(net, 0, root, block)


conclude(trial)
