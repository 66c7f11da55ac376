"""A chain with rounds, which names each proposer. Node 3 is restarted, and misses one height. Its
block is certified.

The chain names only the current round's proposer after the restart, as docs/embedding.md says. Node
3 gets ready, and has the block. But it gathers no certificate (404), has no header (404), lists no
block for the slot, and tells a reader that the slot has no block.

With --control the node is restarted just before that height, and misses nothing."""

import json
import os
import signal
import time

from nodes import Network, conclude, word


def trial(has_trigger):
    with Network(4, "--rounds-per-height", 1000, "--slot-ms", 1000) as net:
        net.start_all()
        net.advance(1000, proposer=1)
        net.ready(net.nodes)
        net.publish(1, 1000, os.urandom(100_000))
        net.kill(3, signal.SIGTERM)
        if not has_trigger:
            net.start(3)
            net.advance(1000, [3], proposer=1)
            net.ready([3])
        net.advance(2000, range(3) if has_trigger else net.nodes, proposer=0)
        block = os.urandom(100_000)
        root = net.publish(0, 2000, block)["root"]
        if has_trigger:
            net.start(3)
        for height in range(3, 9):
            net.advance(1000 * height, proposer=height % 3)
            net.publish(height % 3, 1000 * height, os.urandom(100_000))
            time.sleep(1)
        net.ready(net.nodes)
        assert net.call(2, f"/v1/blocks/{root}/certificate")[0] == 200
        print("node 3 is ready; a get gives the block:", net.get(3, root, 12_000) == block)
        certificate = word(*net.call(3, f"/v1/blocks/{root}/certificate?timeout_ms=15000"))
        header = word(*net.call(3, f"/v1/blocks/{root}/header"))
        status, listed = net.call(3, "/v1/slots/2000/blocks")
        stream = net.call(3, "/v1/slots/2000/stream?timeout_ms=5000")[1]
        end = (
            json.loads(stream[stream.rindex(b'{"verdict"') :])
            if isinstance(stream, bytes)
            else stream
        )
        print(
            f"/certificate: {certificate}\n/header: {header}\nthe slot's blocks: {status}"
            f" {listed}\nthe end of the slot's stream: {end}"
        )
        is_unlisted = status == 200 and not listed["blocks"]
        return not (
            "404" in certificate
            or "404" in header
            or is_unlisted
            or end.get("verdict") == "abandoned"
        )


conclude(trial)
