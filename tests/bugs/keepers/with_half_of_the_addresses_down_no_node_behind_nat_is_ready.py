"""Five of ten validators have an address, and three of those die. No key has a spare.

The five behind NAT are no longer ready, and sign nothing, though 70% of the stake is up and
connected. With --four, two of four have an address, and one dies.

Promise: B9, P65, P44.
Cause: a key's voters are the validators with an address (`Voters::of`, signing/src/grants). It
needs most of them, or links to two thirds of the stake, which no node behind NAT has here.

In the control as many die, but they are behind NAT.
"""

import sys
import time

from steps import Network, conclude, publishes

COUNT, PUBLIC, DEAD = (4, 2, 1) if "--four" in sys.argv else (10, 5, 3)


def trial(has_trigger):
    with Network(COUNT, "--slot-ms", 300) as net:
        for node in range(PUBLIC, COUNT):
            net.hide(node)
        net.start_all()
        assert publishes(net, COUNT - 1)
        for node in range(DEAD):
            net.kill(node if has_trigger else PUBLIC + node)
        time.sleep(40)
        ready = {node: net.is_ready(node) for node in net.process}
        print("ready after 40 s:", ready)
        return publishes(net, COUNT - 1) and all(ready.values())


conclude(trial)
