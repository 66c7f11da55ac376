"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes. A
founder has 40% of the stake, and 25% from slot 10. At slot 150 another's disk is replaced, and that
node is given the set of the last 100 slots. So is a new follower of it.

A client cuts a certificate of slot 20 down to the founder's receipt. Validators that have the
slot's set refuse it. The follower calls it true.

Promise: no certificate verifies whose signers have a third of the slot's stake or less (P27, U18).

Cause: `UnknownSets::on_chain` (custody/src/view/unknown_sets.rs) has the upstream name the founding
set as its only past one, though it knows of a gap. The follower's `shared_from` then spans the gap.

With --control the upstream is given both sets again.
"""

import time

from steps import Network, certify, conclude, give, new_set, verify, walk


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0, stakes=[2, 4, 2, 2]) as net:
        net.start_all()
        stakes = dict.fromkeys(net.validators, 1)
        sets = [new_set(net, slot, stakes, schedule=[0]) for slot in (10, 30)]
        give(net, net.validators, *sets)
        walk(net, range(1, 3))
        certify(net, 0, 2)
        net.stop(3)
        walk(net, range(3, 21))
        _, whole = certify(net, 0, 20)
        receipts = [it for it in whole["receipts"] if it["signer"] == net.keys[1]]
        cut = whole | {"receipts": receipts, "margin": 0}
        walk(net, range(21, 151))
        net.wipe(3)
        follower = net.follower(3)
        for node, given in (3, sets[1:] if has_trigger else sets), (follower, sets[1:]):
            net.start(node, "--other-followers", 1)
            give(net, [node], *given)
            net.reach(150)
            net.ready(node)
            time.sleep(3)
        walk(net, range(151, 155))
        time.sleep(3)
        assert len(receipts) == 1 and verify(net, 0, cut) == "bad_certificate"
        status, answer = net.call(follower, "/v1/certificates/verify", cut)
        print(status, answer)
        return status != 200


conclude(trial)
