"""The file `deleted` does not read for a second at a start. It is never read again, and a get calls
a deleted block missing.

With --control the file reads."""

import os
import signal
import time

from rig import READS, Network, conclude, until


def trial(has_trigger):
    with Network(4, "--slot-ms", 100, "--retained-slots", 100) as net:
        net.trouble(0)
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        root = net.supply(0, os.urandom(100_000))
        until(lambda: not net.segments(0), 40, "the block did not expire")
        time.sleep(2)
        assert net.get(0, root) == "expired"
        net.kill(0, signal.SIGTERM)
        net.trouble(0, READS if has_trigger else 0, "deleted")
        is_up = net.start(0)
        time.sleep(1)
        net.trouble(0)
        assert is_up or net.start(0)
        time.sleep(10)
        print(
            f"10 s after the file reads again, the node is ready: {net.is_ready(0)}; a get says",
            answer := net.get(0, root),
        )
        return answer != "missing"


conclude(trial)
