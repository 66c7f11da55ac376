"""Of four equal validators, two are behind NAT. One of the two with an address dies. The two behind
NAT, which have had no fault and have no spare, turn unready and refuse every publish until it
returns. Three quarters of the stake are up and still certify blocks. A chain that tells its slots
halts at their first turn.

Promise: 30% may be offline, and validators may be behind NAT.

Cause: signing/src/grants/voters.rs. Grants are not relayed, so a key behind NAT has them only from
validators with an address, and needs a majority of those.

With --control nobody dies."""

import os
import time

from questions import crowd


def trial(has_trigger):
    flags = "--slot-ms", 1000, "--told-slots"
    with crowd.Network(4, *flags, hidden=[2, 3], schedule=[0, 2]) as net:
        net.start(*net.nodes)
        for slot in range(1, 5):
            net.advance(slot, net.nodes)
            net.ready(net.nodes)
            net.publish(slot % 2 * 2, slot, os.urandom(2000))
        if has_trigger:
            net.kill(1)
        for slot in range(5, 45):
            time.sleep(1)
            net.advance(slot, [0, 2, 3])
            node, block, end = slot % 2 * 2, os.urandom(2000), time.monotonic() + 40
            while (got := net.call(node, f"/v1/slots/{slot}/block?wait=dispersed", block))[
                0
            ] != 200:
                time.sleep(0.5)
                if time.monotonic() > end:
                    crowd.say(f"slot {slot} has no block after 40 s:", got)
                    crowd.say(f"node {node} says", net.call(node, "/readyz"))
                    return False
        return True


crowd.conclude(trial)
