"""Validator 1 has half of the stake and a spare. It certifies a block while two others are down.

The proposer dies, as it may, and validator 1 restarts with its disk, and so stands by. A get now
finds the bytes. But a ready validator lists no block for the slot, calls the header and the
certificate *missing*, and tells a reader *abandoned*, even once it has the bytes.

Promise: P21, P29, P36, B12.
Cause: `Spare::Has` (custody/src/keeper/spares.rs) carries no header, and the empty list of the
process that has taken over counts for the whole stake of its key.

In the control there is no spare.
"""

import os
import time

from rig import Network, add_spare, conclude, stands_by


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, "--schedule", 0, stakes=[1, 3, 1, 1]) as net:
        net.start_all()
        if has_trigger:
            add_spare(net, 1)
        time.sleep(5)
        net.kill(2)
        net.kill(3)
        slot, block = net.slot() + 1, os.urandom(30_000)
        net.reach(slot)
        root = net.publish(0, slot, block)
        net.kill(0)
        net.stop(1)
        time.sleep(12)
        net.start(2)
        net.start(3)
        time.sleep(15)
        net.start(1)
        if has_trigger:
            stands_by(net, 1)
        net.ready(2)
        assert net.get(2, root, 12_000) == block
        time.sleep(10)
        listed, header, verdict = net.listed(2, slot), net.header(2, root), net.read(2, slot)
        print(f"listed {listed}, header {header}, reader {verdict},", net.certificate(2, root))
        return listed != [] and header != "missing" and verdict != "abandoned"


conclude(trial)
