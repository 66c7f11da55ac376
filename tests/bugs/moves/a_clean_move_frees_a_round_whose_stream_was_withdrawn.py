"""Four validators on a chain with rounds. In round 0 validator 0 opens a stream for round 1, which
breaks off, and publishes the next height's block. The leeway allows both. It stops cleanly, and
starts on an empty directory. It signs a block for round 1, which readers have seen withdrawn.

Promise 6 has a clean stop pass on what was signed, and docs/embedding.md has a stream's first byte
use up its slot.

Cause: a release goes by the highest slot that was used (`taken::signed`). If that is of a later
height, it leaves the rounds after the present one free. It also replaces the peers' word of slices.

With --control it does not publish the next height's block."""

import contextlib
import os
import signal
import time

from rigs import moves, pairs


def trial(has_trigger):
    with moves.Network(4, "--rounds-per-height", 1000, "--slot-ms", 1000) as net:
        net.start_all()
        net.advance(20_000, proposer=1)
        net.ready(net.nodes)
        for node in net.nodes:
            for slot in (20_001, 21_000):
                assert net.call(node, f"/v1/slots/{slot}/proposer", {"key": net.keys[0]})[0] == 204
        with contextlib.closing(pairs.begin_stream(net, 0, 20_001)):
            time.sleep(2)
        if has_trigger:
            net.publish(0, 21_000, moves.block())
        time.sleep(1)
        assert pairs.read_stream(net, 1, 20_001)[1]["verdict"] == "abandoned"
        assert net.kill(0, signal.SIGTERM) == 0
        net.wipe(0)
        net.start(0)
        net.advance(20_001, proposer=0)
        net.ready([0])
        root, said = net.offer(0, 20_001, os.urandom(999), "?wait=dispersed")
        print(f"the publish gave {said}; a reader now gets {pairs.read_stream(net, 1, 20_001)}")
        return root is None


moves.conclude(trial)
