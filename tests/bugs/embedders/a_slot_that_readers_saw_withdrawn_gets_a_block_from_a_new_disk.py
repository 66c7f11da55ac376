#!/usr/bin/env python3
"""A stream breaks off, and a reader is told `abandoned`. The proposer dies, and starts on an empty
disk while the chain is still in that slot. Its status names the slot as its next turn. The block
that it publishes there is certified. The same reader's node now says `available`.

Promise (docs/embedding.md): the first byte uses up the slot, which can then have no block. Only a
proposer that lies may have one after `abandoned`.

Cause: a stream is reserved only in the proposer's own guard (`open_stream` in
crates/node/src/handle/writer.rs). Witnesses report headers, and not the signed slices that they
still hold, so once all have answered the slot counts as free.

With --control the node keeps its disk.
"""

import contextlib
import os
import time

from rigs import cluster


def trial(has_trigger):
    with cluster.Cluster(4, "--told-slots", "--schedule", "0") as net:
        net.start_all()
        net.advance(1)
        net.publish(0, 1, os.urandom(999))
        net.advance(2)

        def parts():
            yield os.urandom(200_000)
            time.sleep(1)
            raise EOFError

        with contextlib.suppress(EOFError):
            net.client(0).stream(2, parts())
        cluster.until(lambda: net.read(1, 2)[1]["verdict"] == "abandoned", 10, "it is still open")
        net.kill(0)
        if has_trigger:
            net.wipe(0)
        net.start(0)
        net.advance(2)
        net.ready(0)
        status, _ = net.call(0, "/v1/slots/2/block?wait=dispersed", os.urandom(200_000))
        print(f"the publish gave {status}, and the reader's node now says {net.read(1, 2)[1]}")
        return status != 200


cluster.conclude(trial)
