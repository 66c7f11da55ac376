"""While `max_block_bytes` is raised one node at a time, the other nodes deny certified blocks.

Four of eight validators have restarted with the higher limit, and certify a block over the old
one. Twelve seconds later a validator that still has the old limit is ready. Yet it lists no block
for the slot, tells a reader that the block was abandoned, and may call its header missing. A
follower with the old limit does the same.

Promise: U93, "`max_block_bytes` can be raised one node at a time"; U12 and U16, 503 while a header
may have been missed; P21, only a broken stream is abandoned; P60, every node lists a certified
block. The changelog mended this for gets alone.
Cause: `Keeper::objection` (custody/src/keeper/headers.rs) refuses the oversized header, so it
stays a candidate or becomes a `Copied` claim. `Keeper::blocks`, which lists and readers use, sees
only `Published` claims, and `Custody::header` takes no account of a refused header.

In the control the block is under the old limit.
"""

import os
import time

from network import Network, conclude


def trial(has_trigger):
    with Network(8, "--schedule", 0, "--slot-ms", 500, "--max-block-bytes", 200_000) as net:
        net.start_all("--other-followers", 1)
        follower = net.follower(7)
        net.start(follower)
        net.set("max_block_bytes", 2_000_000)
        for node in range(4):
            net.stop(node)
            net.start(node)
            net.ready(node)
        slot = net.slot() + 8
        net.reach(slot)
        root = net.publish(0, slot, os.urandom(500_000 if has_trigger else 150_000))
        time.sleep(12)
        kept = True
        for name, node in (("validator", 5), ("follower", follower)):
            listed, read = net.listed(node, slot), net.read(node, slot)
            header, ready = net.header(node, root), net.is_ready(node)
            print(f"a {name} with the old limit: {ready=} {listed=} {read=} {header=}")
            kept &= listed != [] and read != "abandoned" and header != "missing"
        return kept


conclude(trial)
