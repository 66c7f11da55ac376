#!/usr/bin/env python3
"""A node was down for over a retention, and sets have changed. Its chain replays: it begins each
slot, makes that slot's block durable with `supply`, and learns each set just before its epoch. The
node has the set of its slot, and says 503 `catching_up` to the first supply until it has the set
that its peers use now. So that chain never catches up. The last release takes these supplies.

Promise (docs/embedding.md): `supply` returns once the block is synced, and there is always room for
a block of a live slot. CHANGELOG.md: only a node that "lacks the set of its slot" refuses it so.

Cause: `Keeper::supply` in crates/custody/src/keeper/supplies.rs spares a chain that lags only if it
has the block's header. Peers list none for an expired slot, so it goes by their slot's set.

With --control the node is down for less than a retention.
"""

import os
import time

from rigs import begin, cluster

NODE, OTHERS, EPOCH_SLOTS = 3, range(3), 20


def trial(has_trigger):
    last, blocks = 160 if has_trigger else 80, {}
    with cluster.Cluster(4, "--told-slots", "--schedule", "0", "--retained-slots", 100) as net:
        net.start_all()
        for slot in range(1, last + 1):
            if slot == 25:
                net.kill(NODE)
            begin(net, slot, net.nodes if slot < 25 else OTHERS, EPOCH_SLOTS)
            blocks[slot] = os.urandom(9999)
            net.publish(0, slot, blocks[slot])
        net.start(NODE)
        net.advance(24, [NODE])
        cluster.until(lambda: "too few" not in str(net.call(NODE, "/readyz")), 20, "it is alone")
        time.sleep(3)
        for slot in range(25, last + 1):
            begin(net, slot, [NODE], EPOCH_SLOTS)
            try:
                net.client(NODE, patience_s=30).supply(blocks[slot])
            except cluster.Refused as refusal:
                print(f"after 30 s, the supply of slot {slot} still gets {refusal.error}")
                return False
        net.ready(NODE)
        return True


cluster.conclude(trial)
