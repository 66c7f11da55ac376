"""Seven validators certify a block in round 0. Two of them also enter round 1, where the same
bytes are proposed again. Later two others are restarted cleanly, one after the other. All seven are
up and ready, yet from then on most that skipped round 1 answer 503 for that block's header, and
for its certificate unless the call names the slot. Before the restarts they gave both.

Promise: any validator gathers a certificate for any retained block (P36). docs/known-issues.md
excuses only the list of such a round.

Cause: `is_ruled_out` (custody/src/keeper/repairing/doubts.rs) no longer counts a restarted
validator against round 1's header, and `Keeper::dispute` (disputes.rs) withholds a root's accepted
header while a later one is not ruled out. Nothing ends that before the slot expires.

With --control no validator is restarted."""

import os
import signal
import time

from common import crowd

ROUNDS = 1000
FLAGS = ["--slot-ms", 1000, "--told-slots", "--told-proposers", "--rounds-per-height", ROUNDS]


def trial(has_trigger):
    with crowd.Network(7, *FLAGS) as net:

        def decide(heights, block=None):
            for height in heights:
                time.sleep(0.7)
                net.advance(height * ROUNDS, net.nodes, 0)
                net.ready(net.nodes)
                root = net.publish(0, height * ROUNDS, block or os.urandom(1000))
            return root

        def ask(node):
            paths = ("header", "certificate?timeout_ms=12000")
            return [net.call(node, f"/v1/blocks/{root}/{path}")[0] for path in paths]

        net.start(*net.nodes)
        decide(range(1, 4))
        block = os.urandom(1000)
        root = decide([4], block)
        net.advance(4 * ROUNDS + 1, [0, 1], 1)
        net.publish(1, 4 * ROUNDS + 1, block, "")
        decide(range(5, 14))
        assert ask(2) == [200, 200]
        for node in (5, 6) if has_trigger else ():
            net.kill(node, how=signal.SIGTERM)
            net.start(node)
            net.advance(13 * ROUNDS, [node], 0)
            net.ready([node])
        decide(range(14, 50))
        answers = crowd.each(ask, range(2, 7))
        crowd.say("asked for the header and the certificate, nodes say", answers)
        return all(it == [200, 200] for it in answers.values())


crowd.conclude(trial)
