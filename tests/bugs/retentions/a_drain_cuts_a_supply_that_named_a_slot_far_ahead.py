"""The chain is in slot 150, and has told its nodes only slot 1. It supplies a block and names its
slot, so the block is owed until slot 250. The node drains, is called safe to wipe, and is wiped.
The chain then tells the slots one by one. The node returns in slot 160. The block is on no disk.

Promise: B14, P94 (each confirmer "keeps it at least as long") and P89.
Cause: `Keeper::adopt_offered` (custody/src/keeper/takeover.rs) drops an offered slot that is
ahead, and `covers` lets the slot of the peer's own poll stand in for it. `confirm` then signs for
the offered slot. That was sound only while no supply could name a slot that no node had reached.

In the control the nodes are told slot 150 before the supply.
"""

import os
import time

from common import steps


def trial(has_trigger):
    with steps.told(4, 100, slot_ms=50) as net:
        net.start_all()
        told = 1 if has_trigger else 150
        steps.walk(net, range(1, told + 1))
        status, answer = net.call(1, "/v1/blocks?slot=150", os.urandom(50_000))
        assert status == 200, answer
        time.sleep(3)
        if is_safe := steps.drains(net, 1, 15):
            net.stop(1)
            net.wipe(1)
        steps.walk(net, range(told + 1, 161))
        time.sleep(3)
        if is_safe:
            net.start(1)
            net.reach(160)
            net.ready(1)
        print("chunks at each node:", [net.custody(it, answer["root"]) for it in net.validators])
        return steps.gives(net, 1, answer["root"]) and (is_safe or steps.drains(net, 1, 15))


steps.conclude(trial)
