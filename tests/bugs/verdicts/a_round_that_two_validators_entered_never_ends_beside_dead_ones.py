"""A chain names its proposers, and two of seven are down. The proposer and one other enter a slot,
and the other three skip it. Those never end a reader's wait for it, and answer its list with 503.

With --four there are four validators. The proposer dies after that slot, and one of the two that
have skipped it is restarted. It then waits in the same way, while the other says `missing`.

Promise: nodes that have caught up answer with 30% offline (P3, P8, U61), and a slot is `missing`
"while those who may have its block are away" (docs/embedding.md).

Cause: `Keeper::is_ruled_out` (custody/src/keeper/repairing/doubts.rs) finds no quorum that lacks
the header. It counts a dead proposer only if this process has once read its list. `sight_stream`
(node/src/driver/streams.rs) then keeps the slot `Open`: a disputed header is never `OutOfReach`.

With --control nobody is down."""

import os
import sys
import time

from shared import ask, crowd, stream_end

IS_FOUR = "--four" in sys.argv
SKIPPED = 6


def trial(has_trigger):
    count, dead, dead_from = (4, [0], SKIPPED + 1) if IS_FOUR else (7, [5, 6], 2)
    with crowd.Network(count, "--slot-ms", 1000, "--told-slots", "--told-proposers") as net:
        up, roots = list(net.nodes), {}
        net.start(*up)
        for slot in range(1, 26):
            if slot == dead_from and has_trigger:
                net.kill(*dead)
                up = [node for node in up if node not in dead]
            if slot == 10 and IS_FOUR:
                net.kill(2, how=crowd.signal.SIGTERM)
                net.start(2)
            net.advance(slot, [0, 1] if slot == SKIPPED else up, up[0])
            net.ready(up)
            roots[slot] = net.publish(up[0], slot, os.urandom(2000), "")
            time.sleep(1)
        end = stream_end(net, 2, SKIPPED, 25_000)
        crowd.say("the reader ends with", end, ask(net, 2, SKIPPED, roots[SKIPPED]))
        return end != "timeout"


crowd.conclude(trial)
