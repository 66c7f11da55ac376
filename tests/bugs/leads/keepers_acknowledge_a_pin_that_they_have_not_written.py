"""Node 0 is supplied with a block that node 1 also holds. The call returns, so its keepers have
acknowledged the record. All four are then killed, and node 0 gets a new disk. No keeper has the
record. Node 0 is ready without its supplied block.

With --control the kill comes three seconds later. With --clean the keepers get SIGTERM. With --full
their disks are full at the supply, and they are restarted cleanly five seconds later."""

import os
import signal
import sys
import time

from rig import Network, conclude, happens


def trial(has_trigger):
    is_full = "--full" in sys.argv
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        blocks = [os.urandom(50_000) for _ in range(3)]
        roots = [net.supply(1, block) for block in blocks]
        time.sleep(2.3)
        for node in (1, 2, 3):
            net.fill_disk(node, is_full and has_trigger)
        for block in blocks:
            net.supply(0, block)
        if not net.is_ready(0):
            return True
        time.sleep(5 if is_full else 0 if has_trigger else 3)
        net.kill(0)
        for node in (1, 2, 3):
            net.process[node].send_signal(
                signal.SIGTERM if is_full or "--clean" in sys.argv else signal.SIGKILL
            )
        for node in (1, 2, 3):
            net.process[node].wait()
        net.wipe(0)
        assert all(net.start(node) for node in (1, 2, 3, 0))

        def held(node):
            return sum(
                bool(net.call(node, f"/v1/blocks/{root}/custody")[1].get("chunks"))
                for root in roots
            )

        happens(lambda: held(0) == 3, 30)
        print(
            f"node 0 has {held(0)} of its 3 supplied blocks, and node 1 has {held(1)}; node 0 is"
            f" ready: {net.is_ready(0)}"
        )
        return held(0) == 3 or not net.is_ready(0)


conclude(trial)
