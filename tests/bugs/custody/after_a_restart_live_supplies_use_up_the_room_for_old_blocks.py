"""Default retention, told slots, four proposers in each. The chain is faster than its `slot_ms`.
Node 0 supplies each block in its own slot, as before a vote. Such blocks take no room, so the node
has room for 400 old ones, and takes one.

After a clean restart it refuses the second old block with 409 `too_many_supplied`. With --control
the node is not restarted."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude


def trial(has_trigger):
    with (
        Network(4, "--told-slots", "--proposers-per-slot", "all") as net,
        ThreadPoolExecutor(4) as pool,
    ):
        net.start_all()

        def propose(node, slot):
            block = os.urandom(300)
            assert net.get(0, net.publish(node, slot, block), 12_000) == block
            net.supply(0, block)

        for slot in range(1, 140):
            net.advance(slot)
            list(pool.map(lambda node: propose(node, slot), net.nodes))
        net.supply(0, b"the first old block")
        time.sleep(3)
        if has_trigger:
            net.kill(0, signal.SIGTERM)
            net.start(0)
            net.advance(slot, [0])
        net.ready([0])
        status, answer = net.call(0, "/v1/blocks", b"the second old block")
        print("the second old block:", status, answer.get("error", ""))
        return status != 409


conclude(trial)
