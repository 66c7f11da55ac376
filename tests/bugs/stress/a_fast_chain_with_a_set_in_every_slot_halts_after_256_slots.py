"""Expired sets count against the limit of 256, so every validator refuses the next set, and the
chain halts.

The settings are the defaults, so 100 slots are retained. The chain is faster than its slot
duration, and has a set for each slot. With `--jump`, `retained_slots` is 100, so only slots count,
and the chain skips 30 slots once. The control is that chain without the jump."""

import os
import sys

from dag import Network, conclude, waits_for, word


def trial(has_trigger):
    jumps = has_trigger and "--jump" in sys.argv
    retention = () if has_trigger and not jumps else ("--retained-slots", 100)
    with Network(3, "--told-slots", *retention, "--schedule", "0", bls=False) as net:
        net.start_all()
        slots = [slot + 30 * (jumps and slot > 120) for slot in range(1, 400)]
        for slot, following, then in zip(slots, slots[1:], slots[2:], strict=False):
            net.each(lambda node: net.tell(node, slot))
            epoch = net.epoch(following, net.nodes, bls=False, schedule=[0], last_slot=then - 1)

            def give(node):
                return net.call(node, "/v1/epochs", epoch)

            if not waits_for(lambda: all(it[0] in (200, 204) for it in net.each(give)), 40):
                print(
                    f"the set of slot {following} is still refused after 40 s:",
                    [word(it) for it in net.each(give)],
                )
                net.each(lambda node: net.tell(node, following))
                print(
                    "ready:",
                    net.each(net.is_ready),
                    "publish:",
                    word(net.call(0, f"/v1/slots/{following}/block", b"x")),
                )
                return False
            net.publish(0, slot, os.urandom(100))
        return True


conclude(trial)
