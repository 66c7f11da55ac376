"""A set has no BLS keys. A block is certified, and then all nodes are told, late, of a set that
begins at its slot. That set lacks one of the signers, who had little stake.

The proposer still answers a request for the certificate with the one that it stored. Its own
verifier, and everybody else's, refuses that as forged. With `--control` the set is told in time.
"""

import os
import time

from dag import Network, conclude, word


def trial(has_trigger):
    with Network(
        4,
        "--proposers-per-slot",
        "all",
        "--told-slots",
        "--slot-ms",
        1000,
        stakes=[10, 10, 10, 1],
        bls=False,
    ) as network:
        network.start_all()
        late_set = network.epoch(5, [0, 1, 2], bls=False, proposers_per_slot="all")

        def give_set():
            for node in network.nodes:
                assert (answer := network.insist(node, "/v1/epochs", late_set))[0] in (
                    200,
                    204,
                ), answer

        network.each(lambda node: network.tell(node, 1))
        network.publish(0, 1, b"first")
        if not has_trigger:
            give_set()
        for slot in range(5, 60):
            network.each(lambda node: network.tell(node, slot))
            status, published = network.insist(
                0, f"/v1/slots/{slot}/block?wait=dispersed", os.urandom(2000)
            )
            assert status == 200, published
            if not has_trigger or network.keys[3] in [
                receipt["signer"] for receipt in published["certificate"]["receipts"]
            ]:
                break
        else:
            raise AssertionError("the small validator never signed first")
        if has_trigger:
            give_set()
        time.sleep(8)
        network.ready([0, 1, 2])

        is_kept = True
        for node in (0, 1, 2):
            answer = network.certificate(node, published["root"], slot=slot)
            checked = (
                network.call(node, "/v1/certificates/verify", answer[1])
                if answer[0] == 200
                else (None, None)
            )
            print(
                f"node {node} gives {word(answer)}, and its own verifier says {word(checked)}",
                (checked[1] or {}).get("message", ""),
            )
            is_kept &= checked[0] != 422
        return is_kept


conclude(trial)
