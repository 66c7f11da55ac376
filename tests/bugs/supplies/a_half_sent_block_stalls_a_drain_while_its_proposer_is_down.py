"""A proposer with a slow uplink is killed while it sends a block, and stays down. Another validator
has a few of its chunks, and drains. The drain waits until the block expires.

Promise: a drain ends whenever that is safe.
Cause: peers confirmed only whole blocks, and the validator that is down may have the rest.

In the control the proposer is killed before it publishes.
"""

import os
import time

from common import steps


def trial(has_trigger):
    with steps.Network(5, "--told-slots", "--schedule", 0) as net:
        net.start(0, "--max-up-mbps", 1)
        for node in range(1, 5):
            net.start(node)
        net.reach(1)
        net.ready(*net.validators)
        root = net.publish(0, 1, os.urandom(4_000_000), "") if has_trigger else "0" * 64
        time.sleep(8)
        net.kill(0)
        time.sleep(15)

        def chunks(node):
            return set(net.call(node, f"/v1/blocks/{root}/custody")[1]["chunks"])

        own = chunks(1)
        assert not has_trigger or (own and net.get(1, root) == "missing"), "it was not half sent"
        is_safe = steps.drains(net, 1, 90)
        holders = sum(own <= chunks(node) for node in (2, 3, 4))
        print(f"the node has {len(own)} chunks, and {holders} peers have them all")
        return is_safe and holders >= 2


steps.conclude(trial)
