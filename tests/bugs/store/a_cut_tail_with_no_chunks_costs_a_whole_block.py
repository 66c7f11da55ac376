"""The last 8 kB of a segment are cut off. They held no chunk, only a renewed pin. The node deletes
the intact sole copy at its start, a moment before its keepers give that pin back.

With --control nothing is cut."""

import os
import signal
import time

from disks import Network, conclude


def trial(has_trigger):
    with Network(4, "--slot-ms", 200, "--retained-slots", 100, "--schedule", 1) as net:
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(500_000)
        root = net.supply(0, block)
        time.sleep(20)
        assert net.supply(0, block) == root
        confirmed_at = time.monotonic()
        time.sleep(6)
        net.kill(0, signal.SIGTERM)
        name, length = max(net.segments(0).items())
        print("before:", net.segments(0))
        os.truncate(f"{net.disk(0)}/{name}", length - (8192 if has_trigger else 0))
        assert net.start(0)
        while time.monotonic() - confirmed_at < 16:
            if (answer := net.get(0, root)) == block:
                return True
        print(
            "after:",
            net.segments(0),
            f"a get says {answer!r:.20}; custody:",
            str(net.call(0, f"/v1/blocks/{root}/custody"))[:140],
        )
        return False


conclude(trial)
