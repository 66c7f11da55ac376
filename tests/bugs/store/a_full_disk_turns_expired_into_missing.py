"""Blocks that expire while the disk is full get no tombstone on disk, even once there is room.
After a restart a get calls them missing.

With --control the disk never fills."""

import os
import signal
import time

from disks import Network, conclude, small_disk, until


def trial(has_trigger):
    with (
        Network(4, "--slot-ms", 100, "--retained-slots", 100) as net,
        small_disk(net, 0, 16) as leave,
    ):
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        root = net.supply(0, os.urandom(500_000))
        time.sleep(2)
        leave(0 if has_trigger else None)
        until(lambda: not net.segments(0), 40, "the block did not expire")
        leave(None)
        net.supply(0, os.urandom(1000))
        time.sleep(3)
        print("before the restart:", net.get(0, root))
        net.kill(0, signal.SIGTERM)
        assert net.start(0)
        net.ready([0])
        print("after it:", answer := net.get(0, root))
        return answer != "missing"


conclude(trial)
