#!/usr/bin/env python3
"""A proposer's block has its certificate. Its node dies, the chain goes on by one height, and the
node starts on an empty disk and is told that height. The client repeats the publish of the same
bytes. Before it has heard any peer, the node answers 403 `out_of_turn`: "slot 3000 is not this
validator's". The client takes that as final. A moment later the same call gives the certificate.

A node that keeps its disk does the same, if it was killed before it had saved its header.

Promise (docs/embedding.md): publishing the same bytes again is harmless, and goes on waiting for
dispersal. A node with an empty disk catches up before it answers. This is W159 for a past slot.

Cause: `may_publish` in crates/protocol/src/swarm/questions.rs says `CatchingUp` in place of
`OutOfTurn` only for a slot after its own. For a retained one, `!is_turn` comes before the test
"peers may yet show that this is a block of its own".

With --control the node keeps its disk, which has the header.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from shared import cluster


def trial(has_trigger):
    with cluster.Cluster(4, "--rounds-per-height", 1000) as net, ThreadPoolExecutor() as pool:
        net.start_all()
        for slot in (1000, 2000, 3000):
            net.advance(slot, proposer=0)
            block = os.urandom(100_000)
            root = net.publish(0, slot, block)
        cluster.until(lambda: net.client(0).custody(root)["chunks"], 20, "nothing is saved")
        net.kill(0)
        if has_trigger:
            net.wipe(0)
        net.advance(4000, proposer=1)
        # The peers are a moment away, as on any real network.
        with cluster.cut_off(0):
            net.start(0)
            net.advance(4000, [0], proposer=1)
            repeated = pool.submit(net.client(0, patience_s=40).publish, slot, block)
            wait([repeated], 0.1)
        try:
            return repeated.result()["root"] == root
        except cluster.Refused as refusal:
            print("the repeated publish gave", refusal.status, refusal.error, refusal)
            net.ready(0)
            assert net.client(0).publish(slot, block)["root"] == root
            return False


cluster.conclude(trial)
