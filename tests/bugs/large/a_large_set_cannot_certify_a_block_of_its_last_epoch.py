"""Of 200 equal validators, half are behind NAT and 30% are offline. All 140 that are up (70%) hold
a block, and a `two_thirds` certificate comes at once. Then an epoch begins, with the same
validators and a new seed. The block is still retained and the same 140 are up, but nodes now wait
for that certificate in vain.

In the control no epoch begins."""

import os
import time

from crowd import Network, conclude, each, say

COUNT, NEXT_EPOCH = 200, 25


def trial(has_new_epoch):
    everybody = list(range(COUNT))
    epochs = [(0, everybody, [0])] + [(NEXT_EPOCH, everybody, [0])] * has_new_epoch
    with Network(
        COUNT, "--slot-ms", 2000, hidden=[i for i in everybody if i % 20 >= 10], epochs=epochs
    ) as net:

        def gather(node):
            began = time.monotonic()
            status, _ = net.call(
                node, f"/v1/blocks/{root}/certificate?threshold=two_thirds&timeout_ms=30000"
            )
            say(
                f"slot {net.slot()}: node {node} answers {status} after"
                f" {time.monotonic() - began:.1f} s"
            )
            return status == 200

        up = everybody[:140]
        net.start(*up)
        net.ready(up)
        assert net.slot() < NEXT_EPOCH - 4, "the start took too long"
        block = os.urandom(20_000)
        root = net.publish(0, net.wait_for_slot(NEXT_EPOCH - 4), block)
        assert all(
            it == block for it in each(lambda node: net.get(node, root, 12_000), up).values()
        )
        assert gather(1)
        net.wait_for_slot(NEXT_EPOCH + 20)
        is_kept = all(gather(node) for node in (2, 19, 3))
        assert all(it >= 32 for it in each(lambda node: net.custody(node, root), up).values())
        say("all 140 still list the whole block")
        return is_kept


conclude(trial)
