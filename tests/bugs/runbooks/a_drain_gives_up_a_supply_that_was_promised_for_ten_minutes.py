"""A fast chain with the default retention supplies a block, which is then promised for ten minutes.
All nodes restart with `retained_slots = 100`, which is the number that they had by default.

Ten seconds and 150 slots later the node still serves the block's chunks, but `/custody` lists none.
`swell drain` succeeds at once and hands nothing over, so the wipe loses the only copy.

Promise: "a later start with a shorter retention does not shorten" a supply, `/custody` lists all
that the node has confirmed, and a drained disk may be wiped (docs/guarantees.md, promise 5).
Cause: `Ledger::on_promised` (custody/src/ledger/promises.rs) raises `owed_until` only if the
present retention promises a time. So the pin is kept, but is not owed.

In the control the nodes restart with the default retention.
"""

import os
import time

from runbook import Network, conclude, drains, gives, replace_disk, restart_all


def hurry(net, slots):
    for slot in slots:
        net.reach(slot)
        time.sleep(0.06)


def trial(has_trigger):
    with Network(4, "--told-slots") as net:
        net.start_all()
        hurry(net, range(1, 5))
        block = os.urandom(50_000)
        root = net.supply(1, block)
        hurry(net, range(5, 35))
        if has_trigger:
            net.roster.write_text("retained_slots = 100\n" + net.roster.read_text())
        restart_all(net)
        hurry(net, range(35, 185))
        net.ready(*net.validators)
        print("chunk 0 gives", net.call(1, f"/v1/blocks/{root}/chunks/0")[0])
        print("/custody lists", net.custody(1, root), "chunks")
        if not drains(net, 1, 20):
            return has_trigger
        replace_disk(net, 1)
        hurry(net, range(185, 215))
        return gives(net, 0, root, block)


conclude(trial)
