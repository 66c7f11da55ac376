"""A node with `--max-up-mbps 2` returns as the spare, and has the only copy of 8 MB.

That takes 32 s under the ceiling. Each of three peers has it after about four.

Promise: U157.
Cause: `Transport::send_spare` (node/src/transport/twins.rs) writes straight to the session, and
`on_want` (custody/src/keeper/spares.rs) allows each peer 2 MiB in a tick, whatever the link.

In the control there is no spare, and the node only restarts.
"""

import os
import time

from rig import Network, add_spare, conclude, stands_by


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all()
        spare = add_spare(net, 1) if has_trigger else None
        block = os.urandom(8_000_000)
        root = net.supply(1, block)
        net.stop(1)
        if has_trigger:
            net.ready(spare)
        began = time.monotonic()
        net.start(1, "--max-up-mbps", 2)
        if has_trigger:
            stands_by(net, 1)
        has_come = net.get(2, root, 24_000) == block
        took = time.monotonic() - began
        print(f"{took:.1f} s after its start, the block has", "come" if has_come else "not come")
        return not has_come or took > 24


conclude(trial)
