"""Default retention, told slots, no fault. The chain runs faster than its `slot_ms`, so it "still
has the ten minutes".

Seconds after a block was certified, `/v1/slots/SLOT/blocks` says 404 `expired` at nodes that list
it in `/custody`. With --control the chain goes on for only 90 slots."""

import os
import time

from nodes import Network, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0,1,2,3") as net:
        net.start_all()
        net.advance(4)
        block = os.urandom(100_000)
        root, began = net.publish(0, 4, block), time.monotonic()
        for slot in range(5, 125 if has_trigger else 95):
            net.advance(slot)
            net.publish(slot % 4, slot, os.urandom(1000))
        kept = True
        for node in net.nodes:
            status, answer = net.call(node, "/v1/slots/4/blocks")
            chunks = net.custody(node, root)
            assert chunks and net.get(node, root, slot=4) == block, "the block is not retained"
            print(
                f"node {node}, {time.monotonic() - began:.0f} s after the publish, with {chunks}"
                f" chunks in custody: {status}"
                f" {answer.get('error') or [b['state'] for b in answer['blocks']]}"
            )
            kept &= status in (429, 503) or (
                status == 200 and root in [b["root"] for b in answer["blocks"]]
            )
        return kept


conclude(trial)
