"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes. It
begins a new set at slot 30. At slot 150 a validator with over two thirds of the stake restarts with
its disk. It then says 409 `no_validator_set` of a certificate that it verified a moment before.

Promise: a retained block's certificate is verified by its slot's set (U7, U18). A restart never
costs a right answer (B12).

Cause: `shared_from` (custody/src/view/unknown_sets.rs) needs peers with over a third of the stake,
which this node cannot have even if all of them agree.

With --control it has 60%.
"""

import time

from steps import Network, certify, conclude, verify, walk


def trial(has_trigger):
    stakes = [2, 2, 2, 14 if has_trigger else 9]
    with Network(4, "--told-slots", "--schedule", 0, stakes=stakes) as net:
        net.start_all()
        walk(net, range(1, 11))
        _, certificate = certify(net, 0, 10)
        net.change_roster("--schedule", 1, "--at-slot", 30)
        walk(net, range(11, 151))
        assert verify(net, 3, certificate) == "true"
        net.stop(3)
        net.start(3)
        net.reach(150)
        net.ready(3)
        time.sleep(10)
        verdicts = [verify(net, node, certificate) for node in net.validators]
        print(verdicts)
        return verdicts[3] == "true"


conclude(trial)
