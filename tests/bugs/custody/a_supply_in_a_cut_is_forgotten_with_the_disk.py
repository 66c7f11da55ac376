"""A validator that is cut off confirms a supply, and loses its disk before the cut ends. It is then
ready without the block, though a peer has it.

Promise: B14, P103 and U98.
Cause: with no live keeper, `Outbox::settle` answered the supply at once.

In the control the node is not cut off.
"""

import os
import time

from nodes import Network, conclude, cut


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all()
        root = net.supply(1, block := os.urandom(50_000))
        if has_trigger:
            cut(0)
        status, answer = net.call(0, "/v1/blocks", block)
        print("the supply gives", status, answer)
        net.kill(0)
        net.wipe(0)
        if has_trigger:
            cut(0, False)
        net.start(0)
        net.ready([0])
        time.sleep(2)
        return (status == 503 and has_trigger) or bool(net.custody(0, root))


conclude(trial)
