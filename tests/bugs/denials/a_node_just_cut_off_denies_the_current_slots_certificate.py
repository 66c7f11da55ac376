"""A validator is cut off, and the others certify a block in the current slot. Asked at once for its
certificate by root alone, the validator rightly says "ask again". If the call also names the slot
and the proposer, it says 404. This is W160 by another route.

Promise: a partitioned node calls no header missing (P18, B12). By docs/known-issues.md, a cut that
is not yet noticed can only make a validator give a root's older header.

Cause: such a call has `Subject::Slot` (node/src/handle, the certificate's wait for lists), and
`is_denial` (custody/src/custody/mod.rs) is false for the current slot and later ones.

With --control the call names the root alone."""

import os
import time

from common import certify, crowd


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 2000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        answers = []
        for _ in range(3):
            slot = net.wait_for_slot(net.slot() + 1)
            crowd.split([3])
            path = f"/v1/blocks/{net.publish(0, slot, os.urandom(1000))}/certificate?"
            path += f"slot={slot}&proposer={net.keys[0]}&" if has_trigger else ""
            answers.append(net.call(3, path + "timeout_ms=50")[0])
            crowd.heal()
            time.sleep(3)
            net.ready(net.nodes)
            assert net.call(3, path + "timeout_ms=12000")[0] == 200, "no certificate has come"
        crowd.say("asked for a certificate that exists, the node says", answers)
        return 404 not in answers


crowd.conclude(trial)
