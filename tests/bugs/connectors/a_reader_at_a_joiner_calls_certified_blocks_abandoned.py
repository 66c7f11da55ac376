"""A ready validator whose set has yet to begin says that certified blocks' slots have no block.

Promise: `read_stream` works "at any validator or follower", and `abandoned` with `unfinished` means
that "the slot is over, and has no block". A list gives 503 "while the node may have missed a header
that its peers have". docs/operating.md says to "start a joiner before its epoch".

There is no fault. The chain tells every node each slot, twice as fast as its estimate of 1 s, and
publishes halfway through it. The control reads at a member.

Cause: a joiner or leaver subscribes to nothing, and learns of headers only by the comparison of
lists every 1.5 s. `Keeper::knows_headers` in crates/custody/src/keeper/repairing.rs counts any
comparison since the last pause, partition or leap, as if headers had been pushed to it ever since.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, conclude, swell


def trial(has_trigger):
    flags = ["--told-slots", "--slot-ms", 1000, "--schedule", 0]
    with ThreadPoolExecutor(40) as pool, Cluster(6, *flags) as net:
        *founders, fifth, sixth = net.roster.read_text().split("[[epoch.validators]]")
        net.roster.write_text("[[epoch.validators]]".join(founders) + "# end of epoch\n")
        added = []
        for name, entry in ("fifth.toml", fifth), ("sixth.toml", sixth):
            (net.folder / name).write_text(entry)
            added += ["--add", net.folder / name]
        swell("roster", "change", net.roster, *added, "--at-slot", 60, check=True)
        net.start_all()
        node, readers, roots = 5 if has_trigger else 3, {}, {}
        for slot in range(1, 56):
            net.advance(slot)
            readers[slot] = pool.submit(net.read, node, slot, 20_000)
            time.sleep(0.25)
            roots[slot] = net.publish(0, slot, os.urandom(100_000))
            time.sleep(0.2)
            assert net.is_ready(node), "the node is not ready"
        denied = [slot for slot, it in readers.items() if it.result()[1]["verdict"] == "abandoned"]
        print(f"{len(denied)} of {len(roots)} certified blocks were called abandoned:", denied)
        if denied:
            print("a second reader of the first is told", net.read(node, denied[0])[1])
        return not denied


conclude(trial)
