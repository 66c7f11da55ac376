"""20 validators with uneven stake and default settings. The three richest, with 40% of the stake,
are down for three blocks.

They come back, and all 20 are ready. Yet no node can gather such a block's `two_thirds`
certificate, however long it asks. With --control the three are restarted after they have the
blocks."""

import os
import time

from nodes import Network, conclude, until

STAKES = [15, 13, 12] + [4] * 9 + [3] * 8
RICH = [0, 1, 2]


def trial(has_trigger):
    with Network(20, "--schedule", "5", stakes=STAKES) as net:

        def now():
            return int((time.time() - net.genesis) / 6)

        net.start_all()
        if has_trigger:
            for node in RICH:
                net.kill(node)
        slot = now() + 1
        until(lambda: now() >= slot, 20, "the clock stands")
        roots = [net.publish(5, it, os.urandom(200_000)) for it in (slot - 1, slot, slot + 1)]
        until(lambda: now() >= slot + 4, 40, "the clock stands")
        for node in RICH:
            net.kill(node)
            net.start(node)
            net.ready([node])
        net.ready(net.nodes)
        # At times repair happens to fetch a whole block, so the one of which the three have least
        # is taken.
        root = min(roots, key=lambda it: sum(net.custody(node, it) or 0 for node in RICH))
        print(
            "all 20 are ready; chunks in custody:", [net.custody(node, root) for node in net.nodes]
        )
        statuses = []
        for node in (5, 0, 9):
            status, answer = net.call(
                node, f"/v1/blocks/{root}/certificate?threshold=two_thirds&timeout_ms=15000"
            )
            print(f"two_thirds at node {node}: {status} {answer if status != 200 else ''}")
            statuses.append(status)
        if 200 not in statuses:
            for node in RICH:
                net.get(node, root, 12_000)
            status = net.call(
                5, f"/v1/blocks/{root}/certificate?threshold=two_thirds&timeout_ms=15000"
            )[0]
            print(f"after a client has got the block at each of the three: {status}")
        return 200 in statuses


conclude(trial)
