#!/usr/bin/env python3
"""A node's disk is replaced while its chain announces the next validator set. The client repeats
that call, so the next set is the first that the new disk gets. The chain then gives every set of
the retained slots, oldest first. All are refused with 409 `epoch_order`, "give a later first slot",
even the set in force. No client repeats a 409, so the node stays outvoted, and is not ready.

A few seconds later the node takes the very same calls. The roster's set names no last slot.

Promise (docs/embedding.md): to one whose directory is empty, "give every set of the retained slots
again, oldest first". docs/storage.md: "A set may be given out of order if it outvotes the node, or
was over when the node started". Both clients say that repeating a request does no harm.

Cause: `Driver::set_validators` (node/src/driver/sets/calls.rs) takes a set out of order only on its
peers' word, and refuses for good before it has heard any. `check_new_set` waits for that word.

With --control the next set is announced after the others.
"""

import threading
import tomllib

from shared import cluster

EPOCH_SLOTS = 25


def trial(has_trigger):
    with cluster.Cluster(4, "--told-slots", "--schedule", 0, "--retained-slots", 100) as net:
        net.start_all()
        entries = tomllib.loads(net.roster.read_text())["epoch"][0]["validators"]

        def give(node, epoch):
            slots = dict(first_slot=epoch * EPOCH_SLOTS, seed=f"{epoch:064x}", schedule=[0])
            try:
                net.client(node, patience_s=30).set_validators(slots | dict(validators=entries))
            except cluster.Refused as refusal:
                print(f"set {epoch}: {refusal.status} {refusal.error}: {refusal}")

        for slot in range(1, 71):
            if slot % EPOCH_SLOTS == 20 and slot < 70:
                for node in net.nodes:
                    give(node, slot // EPOCH_SLOTS + 1)
            net.advance(slot)
        net.ready(*net.nodes)
        net.kill(3)
        net.wipe(3)
        for node in range(3):
            give(node, 3)

        def chain():
            for epoch in (3, 1, 2) if has_trigger else (1, 2, 3):
                give(3, epoch)

        # The peers are a moment away, as on any real network.
        with cluster.cut_off(3):
            calls = threading.Thread(target=chain)
            calls.start()
            net.start(3)
            calls.join(0.3)
        calls.join()
        net.advance(71)
        is_ready = cluster.wait(lambda: net.is_ready(3), 30)
        print(net.call(3, "/readyz"))
        if not is_ready:
            print("The chain gives the same sets once more.")
            chain()
            net.ready(3)
        return is_ready


cluster.conclude(trial)
