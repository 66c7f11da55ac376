"""A DAG mempool runs faster than its estimate of a slot, with the default retention of ten minutes.
Nothing fails.

Seconds after a slot's blocks were certified, its list is 404 `expired` at every node, though each
node still owes and serves those blocks. With `--control` the chain stops within the number of slots
that ten minutes would have."""

import os
import time

from dag import ASK_AGAIN, Network, conclude, word


def trial(has_trigger):
    with Network(4, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 1000) as network:
        network.start_all()
        began, roots = time.monotonic(), {}
        for slot in range(1, 700 if has_trigger else 500):
            network.each(lambda node: network.tell(node, slot))
            roots[slot] = network.each(lambda node: network.publish(node, slot, os.urandom(2000)))
        age = time.monotonic() - began
        assert age < 500, "the chain was too slow"
        lists = [network.call(node, "/v1/slots/5/blocks") for node in network.nodes]
        print(
            f"slot 5 is {age:.0f} s old. Chunks of its first block in custody:",
            [network.custody(node, roots[5][0]) for node in network.nodes],
        )
        print("its list at each node:", list(map(word, lists)))
        return all(
            status in ASK_AGAIN or (status == 200 and len(answer["blocks"]) == 4)
            for status, answer in lists
        )


conclude(trial)
