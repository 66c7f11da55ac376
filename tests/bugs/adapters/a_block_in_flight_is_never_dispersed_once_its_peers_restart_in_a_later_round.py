#!/usr/bin/env python3
"""A chain has rounds, and has named a round's proposer at every node. While its block is in flight,
the three other nodes are restarted, and the round times out. The chain names the current round's
proposer again, as it is told to. All four are up and ready, but the proposer's publish of the same
bytes gives 504 `not_dispersed` every time, even after each peer has fetched the block by its root.

Promise (docs/guarantees.md, 2): `wait=dispersed` returns within 5 s if the other live validators
hold over half of the stake. docs/embedding.md: after `not_dispersed`, "publish the same bytes
again"; "After a restart, set the current round's again. Missed rounds need none".

Cause: a node forgets named proposers at a restart (`Driver::set_proposer` saves nothing), and takes
no header of an unnamed round from its proposer alone. So it signs no receipt for that slot.

With --control the chain also names the earlier round again.
"""

import os
import signal

from shared import cluster


def trial(has_trigger):
    with cluster.Cluster(4, "--rounds-per-height", 1000) as net:
        slow = ("--max-up-mbps", 10)
        net.start_all(*slow)
        net.advance(1000, proposer=0)
        net.publish(0, 1000, b"the first block")
        net.advance(2000, proposer=0)
        proposer, block, peers = net.client(0), os.urandom(3_000_000), (1, 2, 3)
        root = proposer.publish(2000, block, dispersed=False)["root"]
        for peer in peers:
            net.process[peer].send_signal(signal.SIGKILL)
        for peer in peers:
            net.kill(peer)
            net.start(peer, *slow)
        net.advance(2001, proposer=1)
        if not has_trigger:
            net.advance(2000, proposer=0)
        net.ready(*net.nodes)
        for peer in peers:
            assert net.client(peer).fetch(root, 30_000, slot=2000) == block

        def is_dispersed():
            try:
                return proposer.publish(2000, block)["root"] == root
            except cluster.Refused as refusal:
                print(refusal.status, refusal.error, refusal)
                assert refusal.error == "not_dispersed"
                return False

        if is_dispersed() or is_dispersed():
            return True
        net.advance(2000, proposer=0)
        assert is_dispersed(), "naming the round again does not help"
        return False


cluster.conclude(trial)
