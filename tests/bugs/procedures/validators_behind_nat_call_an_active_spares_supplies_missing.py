"""Once a spare has taken over, validators behind NAT call its supplied blocks missing.

The spare runs at an address that is not in the roster, which the manual allows: "The spare dials
its peers". It takes over, is ready, and confirms a supply. A validator behind NAT has no link to
it, asks no relay, and says missing, though four validators are linked to both.

Promise: U45, a supplied block is "fetched by root by other nodes"; P10; U154.
Cause: `Pacer::ask_relays` and `covers` (custody/src/search/pacing.rs) relay only to validators
that the roster gives no address, and never to one whose address does not answer.

In the control the first node is killed and starts again, and there is no spare.
"""

import os
import time

from network import Network, conclude, until


def trial(has_trigger):
    with Network(6, "--slot-ms", 1000) as net:
        net.hide(5)
        net.start_all()
        active = net.spare(0) if has_trigger else 0
        if has_trigger:
            net.start(active)
            until(lambda: net.status(active)["standby"], 20, "the spare does not stand by")
        net.kill(0)
        if not has_trigger:
            net.start(0)
        time.sleep(10)
        net.ready(active, 5)
        block = os.urandom(100_000)
        got = net.get(5, net.supply(active, block), 30_000)
        print("both are ready, and a get of 30 s gives", "the block" if got == block else got)
        return got == block


conclude(trial)
