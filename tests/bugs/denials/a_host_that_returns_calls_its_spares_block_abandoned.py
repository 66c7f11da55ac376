"""A proposer is cut off, and its hot spare takes over. Then the spare is cut off as it publishes,
and the first host returns. That host signs that its key has no block for the slot, so readers are
told `abandoned`. The spare returns, and the block is available. No disk is lost.

With --cold the second host is started only after the cut, so the two have not met.

Promise: cutting off a node never costs a right answer (B12). `abandoned` is final, and the end for
a block that may yet come is `missing`.

Cause: `sole_proposer_from` (custody/src/keeper/repairing/attendance.rs) ignores `returned_in`,
unlike `has_watched`. So a process speaks for the slots of its own outage.

With --control the first host stays cut off while the readers ask."""

import os
import signal
import sys
import time

from common import certify, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        spare = net.add(0)
        if "--cold" in sys.argv:
            crowd.split([0])
            net.start(spare)
        else:
            net.start(spare)
            time.sleep(5)
            crowd.split([0])
        net.ready([spare])
        time.sleep(3)
        certify(net, spare)
        slot = net.wait_for_slot(net.slot() + 1)
        crowd.split([spare])
        net.publish(spare, slot, os.urandom(1000), "")
        time.sleep(3)
        # The spare is held still, so that it cannot use the moment between two sets of rules.
        net.process[spare].send_signal(signal.SIGSTOP)
        if has_trigger:
            crowd.heal()
            crowd.split([spare])
        net.process[spare].send_signal(signal.SIGCONT)
        time.sleep(8)
        first = [stream_end(net, node, slot, 8000) for node in (1, 2, 3)]
        crowd.heal()
        crowd.until(lambda: stream_end(net, 1, slot) == "available", 45, "the block has not come")
        crowd.say("the block is available, and its first readers were told", first)
        return "abandoned" not in first


crowd.conclude(trial)
