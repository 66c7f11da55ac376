"""Node 3's chain stalls while a fast chain passes 148 slots, and then tells it every one of them.

It lists and holds all their blocks. But certified ones that were over 100 slots old raise neither
`announced` nor `available`, and there is no `lagged`. With `--control` 48 slots pass."""

import os
import sys
import time

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "custody"))

from nodes import Network, conclude, within  # noqa: E402


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.advance(1)
        time.sleep(3)
        events, roots, slots = net.events(3), {}, range(2, 150 if has_trigger else 50)
        certified = range(2, 8)
        for slot in slots:
            net.advance(slot, [0, 1, 2])
            query = "?wait=dispersed" if slot in certified else ""
            roots[slot] = net.publish(0, slot, os.urandom(1000), query)
        time.sleep(10)
        for slot in slots:
            net.advance(slot, [3])

        def silent():
            raised = {it.get("root") for it in events if it["type"] == "available"}
            return [slot for slot in certified if roots[slot] not in raised]

        within(lambda: not silent(), 40)
        print("certified slots with no `available`:", silent())
        return not silent() or any(it["type"] == "lagged" for it in events)


conclude(trial)
