"""A validator is supplied under a retention of 1,000, and leaves in slot 20. All restart with 100.

In slot 200 it is up and lists the block, and the validators call the block missing.

Promise: P10, U45, and "a later start with a shorter retention does not shorten" a supply.
Cause: `Membership::admits` goes by the present retention, so no validator links to the leaver.

In the control the nodes restart with the same retention.
"""

import os

from steps import conclude, gives, restart, told, walk


def trial(has_trigger):
    with told(5, 1000) as net:
        net.start_all()
        walk(net, range(1, 8))
        root = net.supply(4, os.urandom(50_000))
        net.change_roster("--remove", net.keys[4], "--at-slot", 20)
        walk(net, range(8, 30))
        restart(net, net.validators, 100 if has_trigger else 1000)
        walk(net, range(30, 200))
        assert net.custody(4, root) > 0
        return gives(net, 0, root)


conclude(trial)
