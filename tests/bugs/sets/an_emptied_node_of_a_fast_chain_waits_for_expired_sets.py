"""A chain runs faster than its slot duration, with a new set every 20 slots. At slot 300 node 3's
disk is replaced, and it is given every set of the retained slots, as docs/embedding.md says.

Its peers keep older sets for ten minutes, and name those as past sets too. Node 3 takes them for
retained sets that it has missed. It is ready, and answers 503 `unreadable` in place of *missing*
until those ten minutes are over. `--wait SECONDS` lets the chain go on for longer than 30 s.

With --control it is given the expired sets too."""

import os
import sys
import time

from rig import Network, conclude


def trial(has_trigger):
    seconds = int(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 30
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(1)
        net.ready(net.nodes)
        sets = []
        for slot in range(2, 301):
            if slot % 20 == 15:
                sets.append(net.epoch(slot + 5, dict.fromkeys(net.nodes, 1), schedule=[0]))
                net.give(sets[-1], net.nodes)
            net.advance(slot)
            time.sleep(0.02)
            if slot % 20 == 10:
                net.publish(0, slot, os.urandom(10_000))
        net.kill(3)
        net.wipe(3)
        net.start(3)
        for epoch in sets:
            if epoch["first_slot"] >= 180 or not has_trigger:
                net.give(epoch, [3])
        net.advance(slot, [3])
        net.ready([3])
        began, answer = time.monotonic(), None
        while answer != "404 missing" and time.monotonic() < began + seconds:
            slot += 1
            net.advance(slot)
            time.sleep(1)
            answer = net.get(3, "ab" * 32)
        print(f"after {time.monotonic() - began:.0f} s, in slot {slot}, an unknown root: {answer}")
        print([text for text in net.status(3).values() if "lacks" in str(text)])
        return answer == "404 missing"


conclude(trial)
