#!/usr/bin/env python3
"""The chain's process beside one of 12 validators stalls for 10 s, and then tells its node every
slot that it has missed. The node itself runs and is linked throughout, and its event stream stays
open.

Every certified block must raise `available` there, or the stream must say `lagged`. The control has
no stall."""

import os
import time

from nodes import Network, conclude

VICTIM, STALL, SLOTS = 5, range(6, 26), 32


def trial(has_trigger):
    with Network(12, "--told-slots", "--slot-ms", 500, "--schedule", "0,1") as net:
        net.start_all()
        net.each(lambda node: net.tell(node, 1))
        events, certified = net.follow(VICTIM), {}
        for slot in range(2, SLOTS + 60):
            net.each(
                lambda node: (
                    (has_trigger and node == VICTIM and STALL.start <= slot <= STALL.stop)
                    or net.tell(node, slot)
                )
            )
            for missed in [*STALL, slot] if has_trigger and slot == STALL.stop else []:
                net.tell(VICTIM, missed)
            if slot < SLOTS:
                certified[net.publish(slot % 2, slot, os.urandom(100_000))] = slot
            time.sleep(0.5)
        net.ready([VICTIM])

        def kinds(root):
            return [it["type"] for it in events if it.get("root") == root]

        silent = [root for root in certified if "available" not in kinds(root)]
        has_lagged = any(it["type"] == "lagged" for it in events[1:])
        print(
            f"{len(silent)} of {len(certified)} certified blocks have no verdict event after 30 s;"
            f" lagged: {has_lagged}"
        )
        if silent:
            print(
                "their slots:",
                [certified[root] for root in silent],
                "\nthe events of the first:",
                kinds(silent[0]),
            )
        return has_lagged or not silent


conclude(trial)
