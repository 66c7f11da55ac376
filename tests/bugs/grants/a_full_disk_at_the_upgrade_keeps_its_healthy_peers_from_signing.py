"""Four validators restart together for the upgrade, and three come back. One of those has a full
disk. It cannot make its grant files, so it grants nothing, and the two healthy validators sign
nothing until it has room. A full disk is promised only to stop that node's confirmations. Their
/readyz blames another process with their key.

With --control the disk is just as full, but has run this release before. It needs cc, and an older
release in $SWELL_OLD."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "store"))

import disks


def signs(net, slot, seconds):
    block, end = os.urandom(20_000), time.monotonic() + seconds
    while (status := net.call(0, f"/v1/slots/{slot}/block", block)[0]) != 200:
        if time.monotonic() > end:
            break
        time.sleep(0.3)
    print(f"slot {slot}: {status}; /readyz: {net.call(0, '/readyz')}")
    return status == 200


def trial(has_trigger):
    program = disks.SWELL
    if has_trigger:
        disks.SWELL = os.environ["SWELL_OLD"]
    with disks.Network(4, "--told-slots", schedule=[0]) as net:
        net.trouble(2)
        net.start_all()
        net.advance(5)
        assert signs(net, 5, 20)
        for node in net.nodes:
            net.kill(node, signal.SIGTERM)
        disks.SWELL = program
        net.trouble(2, disks.FULL)
        assert all(net.start(node) for node in range(3))
        net.advance(6, range(3))
        return signs(net, 6, 50)


disks.conclude(trial)
