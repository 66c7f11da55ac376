"""The chain is in slot 51, and has told its nodes only slot 1. It supplies a block, names its slot,
and then tells the slots one by one. In slot 150 the block is gone.

With --unnamed the supply names no slot, and no node can know better.

Promise: P89 and U45, a supply is kept for the retention from that call.
Cause: `supply` took no slot.

In the control the nodes are told slot 51 before the supply.
"""

import os
import sys
import time

from steps import conclude, told, walk


def trial(has_trigger):
    with told(4, 100, slot_ms=50) as net:
        net.start_all()
        walk(net, range(1, 2 if has_trigger else 52))
        query = "" if "--unnamed" in sys.argv else "?slot=51"
        status, answer = net.call(0, f"/v1/blocks{query}", os.urandom(50_000))
        assert status == 200, answer
        time.sleep(3)
        walk(net, range(2 if has_trigger else 52, 151))
        return net.custody(0, answer["root"]) not in (0, "expired")


conclude(trial)
