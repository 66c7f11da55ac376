"""A proposer of seven is cut off with one other validator, which gets its block. The proposer
returns first, on a new disk, and readers are rightly told `missing`. It is then restarted, and
readers are told `abandoned`. The other validator returns, and the block is available.

With --backup the proposer returns on a backup instead, and needs no second start.

Promise: `abandoned` is final, and the end for a block that may yet come is `missing` (U61).

Cause: `Knowledge::twin_before` (custody/src/keeper/repairing/knowledge.rs) is only in memory, and
`tick_doubts` (doubts.rs) sets it only until the node has recovered.

With --control the proposer has a new disk, and is not restarted."""

import os
import shutil
import signal
import sys
import time

from shared import asking, crowd, stream_end


def trial(has_trigger):
    is_restored = has_trigger and "--backup" in sys.argv
    with crowd.Network(7, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        net.kill(0, how=signal.SIGTERM)
        backup = shutil.copytree(net.disk(0), f"{net.folder}/backup")
        net.start(0)
        net.ready(net.nodes)
        asking.certify(net, 0)
        slot = net.wait_for_slot(net.slot() + 1)
        crowd.split([0, 1])
        net.publish(0, slot, os.urandom(2000), "")
        time.sleep(3)
        net.kill(0, 1)
        net.wipe(0)
        if is_restored:
            shutil.copytree(backup, net.disk(0))
        crowd.heal()
        net.start(0)
        time.sleep(8)
        if has_trigger and not is_restored:
            crowd.say("before the restart, a reader is told", stream_end(net, 4, slot, 8000))
            net.kill(0, how=signal.SIGTERM)
            net.start(0)
            time.sleep(3)
        first = [stream_end(net, node, slot, 8000) for node in (2, 3)]
        net.start(1)
        time.sleep(12)
        assert stream_end(net, 2, slot, 12_000) == "available", "the block has not come"
        crowd.say("the block is available, and its first readers were told", first)
        return "abandoned" not in first


crowd.conclude(trial)
