#!/usr/bin/env python3
"""One of 13 proposers signs six roots in each of its slots. No client asks for any block or
certificate. A validator must fetch and keep two blocks of such a slot at most. In the control it
signs two roots.

$CROOKED is the program of crooked.rs. All other nodes are stock."""

import os
import time
from collections import Counter

from nodes import Network, conclude


def trial(has_trigger):
    with Network(13, "--told-slots", "--slot-ms", 1000, "--proposers-per-slot", "all") as net:
        honest, roots = net.nodes[1:], {}
        net.start_crooked(0)
        net.each(net.start, honest)
        net.each(lambda node: net.tell(node, 1))
        net.ready(net.nodes)
        time.sleep(2)
        for slot in range(2, 10):
            net.each(lambda node: net.tell(node, slot))
            roots[slot] = net.crooked(0, slot, os.urandom(2000), count=6 if has_trigger else 2)
            time.sleep(1)
        time.sleep(40)
        kept = net.each(
            lambda node: [
                sum((net.custody(node, root) or 0) >= 32 for root in roots[slot]) for slot in roots
            ],
            honest,
        )
        counts = Counter(sum(kept, []))
        assert max(counts) > 0, "no block has spread"
        print(
            "whole blocks kept of one slot, and the pairs of node and slot with so many:",
            dict(sorted(counts.items())),
        )
        return max(counts) <= 2


conclude(trial)
