"""A sole validator and its follower are each supplied with a block, and 20 s later with the same.

The last 8 kB of each disk are cut off, which held only that renewal. Both delete their intact
blocks at the next start.

Promise: P89, and "a cut tail costs the chunks that were there".
Cause: only keepers could return a lost pin, and these nodes have none.

In the control nothing is cut.
"""

import os
import time
from pathlib import Path

from rig import Network, conclude


def trial(has_trigger):
    with Network(1, "--slot-ms", 200, "--retained-slots", 100) as net:
        blocks = {node: os.urandom(500_000) for node in (0, net.follower(0))}
        for node in blocks:
            net.start(node, "--other-followers", 1)
        net.ready(*blocks)
        net.reach(5)
        for pause in (20, 6):
            roots = {node: net.supply(node, block) for node, block in blocks.items()}
            time.sleep(pause)
        for node in blocks:
            net.stop(node)
            last = max(Path(net.disk(node)).glob("*.custody"))
            os.truncate(last, last.stat().st_size - (8192 if has_trigger else 0))
            net.start(node)
        time.sleep(7)
        chunks = [net.custody(node, root) for node, root in roots.items()]
        print("chunks at the validator and its follower:", chunks)
        return all(chunks)


conclude(trial)
