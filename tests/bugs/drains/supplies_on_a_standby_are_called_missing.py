"""A node confirms four supplies of 16 MB, restarts, and becomes the spare.

A client asks another validator for all at once. Some gets say *missing* after 12 s, on
loopback, though the only holder is up and connected to that validator.

Promise: P10, U45.
Cause: custody/src/keeper/spares.rs pulls one block at a time from a key. `on_want` drops the 17th
request of a tick, which is repeated only after 0.5 s. So a pull moves about 2.7 MB a second.

In the control there is no spare, and the node only restarts.
"""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Network, add_spare, conclude, stands_by


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net, ThreadPoolExecutor(4) as pool:
        net.start_all()
        spare = add_spare(net, 1) if has_trigger else None
        roots = [net.supply(1, os.urandom(16_000_000)) for _ in range(4)]
        net.stop(1)
        if has_trigger:
            net.ready(spare, seconds=90)
        net.start(1)
        if has_trigger:
            stands_by(net, 1)
        else:
            net.ready(1)
        answers = pool.map(lambda root: net.get(2, root, 12_000), roots)
        counts = Counter(it if isinstance(it, str) else "the block" for it in answers)
        print(dict(counts))
        return "missing" not in counts


conclude(trial)
