"""A proposer is cut off, and its operator starts the key on another host. The first host still has
its grants for 20 s, and goes on publishing. The second has no grant and is not ready, yet signs
that the key has no block in those slots, so readers are told `abandoned`. The cut ends after 14 s,
and every one of those blocks is available.

Promise: cutting off a node never costs a right answer (B12). `abandoned` is final. "A process signs
only while a quorum has granted it the key" (docs/guarantees.md).

Cause: `give_word` (custody/src/custody/closing.rs) needs no grant, and `sole_proposer_from`
(keeper/repairing/attendance.rs) counts from the start, not from the end of the last host's grants.

With --control no second host is started."""

import os
from concurrent.futures import ThreadPoolExecutor

from common import certify, crowd, stream_end


def trial(has_trigger):
    with ThreadPoolExecutor(16) as pool, crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        first, readers = net.wait_for_slot(net.slot() + 1), {}
        crowd.split([0])
        if has_trigger:
            net.start(net.add(0))
        for slot in range(first + 1, first + 10):
            net.wait_for_slot(slot)
            if net.call(0, f"/v1/slots/{slot}/block", os.urandom(1000))[0] == 200:
                readers[slot] = pool.submit(stream_end, net, 1, slot, 8000)
        ends = [reader.result() for reader in readers.values()]
        crowd.heal()
        crowd.until(
            lambda: all(stream_end(net, 1, slot) == "available" for slot in readers),
            45,
            "the blocks have not come",
        )
        crowd.say("the blocks are available, and their first readers were told", ends)
        return "abandoned" not in ends


crowd.conclude(trial)
