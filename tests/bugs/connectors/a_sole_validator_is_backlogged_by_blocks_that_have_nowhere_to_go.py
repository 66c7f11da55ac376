"""A set's only validator reports a backlog that does not exist, and refuses its own blocks for it.

Promise: with no backlog, the advice is three quarters of what the links carry in a slot, and a
block is refused only behind a backlog of over 2 s (docs/embedding.md).

The chain publishes 3.5 MB a second, which is 37% of the first advice. Nothing is sent or queued,
yet `backlog_s` climbs to 9, the advice falls to a thirtieth, and a block gets 429 `backlogged`. The
control has two validators.

Cause: `Transfers::own_backlog` in crates/live counts the `undelivered_chunks` of each own block in
memory. With no other validator, no chunk is ever delivered.
"""

import os
import time

from cluster import Cluster, Refused, conclude


def trial(has_trigger):
    flags = ["--told-slots", "--slot-ms", 1000, "--schedule", 0]
    with Cluster(1 if has_trigger else 2, *flags) as net:
        net.start_all("--max-up-mbps", 100, "--max-down-mbps", 100)
        node = net.client(0, patience_s=0)
        time.sleep(4)
        print("the first advice is", node.status()["advised_block_bytes"])
        for slot in range(1, 41):
            net.advance(slot)
            try:
                node.publish(slot, os.urandom(3_500_000), dispersed=False)
            except Refused as refusal:
                assert refusal.error == "backlogged", refusal
                print(f"slot {slot} is refused: {refusal}")
                print("backlog_s is", node.status()["backlog_s"])
                return False
            time.sleep(1)
        print("backlog_s is", node.status()["backlog_s"])
        return True


conclude(trial)
