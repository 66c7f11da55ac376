"""A chain without BLS keys runs faster than its estimate of a slot, with the default retention.
Nothing fails.

A block that is under a minute old is in custody at all four validators, but only its proposer,
which has stored one, can give a certificate. With `--control` the chain stops within the number of
slots that ten minutes would have."""

import os
import time

from dag import Network, conclude, word


def trial(has_trigger):
    with Network(
        4, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 1000, bls=False
    ) as network:
        network.start_all()
        began, roots = time.monotonic(), {}
        for slot in range(1, 700 if has_trigger else 500):
            network.each(lambda node: network.tell(node, slot))
            roots[slot] = network.each(lambda node: network.publish(node, slot, os.urandom(2000)))
        # A node has a block's live record for 30 s.
        time.sleep(max(0, began + 40 - time.monotonic()))
        age, root = time.monotonic() - began, roots[5][0]
        assert age < 500, "the chain was too slow"
        print(
            f"the block is {age:.0f} s old. Chunks in custody:",
            [network.custody(node, root) for node in network.nodes],
        )
        answers = network.each(
            lambda node: network.certificate(node, root, slot=5, timeout_ms=15000)
        )
        print("its certificate at each node:", list(map(word, answers)))
        return all(status == 200 for status, _ in answers)


conclude(trial)
