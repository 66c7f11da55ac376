"""A proposer of seven is cut off with one other validator, which gets its block. The proposer
returns first, on a new disk. Readers are told that the slot is over and has no block. Then the
other returns, and a second reader gets the block.

Promise: `abandoned` is final, and the end for a block that may yet come is `missing` (U61).

Cause: `Parts::known_before` (custody/src/custody/closing.rs) takes any list of the proposer's for
all that it has signed, even one whose `Coverage::emptied_in` says that it has forgotten the slot.

With --control the proposer keeps its disk."""

import os
import time

from questions import certify, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        slot = net.wait_for_slot(net.slot() + 1)
        crowd.split([0, 1])
        net.publish(0, slot, os.urandom(2000), "")
        time.sleep(3)
        net.kill(0)
        if has_trigger:
            net.wipe(0)
        net.kill(1)
        crowd.heal()
        net.start(0)
        time.sleep(8)
        first = [stream_end(net, node, slot, 8000) for node in (2, 3)]
        net.start(1)
        time.sleep(12)
        assert stream_end(net, 2, slot, 12_000) == "available", "the block has not come"
        crowd.say("the block is available, and its first readers were told", first)
        return "abandoned" not in first


crowd.conclude(trial)
