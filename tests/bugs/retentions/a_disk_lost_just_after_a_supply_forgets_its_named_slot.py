"""The chain is in slot 90, and has told its nodes only slot 1. It supplies a block and names its
slot, so the block is owed until slot 190. A peer fetches it. The node then crashes at once, and
comes back with an empty disk. It fetches its supply back, but keeps it only until slot 105. In
slot 160 the block is on no disk.

Promise: B14, P89 and P103: an emptied node gets its supplies back, and `supply` returns only once
the keepers have the record.
Cause: `supply` waits for the record of the undated pin, and `Lease::term` leaves the pin's floor
out of it. Only a second record, after the poll and another save, has the named slot.

In the control the node crashes 3 s later.
"""

import os
import time

from common import steps


def trial(has_trigger):
    with steps.told(4, 100, slot_ms=50) as net:
        net.start_all()
        net.reach(1)
        time.sleep(2)
        status, answer = net.call(1, "/v1/blocks?slot=90", block := os.urandom(50_000))
        assert status == 200, answer
        assert net.get(2, root := answer["root"], 5000) == block
        time.sleep(0 if has_trigger else 3)
        net.kill(1)
        net.wipe(1)
        net.start(1)
        net.reach(1)
        net.ready(1)
        assert net.custody(1, root), "the supply has not come back"
        time.sleep(3)
        steps.walk(net, range(2, 161))
        print("chunks at each node:", [net.custody(it, root) for it in net.validators])
        return steps.gives(net, 1, root)


steps.conclude(trial)
