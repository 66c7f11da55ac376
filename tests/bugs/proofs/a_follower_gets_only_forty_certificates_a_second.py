#!/usr/bin/env python3
"""Four validators each publish a tiny block every 50 ms. A client of a follower asks for each
block's certificate as soon as the follower has the block, and waits the default 5 s. No node fails,
and every validator has signed.

In the control the same client asks a validator."""

import os
import re
import resource
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude, word

SECONDS = 20


def trial(has_trigger):
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (8192, max(8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    )
    with Network(4, "--slot-ms", 50, "--proposers-per-slot", "all") as net:
        follower = net.add_follower([1, 2] if "--two-upstreams" in sys.argv else [1])
        net.start_all("--other-followers", 1)
        net.start(follower)
        net.ready([follower])
        time.sleep(4)
        asker, asks, clients = follower if has_trigger else 1, [], ThreadPoolExecutor(600)
        first = int((time.time() - net.genesis) / 0.05) + 2

        def ask(root):
            assert isinstance(net.get(asker, root, 12_000), bytes), "a block has not come"
            return word(net.certificate(asker, root))

        def propose(node):
            for slot in range(first, first + 20 * SECONDS):
                if (wait := net.genesis + slot * 0.05 - time.time()) > -1:
                    time.sleep(max(0, wait))
                    status, answer = net.call(node, f"/v1/slots/{slot}/block", os.urandom(100))
                    asks.extend([clients.submit(ask, answer["root"])] if status == 200 else [])

        net.each(propose)
        assert len(asks) > 60 * SECONDS, f"this machine has published only {len(asks)} blocks"
        answers = Counter(it.result() for it in asks)
        drops = re.findall(
            r'swell_dropped_total{reason="request"} (\d+)', net.call(1, "/metrics")[1].decode()
        )
        print(
            f"{len(asks) / SECONDS:.0f} blocks a second: {dict(answers)}; requests dropped at"
            f" validator 1: {drops}"
        )
        return answers["504 not_dispersed"] < len(asks) / 100


conclude(trial)
