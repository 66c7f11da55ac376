"""Any validator gathers a certificate for any retained block if enough signers are up, and with BLS
keys the proposer's stake counts towards `two_thirds`.

Seven equal validators have BLS keys, and five of them are behind NAT. One of those publishes a
block. The two with addresses are then replaced, and stop. The five, with 71% of the old set's
stake, stay up and hold the block. A new validator gathers its certificate at once. One behind NAT
never does, since it names every signer that it lacks to its forwarders, except the proposer.

In the control the block is from one of the two that stop, so the same five signers are needed."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "large"))
from crowd import Network, conclude, say

OLD, NEW, HIDDEN, NEXT_EPOCH = [0, 1], [2, 3], [4, 5, 6, 7, 8], 40


def trial(has_trigger):
    proposer = HIDDEN[0] if has_trigger else OLD[0]
    epochs = [(0, OLD + HIDDEN, [proposer]), (NEXT_EPOCH, NEW + HIDDEN, NEW)]
    with Network(9, "--slot-ms", 500, hidden=HIDDEN, epochs=epochs) as net:

        def gather(node):
            began = time.monotonic()
            status, answer = net.call(
                node, f"/v1/blocks/{root}/certificate?threshold=two_thirds&timeout_ms=20000"
            )
            word = "a certificate" if status == 200 else answer["error"]
            say(f"node {node}: {word} after {time.monotonic() - began:.1f} s")
            return status == 200

        net.start(*net.nodes)
        net.ready(OLD + HIDDEN)
        assert net.slot() < NEXT_EPOCH - 15, "the start took too long"
        block = os.urandom(20_000)
        root = net.publish(proposer, net.wait_for_slot(NEXT_EPOCH - 15), block)
        assert all(net.get(node, root, 12_000) == block for node in net.nodes)
        assert gather(HIDDEN[1])
        net.wait_for_slot(NEXT_EPOCH + 20)
        net.kill(*OLD)
        time.sleep(5)
        assert gather(NEW[0])
        is_kept = all([gather(node) for node in HIDDEN[2:4]])
        assert all(net.custody(node, root) for node in HIDDEN)
        return is_kept


conclude(trial)
