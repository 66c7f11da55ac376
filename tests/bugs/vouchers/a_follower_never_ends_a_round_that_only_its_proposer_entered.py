"""A chain names its proposers. Only the proposer enters one slot, and publishes there. The other
validators skip that slot, so the block has no certificate, and they soon say that the slot is
empty. Nothing fails. Yet a follower of one of them answers that slot's list with 503, and never
ends a reader's wait, for as long as the slot is retained.

Promise: a follower that has caught up answers as its upstream does (P3, P8, U61).

Cause: the upstream keeps a copy of the block, and lists its header as one that it does not vouch
for. `Keeper::rules_out` (custody/src/keeper/repairing/disputes.rs) lets a follower rule out only a
header that no upstream lists, even if the lister has itself ruled it out.

With --control the proposer publishes nothing."""

import os
import time

from questions import ask, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, "--told-slots", "--told-proposers") as net:
        net.flags[1] = ["--other-followers", 1]
        follower = net.add_follower(1)
        everyone, skipped, root = [*net.nodes, follower], 6, "ab" * 32
        net.start(*everyone)
        for slot in range(1, 40):
            net.advance(slot, [0] if slot == skipped else everyone, 0)
            net.ready(everyone)
            if slot != skipped:
                net.publish(0, slot, os.urandom(2000))
            elif has_trigger:
                root = net.publish(0, slot, os.urandom(2000), "")
            time.sleep(1)

        def answers(node):
            return ask(net, node, skipped, root) | {"end": stream_end(net, node, skipped, 12_000)}

        seen = crowd.each(answers, everyone[1:])
        crowd.say(f"of slot {skipped}, where node {follower} is the follower:", seen)
        assert seen[1]["end"] != "timeout", "the upstream has no verdict either"
        return seen[follower]["end"] != "timeout"


crowd.conclude(trial)
