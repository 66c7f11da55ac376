"""Two proposers have certified blocks in one slot. Node 3 is killed between them, and comes back
after the retention.

It lists the slot without the second block, and calls that block abandoned. Its peers say `expired`.
With `--control` it is killed after both."""

import os
import time

from slots import Network, answers, conclude, says_there_was_none, until


def trial(has_trigger):
    flags = "--proposers-per-slot", "all", "--slot-ms", 300, "--retained-slots", 100
    with Network(4, *flags) as net:
        net.start_all()
        time.sleep(5)
        slot = int((time.time() - net.genesis) / 0.3) + 3
        first = net.publish(0, slot, os.urandom(1000))
        until(lambda: net.custody(3, first), 5, "node 3 lacks the first block")
        if has_trigger:
            net.kill(3)
        second = net.publish(1, slot, os.urandom(1000))
        if not has_trigger:
            until(lambda: net.custody(3, second), 5, "node 3 lacks the second block")
            net.kill(3)
        time.sleep(40)
        net.start(3)
        net.ready([3])
        time.sleep(2)
        said = answers(net, 3, slot, second, 1)
        print("node 3:", said, "\nnode 2:", answers(net, 2, slot, second, 1))
        return not says_there_was_none(said)


conclude(trial)
