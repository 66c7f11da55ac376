"""Three of ten validators are down, and slots last half a second. A client at a follower reads the
slots in order. Each slot of a dead proposer costs it 4 s, however old the slot is, so it falls ever
further behind. At a validator the same client keeps up.

Promise: with 30% offline, a reader gets each block as it arrives, and a retained one within 12 s.

Cause: `Parts::has_heard_proposer` (custody/src/custody/closing.rs). `is_gone` is never true at a
follower, between validators behind NAT, or in a large set, so each inquiry waits out `PATIENCE`.
The wait for one dead proposer outlasts the memory of the last, which is half as long.

With --control the three are up, and only publish nothing."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from questions import crowd, stream_end

SILENT = (2, 5, 8)


def trial(has_trigger):
    network = crowd.Network(10, "--slot-ms", 500, schedule=list(range(10)))
    with ThreadPoolExecutor(8) as pool, network as net:
        net.flags[0] = ["--other-followers", 1]
        follower = net.add_follower(0)
        net.start(*net.nodes, follower)
        net.ready([*net.nodes, follower])
        if has_trigger:
            net.kill(*SILENT)
        first = net.slot() + 30
        slots = range(first, first + 50)

        def read(node):
            for slot in slots:
                stream_end(net, node, slot, 30_000)
            return round(time.time() - net.genesis - slot * net.slot_s, 1)

        readers = [pool.submit(read, node) for node in (1, follower)]
        for slot in slots:
            if net.wait_for_slot(slot) % 10 not in SILENT:
                net.call(slot % 10, f"/v1/slots/{slot}/block", os.urandom(2000))
        lags = [reader.result() for reader in readers]
        crowd.say("after 25 s of slots, a validator's reader and the follower's lag by", lags)
        return max(lags) < 12


crowd.conclude(trial)
