"""A block is supplied in slots 1 and 80. After a restart the second pin's segment does not read for
3.5 s, and one save fails meanwhile. The node probes its disk by saving the first pin again. That
copy replaces the second pin for good, and the block is deleted early.

With --control the reads fail as long, and no save fails."""

import os
import signal
import time

from disks import READS, Network, conclude


def trial(has_trigger):
    with Network(1, "--told-slots", "--slot-ms", 50, "--retained-slots", 100) as net:
        net.trouble(0)
        net.start_all()
        net.advance(1)
        block = os.urandom(200_000)
        root = net.supply(0, block)
        time.sleep(1)
        for slot in range(2, 81):
            net.advance(slot)
            time.sleep(0.02)

        def restart():
            net.kill(0, signal.SIGTERM)
            assert net.start(0)
            net.advance(80)

        restart()
        net.supply(0, block)
        time.sleep(1.5)
        net.trouble(0, READS, max(net.segments(0)))
        restart()
        time.sleep(2)
        if has_trigger:
            net.fill_disk(0)
            net.call(0, "/v1/blocks", os.urandom(100))
            net.fill_disk(0, False)
        time.sleep(1.5)
        net.trouble(0)
        time.sleep(2)

        for slot in range(81, 180):
            net.advance(slot)
            time.sleep(0.15)
            if net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 404:
                print(
                    f"the block was supplied in slot 80, and is gone in slot {slot}; a get says"
                    f" {net.get(0, root)!r:.20}"
                )
                return False
        return True


conclude(trial)
