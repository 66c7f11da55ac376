"""Four of eight validators are behind NAT. One is cut off with two that have addresses, and
the other five certify a block. Asked at once for its header, the one behind NAT says 404, while the
two beside it say "ask again". This is W160 by another route.

Promise: a partitioned node calls no header missing (P18, B12). By docs/known-issues.md, a cut that
is not yet noticed can only make a validator give a root's older header.

Cause: behind NAT, `has_lists` (custody/src/keeper/repairing/knowledge.rs) takes the lists of half
its links for a quorum's. They are newer than the question, but what their senders know is not.

With --control a validator with an address is asked."""

import os
import time

from common import certify, crowd


def trial(has_trigger):
    with crowd.Network(8, "--slot-ms", 1000, schedule=[0], hidden=range(4, 8)) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        node, answers = 7 if has_trigger else 3, []
        for _ in range(10):
            slot = net.wait_for_slot(net.slot() + 1)
            crowd.split([2, 3, 7])
            path = f"/v1/blocks/{net.publish(0, slot, os.urandom(1000))}/header"
            both = crowd.each(lambda asked, it=path: net.call(asked, it)[0], (3, 7))
            crowd.say(both)
            answers.append(both[node])
            crowd.heal()
            crowd.until(lambda it=path: net.call(node, it)[0] == 200, 20, "no header has come")
            time.sleep(4)
            net.ready(net.nodes)
        crowd.say("asked for the header of a certified block, the node says", answers)
        return 404 not in answers


crowd.conclude(trial)
