"""The nodes have been told only slot 1. A chain supplies a block and names slot 150, so it is
owed until slot 250. Its node begins to drain, and rightly waits. That chain then tells its own node
slot 150. The drain ends, and the disk is wiped. In slot 160 the block is on no disk. This is L68 by
another route.

Promise: B14, and P94: each confirmer "keeps it at least as long".
Cause: `Keeper::untold_slot` (custody/src/keeper/dating.rs) stops the wait once this node alone has
been told the slot. The confirmers still count from their own.

In the control all nodes are told the slots up to 150.
"""

import os
import time

from common import steps


def trial(has_trigger):
    with steps.told(4, 100, slot_ms=50) as net:
        net.start_all()
        net.reach(1)
        status, answer = net.call(1, "/v1/blocks?slot=150", os.urandom(50_000))
        assert status == 200, answer
        time.sleep(3)
        steps.drains(net, 1, 6)
        steps.walk(net, range(2, 151), [1] if has_trigger else None)
        if is_safe := steps.drains(net, 1, 15):
            net.stop(1)
            net.wipe(1)
        steps.walk(net, range(2 if has_trigger else 151, 161), (0, 2, 3))
        time.sleep(3)
        if is_safe:
            net.start(1)
        net.reach(160)
        net.ready(1)
        print("chunks at each node:", [net.custody(it, answer["root"]) for it in net.validators])
        return steps.gives(net, 1, answer["root"]) and (is_safe or steps.drains(net, 1, 15))


steps.conclude(trial)
