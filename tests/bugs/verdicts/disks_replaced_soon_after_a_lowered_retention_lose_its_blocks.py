"""A block is certified under a retention of 1,000, and in slot 20 all nodes restart with 200.

The disks are replaced one by one, each after the last is ready, while the lower retention still
covers the block. By slot 300 it is gone from every disk.
With --one only one disk is replaced, and that node drops the block which its peers still owe.

Promise: P103, U98, and "a block stays owed for the retention under which it was confirmed".
Cause: `prolong_copy` (custody/src/keeper/judging/prolonged.rs) takes a stated term only once over
a third has stated one. But the first list makes the digests equal, so no other peer lists anything.
It also drops the terms of headers that are listed before the chain has told the node its slot.

In the control the disks are kept.
"""

import sys

from shared import steps

IS_ONE = "--one" in sys.argv


def trial(has_trigger):
    with steps.told(4, 1000) as net:
        net.start_all()
        _, root = steps.certify(net, range(1, 10))
        steps.walk(net, range(10, 20))
        steps.restart(net, net.validators, 200)
        steps.walk(net, range(20, 30))
        net.ready(*net.validators)
        for node in net.validators:
            if has_trigger and (node == 0 or not IS_ONE):
                steps.restart(net, [node], wiped=[node])
            steps.walk(net, range(30 + 30 * node, 60 + 30 * node))
            net.ready(node)
            assert net.custody(node, root) > 0
        steps.walk(net, range(150, 301))
        print("chunks at each node:", [net.custody(it, root) for it in net.validators])
        return net.custody(0, root) > 0 if IS_ONE else steps.gives(net, 0, root)


steps.conclude(trial)
