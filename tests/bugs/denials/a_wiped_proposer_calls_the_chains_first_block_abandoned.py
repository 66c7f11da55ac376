"""A proposer of seven is cut off with one other validator, which gets the chain's first block. The
proposer returns first, on a new disk, and readers are told `abandoned`. The other validator
returns, and the block is available. This is W151 by another route.

Promise: `abandoned` is final, and the end for a block that may yet come is `missing` (B12, B13).

Cause: `follow_start` (custody/src/keeper/repairing/attendance.rs) lets a new disk speak for all
earlier slots if the chain is younger than its retention, and no header has been seen.

With --control an earlier block has been certified."""

import os
import time

from common import certify, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        if not has_trigger:
            certify(net, 0)
        slot = net.wait_for_slot(net.slot() + 1)
        crowd.split([0, 1])
        net.publish(0, slot, os.urandom(1000), "")
        time.sleep(3)
        net.kill(0, 1)
        net.wipe(0)
        crowd.heal()
        net.start(0)
        time.sleep(8)
        first = [stream_end(net, node, slot, 8000) for node in (2, 3)]
        net.start(1)
        crowd.until(lambda: stream_end(net, 2, slot) == "available", 45, "the block has not come")
        crowd.say("the block is available, and its first readers were told", first)
        return "abandoned" not in first


crowd.conclude(trial)
