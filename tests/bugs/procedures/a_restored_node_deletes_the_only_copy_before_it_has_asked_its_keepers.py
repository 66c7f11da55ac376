"""A restored node deletes the only copy of a supply that is in force, before it has caught up.

A block is supplied in slot 1, the directory is backed up, and the block is supplied again in slot
94. In slot 110 the disk fails, and the backup is restored. The node cannot reach its peers for its
first three seconds. It deletes the block by the backup's old slot, then learns from its keepers
that it owes it until slot 194, and names it as unobtainable.

Promise: B13 and B14; B12, cutting a node off "may cost time"; P103, a restored node gets back its
own supplies. The guarantees partly allow it, since a restore voids earlier confirmations.
Cause: `Keeper::follow_slot` (custody/src/keeper/expiry.rs) deletes as soon as a slot is told.
Recording restored pins waits for the keepers, "since the disk may be old". Deleting does not.

In the control the peers are reachable, and the node hears them before it is told the slot.
"""

import os
import shutil
import signal
import time

from network import Network, conclude


def trial(has_trigger):
    flags = ["--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100]
    with Network(4, *flags) as net:

        def play(slots):
            for slot in slots:
                net.reach(slot)
                net.publish(0, slot, os.urandom(100))
                time.sleep(0.2)

        def signal_peers(number):
            for peer in range(3) if has_trigger else ():
                net.process[peer].send_signal(number)

        net.start_all()
        block, backup = os.urandom(100_000), net.folder / "backup"
        play([1])
        root = net.supply(3, block)
        play(range(2, 92))
        net.stop(3)
        shutil.copytree(net.disk(3), backup)
        net.start(3)
        play(range(92, 95))
        net.ready(3)
        net.supply(3, block)
        play(range(95, 111))

        net.kill(3)
        net.wipe(3)
        shutil.move(backup, net.disk(3))
        signal_peers(signal.SIGSTOP)
        net.start(3)
        net.reach(110, [3] if has_trigger else [])
        time.sleep(3)
        signal_peers(signal.SIGCONT)
        net.reach(110)
        net.ready(3)
        got = net.get(3, root, 13_000)
        print("16 slots after the supply, a get gives", "the block" if got == block else got)
        return got == block


conclude(trial)
