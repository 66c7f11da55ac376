"""A ready node says that a slot has expired, though it and all its peers owe and hold the block.

The chain tells its slots. `retained_slots` is raised from 100 to 5,000, and the last node restarts
150 slots after the others. It fetches again the blocks that it has deleted meanwhile. But their
slots' lists say `expired` from then on. A while with an old roster does the same.

Promise: P9 and P13.
Cause: `retained_from` (custody/src/keeper/expiry/terms.rs) takes the stored `deleted_before` for
the start of the retention. Where only slots count, `is_slot_expired` then says yes even of a slot
whose claim is owed, since `aged` and `aged_slot` are both `Slot::MAX`.

In the control all four get the new roster together.
"""

import os
import time

from rigs import network, restart_with_retention


def trial(has_trigger):
    flags = ("--told-slots", "--slot-ms", 100, "--retained-slots", 100, "--schedule", 0)
    with network.Network(4, *flags) as net:
        roots = {}

        def run(slots):
            for slot in slots:
                net.reach(slot)
                time.sleep(0.1)
                if slot % 10 == 0:
                    roots[slot] = net.publish(0, slot, os.urandom(1000))

        def raise_retention(nodes, slot):
            restart_with_retention(net, nodes, 5000)
            net.reach(slot)
            net.ready(*nodes)

        net.start_all()
        run(range(1, 22))
        raise_retention([0, 1, 2] if has_trigger else net.validators, 22)
        run(range(23, 172))
        raise_retention([3], 172)
        run(range(173, 200))
        lists = [net.listed(node, 30) for node in net.validators]
        print("chunks of slot 30:", [net.custody(node, roots[30]) for node in net.validators])
        print("it is listed:", [it == [roots[30]] or it for it in lists])
        return lists[3] == [roots[30]]


network.conclude(trial)
