"""A chain tells its nodes a slot that is far too high. They are restarted in the right slot, as the
manual says, and publish again. From then on the reader of every empty slot is told `missing`,
though its proposer is up, ready, and has run since long before that slot.

Promise: a restart in the right slot undoes a false jump (docs/guarantees.md). A slot is `missing`
only if its proposer is silent, was never named or has restarted since (docs/embedding.md).

Cause: `follow_start` (custody/src/keeper/repairing/attendance.rs) sets `started_in` to
`view.reached`, which still has the jump, and never lowers it.

With --control the nodes are restarted with no jump."""

import os
import signal
import time

from common import crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 2000, "--told-slots", schedule=[0]) as net:
        net.start(*net.nodes)
        net.advance(1, net.nodes)
        net.ready(net.nodes)
        net.publish(0, 1, os.urandom(1000))
        if has_trigger:
            net.advance(100_000, net.nodes)
        time.sleep(5)
        net.kill(*net.nodes, how=signal.SIGTERM)
        net.start(*net.nodes)
        for slot in range(2, 160):
            net.advance(slot, net.nodes)
            net.ready(net.nodes)
            time.sleep(0.1)
            if slot % 8 == 0:
                net.publish(0, slot, os.urandom(1000))
        ends = [stream_end(net, node, 150, 8000) for node in net.nodes]
        crowd.say("the readers of an empty slot are told", ends)
        return set(ends) == {"abandoned"}


crowd.conclude(trial)
