"""One start with `retained_slots = 100` deletes a block that was certified for ten minutes.

The chain tells its slots, outruns their duration, and has the default retention. The validators
run for three seconds with a roster that retains 100 slots, and then with the right one again.

Promise: B14, P86, P87, and docs/storage.md: "A claim lasts for the retention under which it was
saved, whatever the settings of a later start."
Cause: `on_promised` puts the stored time into `kept_until`, but `Ledger::ends_at`
(custody/src/ledger/mod.rs) ignores that for a signed claim if the present settings promise no time.

The control makes the same restarts with the right roster.
"""

import os
import time

from rigs import network, restart_with_retention


def trial(has_trigger):
    with network.Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.reach(1)
        block, began = os.urandom(3000), time.monotonic()
        root = net.publish(0, 1, block)
        for slot in range(2, 140):
            net.reach(slot)
            time.sleep(0.03)
            if slot % 5 == 0:
                net.publish(0, slot, os.urandom(100))
        for retention in (100 if has_trigger else None, None):
            restart_with_retention(net, net.validators, retention)
            net.reach(140)
            net.ready(*net.validators)
            time.sleep(3)
        got = net.get(1, root, 13_000)
        print(f"{time.monotonic() - began:.0f} s after its certificate:", got == block or got)
        return got == block


network.conclude(trial)
