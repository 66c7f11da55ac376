"""Sixteen validators. A block is certified. Each disk is then replaced in turn, and each node is
ready again before the next.

All sixteen are up and have all their custody, and the block can be had. Yet nobody can gather its
certificate, not even its proposer.

With --control the nodes are restarted in turn with their disks."""

import os
import signal
import time

from nodes import Network, conclude, word


def trial(has_trigger):
    with Network(16, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        block = os.urandom(1_000_000)
        root = net.publish(0, net.slot(), block)["root"]
        time.sleep(5)
        for node in net.nodes:
            net.kill(node, signal.SIGTERM)
            if has_trigger:
                net.wipe(node)
            net.start(node)
            net.ready([node])
        net.ready(net.nodes)
        time.sleep(5)
        print(
            "all are ready, and list so many chunks:",
            [len(net.call(node, f"/v1/blocks/{root}/custody")[1]["chunks"]) for node in net.nodes],
        )
        answers = []
        for node in (0, 1):
            answers.append(word(*net.call(node, f"/v1/blocks/{root}/certificate?timeout_ms=20000")))
            print(f"a `one_third` certificate at node {node}, with 20 s to wait:", answers[-1])
        assert net.get(15, root, 12_000) == block
        return answers == ["200", "200"]


conclude(trial)
