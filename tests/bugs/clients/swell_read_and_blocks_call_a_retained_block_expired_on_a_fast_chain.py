"""A chain that tells its slots runs faster than its estimate. The default retention is still ten
minutes.

A few seconds after a block was published, `swell blocks` and `swell read` are asked for its slot,
at nodes whose `swell get` gives it. Node 3 was away meanwhile. The control stops at slot 90, and
the trial at slot 130."""

import os
import time

from doors import cli
from nodes import Network, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0") as net:
        net.start_all()
        net.advance(1)
        net.kill(3)
        last, block, began = 130 if has_trigger else 90, os.urandom(100_000), time.monotonic()
        for slot in range(2, last + 1):
            net.advance(slot, [0, 1, 2])
            published = net.publish(0, slot, block if slot == 2 else os.urandom(100))
            if slot == 2:
                root = published
            time.sleep(0.05)
        assert net.start(3)
        net.advance(last)
        net.ready([3])
        is_kept = True
        for node in (1, 3):
            assert cli(net, node, "get", root).stdout == block and net.custody(node, root)
            print(
                f"node {node} gives the block and lists its chunks, {time.monotonic() - began:.0f}"
                " s after it was published"
            )
            for words in (["blocks", 2], ["read", 2, "--timeout-ms", 15_000]):
                done = cli(net, node, *words)
                print(
                    f"  swell {words[0]} 2 exits with {done.returncode}:"
                    f" {done.stderr.decode().strip()}"
                )
                is_kept &= b"past retention" not in done.stderr
            is_kept &= net.call(node, "/v1/slots/2/blocks")[0] != 404
        status, answer = net.call(0, "/v1/slots/2/block?wait=dispersed", block)
        print("publishing the same bytes again (not judged) gives", status, answer.get("error", ""))
        return is_kept


conclude(trial)
