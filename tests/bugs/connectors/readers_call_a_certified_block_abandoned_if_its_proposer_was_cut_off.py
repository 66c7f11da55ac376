"""Healthy validators tell readers that a slot has no block, and then sign its certificate.

Promise: cutting off a node "may cost time, but never a right answer" (the brief). `abandoned` with
the reason `unfinished` means "the slot is over, and has no block", and is final. The end for a
block that may yet come is `missing` (docs/embedding.md, and the rustdoc of `StreamEnd`).

A proposer publishes on time, as its link fails for 6 s. Its one call returns with a certificate.
The control has no cut.

Cause: `Driver::sight_stream` in crates/node/src/driver/streams.rs takes a slot that is no longer
live to be closed. But `Keeper::objection` takes a header of any retained slot, and receipts are
signed for it. No wait in the reader mends that, since the cut may last as long as the retention.

It needs root, nft and a network namespace of its own.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, conclude, cut_off


def trial(has_trigger):
    with Cluster(4, "--slot-ms", 1000, "--schedule", 0) as net, ThreadPoolExecutor(4) as pool:
        net.start_all()
        time.sleep(4)
        block = os.urandom(200_000)
        with cut_off(0) if has_trigger else contextlib.nullcontext():
            slot = net.status(0)["slot"]
            readers = [pool.submit(net.read, node, slot, 30_000) for node in (1, 2, 3)]
            publishing = pool.submit(net.publish, 0, slot, block)
            time.sleep(6)
        print("the publish returns with a certificate for", publishing.result())
        ends = [reader.result()[1] for reader in readers]
        print("the readers were told", ends)
        assert net.read(1, slot, 12_000)[0] == block, "a second reader lacks the block"
        print("a second reader gets the block")
        return all(end["verdict"] != "abandoned" for end in ends)


conclude(trial)
