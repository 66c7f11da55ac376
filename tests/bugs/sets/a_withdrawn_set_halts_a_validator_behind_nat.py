"""Nodes 3, 4 and 5 are behind NAT. Nodes 2, 3 and 4 are given a set for slot 20 by mistake. Once it
has begun, it is withdrawn as docs/operating.md says: each is stopped, its files for that set are
deleted, and it is started again.

Node 5 has heard of the set from nodes 3 and 4 through a relay. A peer's word is replaced only on a
new link, and two validators behind NAT never have one. So node 5 stays unready and signs
nothing, though no node has that set.

With --control nobody is behind NAT."""

import glob
import os
import signal
import time

from rig import Network, conclude


def trial(has_trigger):
    stakes = {0: 3, 1: 3, 2: 3, 3: 4, 4: 4, 5: 3}
    hidden = (3, 4, 5) if has_trigger else ()
    with Network(6, "--told-slots", members=stakes, schedule=[5], hidden=hidden) as net:

        def run(slots):
            for slot in slots:
                net.advance(slot)
                time.sleep(1)

        net.start_all()
        net.advance(1)
        net.ready(net.nodes)
        net.give(net.epoch(20, stakes, schedule=[1]), (2, 3, 4))
        run(range(17, 25))
        for node in (2, 3, 4):
            net.kill(node, signal.SIGTERM)
            files = glob.glob(f"{net.disk(node)}/**/*20.*epoch", recursive=True)
            files += glob.glob(f"{net.disk(node)}/**/*20.given", recursive=True)
            assert files
            for file in files:
                os.remove(file)
            net.start(node)
            net.advance(24, [node])
        run(range(25, 45))
        print("ready:", [net.is_ready(node) for node in net.nodes], net.call(5, "/readyz"))
        root, said = net.offer(5, 44, os.urandom(1000))
        print("publish at node 5:", said)
        return root is not None and net.is_ready(5)


conclude(trial)
