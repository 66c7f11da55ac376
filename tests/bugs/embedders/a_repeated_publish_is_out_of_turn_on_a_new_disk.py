#!/usr/bin/env python3
"""A proposer's block has its certificate. Its node dies and starts on an empty disk, while the
Python client repeats the publish of the same bytes. Before it has heard any peer, the node answers
403 `out_of_turn`: "slot 3000 is not this validator's". The client takes that as final. A moment
later the answer is 409 `wrong_time`, though the node then knows that it is behind.

Promise (docs/embedding.md): publishing the same bytes again is harmless, and goes on waiting for
dispersal. A node with an empty disk catches up before it answers, and says `catching_up` till then.

Cause: `may_publish` in crates/protocol/src/swarm/questions.rs gives `OutOfTurn` before it looks
whether the signer has its evidence, and `WrongTime` for any slot beyond the one that it guesses.

With --control the node keeps its disk.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from rigs import cluster


def trial(has_trigger):
    with cluster.Cluster(4, "--rounds-per-height", 1000) as net, ThreadPoolExecutor() as pool:
        net.start_all()
        for slot in (1000, 2000, 3000):
            net.advance(slot, proposer=0)
            block = os.urandom(100_000)
            root = net.publish(0, slot, block)
        net.kill(0)
        if has_trigger:
            net.wipe(0)
        repeated = pool.submit(net.client(0, patience_s=40).publish, slot, block)
        net.start(0)
        wait([repeated], 1)
        net.advance(slot, [0], proposer=0)
        try:
            return repeated.result()["root"] == root
        except cluster.Refused as refusal:
            print("the repeated publish gave", refusal.status, refusal.error, refusal)
            assert net.client(0).publish(slot, block)["root"] == root
            return False


cluster.conclude(trial)
