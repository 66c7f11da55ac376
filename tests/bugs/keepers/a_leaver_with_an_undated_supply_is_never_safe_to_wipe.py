"""A validator is stopped just after a supply, leaves the set, and is started 260 slots later.

Its drain does not end, however far the chain goes on.

Promise: U94.
Cause: the pin still waits for a poll, which no peer answers any more. `review_debts`
(custody/src/keeper/handover.rs) ends no undated debt, and the refusals' slot dates no pin.

In the control it is stopped 1.5 s after the supply.
"""

import os

from steps import conclude, drains, told, walk


def trial(has_trigger):
    with told(5, 100) as net:
        net.start_all()
        net.change_roster("--remove", net.keys[4], "--at-slot", 40)
        walk(net, range(1, 18))
        net.supply(4, os.urandom(5000))
        walk(net, [] if has_trigger else range(18, 33))
        net.stop(4)
        walk(net, range(33, 300))
        net.start(4)
        drains(net, 4, 5)
        walk(net, range(300, 550))
        return drains(net, 4, 20)


conclude(trial)
