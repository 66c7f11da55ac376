"""After `retained_slots` is raised, certified blocks that had expired are said never to have been.

A block is certified, expires after 100 slots, and is deleted. The retention is then raised, and
all nodes restart. A ready node now calls the root missing. Unless the header comes back from a
witness's record, it also gives an empty list for the slot, and tells a reader that the block was
abandoned. Before the change it said "expired" to all three.

Promise: P16, "A get of a deleted root says expired, and not missing"; P21 and U16.
Cause: the first slot for which a node has all headers is worked out from the present setting
(`Membership::oldest_slot`, `Calendar::oldest_for_clients`). The disk does not record up to which
slot it has deleted. In `Evidence::is_old` (custody/src/answer.rs), a slot within the new
retention outweighs the tombstone.

The control restarts all nodes with the same retention.
"""

import os
import time

from network import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100) as net:
        net.start_all()
        slot, roots = net.slot() + 12, []
        for each in range(slot - 10, slot + 20):
            net.reach(each)
            roots.append(net.publish(0, each, os.urandom(100_000)))
        root = roots[10]
        net.reach(slot + 200)

        def answers():
            get = net.ask(1, f"/v1/blocks/{root}?slot={slot}")
            return {"list": net.listed(1, slot), "reader": net.read(1, slot), "get": get}

        until(lambda: list(answers().values()) == ["expired"] * 3, 20, "it has not expired")
        net.set("retained_slots", 2000 if has_trigger else 100)
        for node in net.validators:
            net.stop(node)
            net.start(node)
        net.ready(*net.validators)
        time.sleep(3)
        after = answers()
        print("all three said expired; after the restart:", after)
        return not any(answer in ([], "abandoned", "missing") for answer in after.values())


conclude(trial)
