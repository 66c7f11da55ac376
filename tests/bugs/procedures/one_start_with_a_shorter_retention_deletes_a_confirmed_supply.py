"""One start with an out-of-date roster deletes a confirmed sole copy within a second.

The network retains 5,000 slots. A block is supplied at one node. About 160 slots later that node
starts with a roster that retains 100, as after a restore of /etc/swell from before the raise. Its
peers outvote it, and /readyz says "fetch the network's roster, and restart". The operator does so
after a second. The block is gone for good, with 4,800 slots of its term left.

Promise: B14, P86 and P89. "A supply is kept for the retention from that call."
Cause: a claim on disk has a slot and an age, but no term. `Lease::new` and `Retention::new`
(custody/src/ledger) work the term out from the settings of the present process. `delete_ended`
runs at the first tick, before any peer is heard, and also while the node is outvoted on settings.

The control makes the same two restarts with the network's roster.
"""

import os
import time

from network import Network, conclude


def trial(has_trigger):
    with Network(4, "--slot-ms", 100, "--retained-slots", 5000) as net:
        net.start_all()
        block, supplied = os.urandom(100_000), net.slot()
        root = net.supply(3, block)
        net.reach(supplied + 160)
        net.stop(3)
        net.set("retained_slots", 100 if has_trigger else 5000)
        net.start(3)
        time.sleep(1)
        print("/readyz:", *net.call(3, "/readyz"))
        net.stop(3)
        net.set("retained_slots", 5000)
        net.start(3)
        net.ready(3)
        got = net.get(3, root, 13_000)
        print(f"{net.slot() - supplied} slots after the supply:", got == block or got)
        return got == block


conclude(trial)
