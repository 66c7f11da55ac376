"""A chain names its proposers, and one of four is down. Only the proposer enters one slot,
and publishes there. The other two skip it, so the block can have no certificate. They answer that
slot's list with 503, and never end a reader's wait, until the fourth returns or the slot expires.

Promise: nodes that have caught up answer with 30% offline (P3, P8, U61).

Cause: `Keeper::is_ruled_out` (custody/src/keeper/repairing/doubts.rs) needs two thirds of the stake
to lack the header. It counts the proposer against that, though a proposer signs no receipt.

With --control all four are up."""

import os
import time

from questions import ask, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, "--told-slots", "--told-proposers") as net:
        up, skipped, roots = list(net.nodes), 6, {}
        net.start(*up)
        for slot in range(1, 30):
            if slot == 2 and has_trigger:
                net.kill(up.pop())
            net.advance(slot, [0] if slot == skipped else up, 0)
            net.ready(up)
            roots[slot] = net.publish(0, slot, os.urandom(2000), "")
            time.sleep(1)

        def answers(node):
            end = stream_end(net, node, skipped, 12_000)
            return ask(net, node, skipped, roots[skipped]) | {"end": end}

        seen = crowd.each(answers, [1, 2])
        crowd.say(f"of slot {skipped}:", seen)
        return all(it["end"] != "timeout" for it in seen.values())


crowd.conclude(trial)
