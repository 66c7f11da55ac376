"""Validator sets with no BLS keys. A block of slot 10 is certified, and then the set that begins at
slot 10 is given, to every node.

The proposer keeps its slot, and one signer has left. The proposer now has the true set, and is
ready. But GET /certificate there gives the old certificate for good, which the same node's
/v1/certificates/verify refuses.

With --control the set is given before the block."""

import os
import time

from nodes import Network, conclude, word


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0], bls=False) as net:
        net.start_all()
        net.advance(9)
        net.ready(net.nodes)

        def without(leaver, rich):
            return net.epoch(
                10,
                {it: 2 if it == rich else 1 for it in net.nodes if it != leaver},
                bls=False,
                schedule=[0],
            )

        if not has_trigger:
            net.give(without(3, 1), net.nodes)
        net.advance(10)
        published = net.publish(0, 10, os.urandom(100_000))
        signers = [
            net.keys.index(receipt["signer"]) for receipt in published["certificate"]["receipts"]
        ]
        if has_trigger:
            net.give(without(signers[0], signers[1]), net.nodes)
        time.sleep(5)
        net.ready([0])
        is_kept = True
        for node in net.nodes:
            status, certificate = net.call(node, f"/v1/blocks/{published['root']}/certificate")
            if status != 200:
                print(f"node {node} gives no certificate:", word(status, certificate))
                continue
            verdict = word(*net.call(node, "/v1/certificates/verify", certificate))
            print(
                f"node {node} gives a certificate of",
                [net.keys.index(it["signer"]) for it in certificate["receipts"]],
                "and verifies it:",
                verdict,
            )
            is_kept &= not verdict.startswith("422")
        return is_kept


conclude(trial)
