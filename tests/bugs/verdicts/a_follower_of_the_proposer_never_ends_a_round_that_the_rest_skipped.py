"""A chain names its proposers, and a follower has the four validators as its upstreams. Only the
proposer enters one slot, and publishes there. Nothing fails. The other validators tell a reader
`missing`, but the follower never ends its reader's wait.

With --down every validator enters the slot, and the block is certified. Only the follower skips it,
and one upstream is down. Its reader again waits for ever, though three upstreams list the block.

Promise: a follower answers as its upstreams do, and one that works is enough (P3, P8, U61).

Cause: a follower accepts an unnamed header only from all upstreams (`Keeper::support`,
custody/src/keeper/judging.rs), and rules it out only if none lists it (`rules_out`, disputes.rs).
In between, `sight_stream` (node/src/driver/streams.rs) keeps the slot `Open`.

With --control the follower has only validators 1 and 2 as its upstreams."""

import os
import sys
import time

from shared import crowd, stream_end

IS_DOWN = "--down" in sys.argv
SKIPPED = 6


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, "--told-slots", "--told-proposers") as net:
        net.flags = {node: ["--other-followers", 1] for node in net.nodes}
        follower = net.add_follower(*(net.nodes if has_trigger else [1, 2]))
        up = [*net.nodes, follower]
        net.start(*up)
        for slot in range(1, 20):
            if slot == 3 and IS_DOWN:
                net.kill(up.pop(3))
            net.advance(slot, up if slot != SKIPPED else up[:3] if IS_DOWN else [0], 0)
            net.ready(up)
            net.publish(0, slot, os.urandom(2000), "?wait=dispersed" if IS_DOWN else "")
            time.sleep(1)
        ends = crowd.each(lambda node: stream_end(net, node, SKIPPED, 30_000), up)
        crowd.say(f"readers are told, where node {follower} is the follower:", ends)
        assert ends[1] != "timeout", "the upstream has no verdict either"
        return ends[follower] != "timeout"


crowd.conclude(trial)
