"""A block is certified under a retention of 1,000 while a follower is down. All restart with 100,
and one of its four upstreams stays down. The follower is ready, and calls the header missing and
the slot expired, while the other three upstreams give both.

With --validator it is a validator that was down, and it returns within the lower retention.

Promise: P13, P104, U12, U17, "a block stays owed for the retention under which it was confirmed",
and one upstream that works is enough.
Cause: `was_retention_longer` (custody/src/keeper/judging/prolonged.rs) needs the word of every
upstream. A validator needs a third, but after the first list its digests are equal.

In the control all upstreams are up, or the validator returns after the lower retention.
"""

import sys

from shared import steps

IS_VALIDATOR = "--validator" in sys.argv
PLACES = ("--other-followers", 1)


def trial(has_trigger):
    with steps.told(4, 1000, slot_ms=50) as net:
        net.start_all(*PLACES)
        away = 3 if IS_VALIDATOR else net.follower(*net.validators)
        if not IS_VALIDATOR:
            net.start(away)
        steps.walk(net, range(1, 10))
        net.ready(away)
        net.stop(away)
        slot, root = steps.certify(net, range(10, 30))
        lowered_in = 40 if IS_VALIDATOR and has_trigger else 200
        steps.walk(net, range(30, lowered_in))
        net.set("retained_slots", 100)
        for node in list(net.process):
            net.stop(node)
        for node in range(3 if IS_VALIDATOR or has_trigger else 4):
            net.start(node, *PLACES)
        steps.walk(net, range(lowered_in, lowered_in + 30))
        net.start(away)
        steps.walk(net, range(lowered_in + 30, 440))
        net.ready(away)
        for node in (0, away):
            said = [net.header(node, root), net.listed(node, slot), net.read(node, slot)]
            print(f"header, list and a reader's end at node {node}:", said)
        return "missing" not in said and "expired" not in said


steps.conclude(trial)
