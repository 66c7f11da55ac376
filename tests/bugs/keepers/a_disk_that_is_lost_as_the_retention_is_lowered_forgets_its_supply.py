"""Two nodes are supplied under a retention of 1,000. In slot 150 all restart with 100.

One of the two comes back on an empty disk. It is ready without the block, which the other has.

Promise: P103, U98, and "a later start with a shorter retention does not shorten" a supply.
Cause: a keeper stores no retention with a record (`Records::insert`, custody/src/pins/records.rs).
Only the owner's old disk can mark it as prolonged, so the keepers end it by the lower retention.

In the control the nodes restart with the same retention.
"""

import os

from steps import conclude, restart, told, walk


def trial(has_trigger):
    with told(4, 1000) as net:
        net.start_all()
        walk(net, range(1, 5))
        block = os.urandom(50_000)
        root = net.supply(1, block)
        net.supply(2, block)
        walk(net, range(5, 150))
        restart(net, net.validators, 100 if has_trigger else 1000, wiped=[1])
        walk(net, range(150, 300))
        net.ready(*net.validators)
        chunks = [net.custody(node, root) for node in net.validators]
        print("chunks at each node:", chunks)
        assert chunks[2] > 0
        return chunks[1] > 0


conclude(trial)
