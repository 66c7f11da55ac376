"""The default retention is ten minutes, also where the chain runs faster than its slot duration. A
validator is away for 110 fast slots. Seconds later, no reader and no list of a slot's blocks may
say `expired` of a block that is still owed. --control runs only 50 slots."""

import os
import time

from slices import Network, Reader, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0") as network:
        network.start_all(slot=1)
        network.kill(3)
        block, began, last = os.urandom(300_000), time.monotonic(), 112 if has_trigger else 52
        network.advance(2, [0, 1, 2])
        root = network.publish(0, 2, block)
        for slot in range(3, last + 1):
            network.advance(slot, [0, 1, 2])
            time.sleep(0.1)
        network.start(3)
        network.advance(last)
        network.ready([3])
        time.sleep(3)
        words = []
        for node, who in ((1, "a validator that stayed"), (3, "the one that was away")):
            end, (status, listing) = (
                Reader(network, node, 2).wait(),
                network.call(node, "/v1/slots/2/blocks"),
            )
            chunks = len(network.call(node, f"/v1/blocks/{root}/custody")[1].get("chunks", []))
            got = network.get(node, root, 12_000, "&slot=2")
            print(
                f"{who}, {time.monotonic() - began:.0f} s after the publish: reader"
                f" {end['verdict']}; list {status} {listing.get('error', '')};",
                f"custody {chunks} chunks; get {'the block' if got == block else got}",
            )
            words += [end["verdict"], listing.get("error")]
        return "expired" not in words


conclude(trial)
