#!/usr/bin/env python3
"""One of 13 proposers signs four roots in each of its slots. Each node takes the first two that it
sees, and more than two get a certificate. No node fails. A node that took two others must still
raise `available` for a certified block, and gather its certificate by slot and proposer. In the
control it signs two roots.

$CROOKED is the program of crooked.rs. All other nodes are stock."""

import os
import time

from nodes import Network, conclude, waits_for, word

PATIENCE = 60


def trial(has_trigger):
    with Network(13, "--told-slots", "--slot-ms", 1000, "--proposers-per-slot", "all") as net:
        honest = net.nodes[1:]
        watched = honest + [net.add_follower([1]), net.add_follower([2, 3, 4])]
        net.start_crooked(0)
        net.each(lambda node: net.start(node, "--other-followers", 2), watched)
        net.each(lambda node: net.tell(node, 1), [0, *watched])
        net.ready([0, *watched])
        events, slots = {node: net.follow(node) for node in watched}, {}
        time.sleep(2)
        for slot in range(2, 12):
            net.each(lambda node: net.tell(node, slot), [0, *watched])
            slots |= dict.fromkeys(
                net.crooked(0, slot, os.urandom(2000), count=4 if has_trigger else 2), slot
            )
            time.sleep(1)

        def kinds(node, root):
            return [it["type"] for it in list(events[node]) if it.get("root") == root]

        def is_certified(root):
            holder = next((node for node in honest if "available" in kinds(node, root)), None)
            status, certificate = net.certificate(holder, root) if holder else (None, None)
            return status == 200 and net.insist(1, "/v1/certificates/verify", certificate)[0] == 200

        certified = [
            root for root, is_so in zip(slots, net.each(is_certified, slots), strict=False) if is_so
        ]
        assert certified, "no root has a certificate"

        def has_lagged(node):
            return any(it["type"] == "lagged" for it in events[node][1:])

        def silent():
            return [
                (node, root)
                for node in watched
                for root in certified
                if "available" not in kinds(node, root) and not has_lagged(node)
            ]

        waits_for(lambda: not silent() or time.sleep(1), PATIENCE)
        left = silent()
        print(
            f"{len(certified)} of {len(slots)} roots are certified; {len(left)} pairs of node and"
            " root have no `available`"
        )
        for node, root in left[:2] + left[2:][-3:]:
            seen, slot = kinds(node, root), slots[root]
            is_listed = any(
                it["root"] == root
                for it in net.insist(node, f"/v1/slots/{slot}/blocks")[1]["blocks"]
            )
            certificate = word(
                net.certificate(node, root, slot=slot, proposer=net.keys[0], timeout_ms=2000)
            )
            role = "validator" if node in honest else "follower"
            print(
                f"  {role} {node}, ready {net.is_ready(node)}, root {root[:8]}: events {seen},"
                f" listed {is_listed}, certificate {certificate}"
            )
        return not left


conclude(trial)
