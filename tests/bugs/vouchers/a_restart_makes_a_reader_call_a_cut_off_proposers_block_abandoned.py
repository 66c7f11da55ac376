"""A chain names its proposers. One publishes on time, as its link fails. Another validator is
restarted, and the chain goes on. A reader there that names no proposer is told that the slot is
over and has no block, while the others say `missing`. The link returns, and the one call to
publish gets its certificate.

Promise: cutting off or restarting a node never costs a right answer. `abandoned` is final, and the
end for a block that may yet come is `missing` (U61).

Cause: `Driver::sight_stream` (node/src/driver/streams.rs) takes a slot with no known proposer for
one whose proposer has passed it: `proposer.map_or(Some(true), ..)`. A restart forgets the names.

With --control there is no restart."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from questions import crowd, stream_end


def trial(has_trigger):
    flags = "--slot-ms", 1000, "--told-slots", "--told-proposers"
    with ThreadPoolExecutor() as pool, crowd.Network(4, *flags) as net:
        net.start(*net.nodes)
        for slot in range(1, 7):
            net.advance(slot, net.nodes, 0)
            net.ready(net.nodes)
            time.sleep(0.5)
            if slot == 5:
                net.publish(0, slot, b"an earlier block")
        crowd.split([0])
        query = "?wait=dispersed&timeout_ms=35000"
        publishing = pool.submit(net.publish, 0, slot, os.urandom(2000), query)
        if has_trigger:
            net.kill(3)
            net.start(3)
        for later in range(slot + 1, slot + 7):
            time.sleep(1)
            net.advance(later, net.nodes, 1)
        ends = crowd.each(lambda node: stream_end(net, node, slot, 8000), [1, 2, 3])
        crowd.heal()
        crowd.say("readers were told", ends, "and then", publishing.result(), "was certified")
        return "abandoned" not in ends.values()


crowd.conclude(trial)
