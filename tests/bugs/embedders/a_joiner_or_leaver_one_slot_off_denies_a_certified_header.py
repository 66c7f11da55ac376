#!/usr/bin/env python3
"""Nothing fails. Validator 4 is in every second set, and its chain is one slot off at each change.
As a joiner it is in its own first slot while the old set's last block is certified. As a leaver it
is still in its last slot while the new set's first block is. For about a second after the
certificate it is ready, says 404 `missing` for that header, and lists the slot with no block.

Promise (docs/embedding.md): nodes may disagree by two slots. A node that may have missed a header
gives 503 for `/header` and for a slot's list. CHANGELOG.md: "joiners and leavers ask their peers
before they deny a block".

Cause: `Repairing::is_outside` in crates/custody/src/keeper/repairing/knowledge.rs looks only at the
set of the node's current slot, so `needs_check` reads no lists. But a live slot on either side can
belong to a set that lacks the node, and nobody sends it those headers.

With --control it is told each slot with the others.
"""

import os
import random
import time
import tomllib

from rigs import cluster

NODE, OTHERS, WATCH_S = 4, range(4), 8
FIRST_SLOTS = range(10, 90, 10)
# A header may still be on its way for so long.
SLACK_S = 0.3


def denies(net, slot):
    """Publishes a block. True if the node denies it well after its certificate."""
    time.sleep(1 + random.random() * 2)
    net.ready(*net.nodes)
    root, began = net.publish(0, slot, os.urandom(100_000)), time.monotonic()
    denials = []

    def is_right():
        status, _ = net.call(NODE, f"/v1/blocks/{root}/header")
        listed, answer = net.call(NODE, f"/v1/slots/{slot}/blocks")
        if status == 404 or (listed == 200 and not answer["blocks"]):
            denials.append((time.monotonic() - began, status, answer, net.is_ready(NODE)))
        return status == 200 and listed == 200 and answer["blocks"]

    has_come = cluster.wait(is_right, WATCH_S)
    for seconds, status, answer, is_ready in denials[-1:]:
        count = len(answer.get("blocks", []))
        print(f"slot {slot}, after {seconds:.1f} s: header {status}, {count} listed, {is_ready=}")
    assert has_come or denials, "the node gives no answer"
    return any(seconds > SLACK_S for seconds, *_ in denials)


def trial(has_trigger):
    with cluster.Cluster(5, "--told-slots", "--schedule", "0") as net:
        net.start_all()
        entries = tomllib.loads(net.roster.read_text())["epoch"][0]["validators"]
        for first in FIRST_SLOTS:
            members = entries[: 4 if first % 20 else 5]
            epoch = dict(first_slot=first, seed=f"{first:064x}", schedule=[0], validators=members)
            for node in net.nodes:
                net.client(node).set_validators(epoch)
        denied = 0
        for first in FIRST_SLOTS:
            for slot in range(first - 10, first):
                net.advance(slot)
                time.sleep(0.15)
            if first % 20:
                net.advance(first, OTHERS if has_trigger else None)
                denied += denies(net, first)
            else:
                net.advance(first, [NODE] if has_trigger else [])
                denied += denies(net, first - 1)
        print(f"{denied} of {len(FIRST_SLOTS)} certified blocks were denied")
        return denied == 0


cluster.conclude(trial)
