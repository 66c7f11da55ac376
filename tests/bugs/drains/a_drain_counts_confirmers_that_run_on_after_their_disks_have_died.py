"""Node 0 hands a supply over. Its confirmers' disks then die, and their processes stay up.

They report the fault and list no chunk. Twenty seconds later a new `swell drain` still succeeds at
node 0, which has the only copy. It is wiped, the others get new disks, and the block is gone.

Promise: P94, U94.
Cause: a confirmation ends only with its signer's link (`Drain::on_link_down`). A node that has
lost a block (`Keeper::on_lost`) does not tell the drainer, which never asks again.

In the control the disks stay sound.
"""

import os
import time

from rig import Network, conclude, drains


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all()
        block = os.urandom(50_000)
        root = net.supply(0, block)
        assert drains(net, 0, 30)
        time.sleep(3)
        dying = [node for node in (1, 2, 3) if has_trigger and net.custody(node, root)]
        for node in dying:
            net.disk(node).rename(net.homes[node] / "dead")
            # A file in its place keeps the node from making the directory again.
            net.disk(node).touch()
        time.sleep(20)
        print("chunks at each node:", [net.custody(node, root) for node in net.validators])
        if not drains(net, 0, 10):
            return has_trigger
        net.stop(0)
        net.wipe(0)
        for node in dying:
            net.stop(node)
            net.disk(node).unlink()
        for node in (0, *dying):
            net.start(node)
        net.ready(*net.validators)
        got = net.get(3, root, 13_000)
        print("a get gives", "the block" if got == block else got)
        return got == block


conclude(trial)
