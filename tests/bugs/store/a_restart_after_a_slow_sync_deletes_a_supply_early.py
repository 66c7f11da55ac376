"""A supply waits for a stalled disk, and is then confirmed. After a restart, the wait is taken off
its retention.

The retention is 20 s here, and the stall 15 s. With --control the disk stalls just as long, and the
node is not restarted."""

import os
import signal
import threading
import time

from disks import SLOW_SYNCS, Network, conclude

RETENTION, STALL = 20, 15


def trial(has_trigger):
    with Network(4, "--slot-ms", 200, "--retained-slots", 100, "--schedule", 1) as net:
        net.trouble(0)
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(100_000)
        net.trouble(0, SLOW_SYNCS, ".custody", delay_ms=STALL * 1000)
        threading.Timer(2, net.trouble, [0]).start()
        root = net.supply(0, block)
        confirmed_at = time.monotonic()

        # The chain goes on.
        for _ in range(15):
            net.call(
                1, f"/v1/slots/{int((time.time() - net.genesis) / 0.2)}/block", os.urandom(1000)
            )
            time.sleep(0.2)
        if has_trigger:
            net.kill(0, signal.SIGTERM)
            assert net.start(0)
        while time.monotonic() - confirmed_at < RETENTION - 2:
            if net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 404:
                print(
                    f"{time.monotonic() - confirmed_at:.1f} s after the supply was synced and"
                    f" confirmed, of {RETENTION} s, its chunks are gone"
                )
                print(
                    "gets at the supplier and at a peer:",
                    [f"{net.get(node, root)!r:.20}" for node in (0, 2)],
                )
                return False
            time.sleep(0.2)
        return True


conclude(trial)
