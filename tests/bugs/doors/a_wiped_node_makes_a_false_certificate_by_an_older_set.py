"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes. A
founder has 40% of the stake, and 25% from slot 10. At slot 150 its disk is replaced, and it is
given the set of the last 100 slots. Asked for the certificate of a block of slot 20, it gives one
that it has signed alone, by the founding set. Every other node calls that forged.

With --rich-proposer it is the block's proposer that once was rich. The answer is then the final 409
`cannot_disperse`, though the block has a certificate.

Promise: once over a third of the stake name a set that a node lacks, it certifies nothing in that
set's slots (P33). An empty disk never costs a right answer (B12, B13).

Cause: since the fix of W124 the node takes the header, but `Membership::may_certify`
(types/src/membership/trust.rs) does not ask `is_in_lacked_past`.

With --control it is given both sets again.
"""

import sys
import time

from steps import Network, certify, conclude, give, new_set, verify, walk


def trial(has_trigger):
    founding = [1, 9, 1, 1] if "--rich-proposer" in sys.argv else [2, 2, 2, 4]
    with Network(4, "--told-slots", "--schedule", 0, stakes=founding) as net:
        net.start_all()
        stakes = dict.fromkeys(net.validators, 1)
        sets = [new_set(net, slot, stakes, schedule=[1]) for slot in (10, 30)]
        give(net, net.validators, *sets)
        walk(net, range(1, 21))
        root, _ = certify(net, 1, 20)
        walk(net, range(21, 151))
        net.stop(3)
        net.wipe(3)
        net.start(3)
        give(net, [3], *(sets[1:] if has_trigger else sets))
        net.reach(150)
        net.ready(3)
        time.sleep(5)
        status, answer = net.call(3, f"/v1/blocks/{root}/certificate")
        print(status, answer.get("aggregate") or answer.get("error") or "receipts")
        if status != 200:
            return answer["error"] != "cannot_disperse"
        verdicts = [verify(net, node, answer) for node in range(3)]
        print("the others say:", verdicts)
        return "bad_certificate" not in verdicts


conclude(trial)
