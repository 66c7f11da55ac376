"""A proposer with a slow uplink is killed while it sends a block, and stays down. Three of the
other four validators are behind NAT, and one of those drains. All four have the same chunks, but
the drain waits until the block expires. This is C141 by another route.

Promise: a drain ends whenever that is safe.
Cause: `Keeper::name_parts` (custody/src/keeper/takeover/parts.rs) names the part only on links.
Offers also go as letters, and parts do not.

In the control only the drainer is behind NAT.
"""

import os
import time

from common import steps


def trial(has_trigger):
    with steps.Network(5, "--told-slots", "--schedule", 0) as net:
        for node in (1, 2, 3) if has_trigger else (1,):
            net.hide(node)
        net.start(0, "--max-up-mbps", 1)
        for node in range(1, 5):
            net.start(node)
        net.reach(1)
        net.ready(*net.validators)
        root = net.publish(0, 1, os.urandom(4_000_000), "")
        time.sleep(8)
        net.kill(0)
        time.sleep(15)
        assert net.custody(1, root) and net.get(1, root) == "missing", "it was not half sent"
        is_safe = steps.drains(net, 1, 90)
        print("chunks at each node:", [net.custody(node, root) for node in range(1, 5)])
        return is_safe


steps.conclude(trial)
