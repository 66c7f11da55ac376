"""A chain that supplies a block as soon as its get returns, as the CometBFT example does before a
vote, has it stored twice if the disk is busy.

The disk takes 0.3 s for a sync, and each block follows a small one. With --control the supply waits
until /custody lists the block."""

import os
import time

from disks import SLOW_SYNCS, Network, conclude, until

BLOCKS, BYTES = 10, 1_000_000


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 1000, "--schedule", 1) as net:
        net.trouble(0, SLOW_SYNCS, delay_ms=300)
        net.start_all()
        for slot in range(2, 2 * BLOCKS + 2, 2):
            block = os.urandom(BYTES)
            net.advance(slot)
            net.publish(1, slot, os.urandom(100), "")
            net.advance(slot + 1)
            root = net.publish(1, slot + 1, block, "")
            assert net.get(0, root, 10_000) == block
            if not has_trigger:
                until(lambda: net.custody(0, root) > 0, 10, "the block is not saved")
            net.supply(0, block)
            time.sleep(1.5)
        used = sum(net.segments(0).values())
        # The block, its proofs and a fifth for parity, with room to spare for the small block,
        # claims and padding.
        allowed = BLOCKS * (BYTES * 1.2 * 1.06 + 150_000)
        print(
            f"{BLOCKS} blocks of 1 MB take {used / 1e6:.1f} MB. At most {allowed / 1e6:.1f} are"
            f" allowed; a node with no supplies has {sum(net.segments(2).values()) / 1e6:.1f}"
        )
        return used <= allowed


conclude(trial)
