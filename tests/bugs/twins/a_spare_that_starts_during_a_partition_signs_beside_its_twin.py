"""Four validators. Validator 0 is cut off, and a spare is then started for the first time. Both
sign the same slot.

With --control the spare is started before the cut."""

import os

from pairs import Network, conclude, cut, start_spare


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        net.publish(0, net.slot() + 1, os.urandom(20_000))
        spare = net.add_spare(0) if has_trigger else start_spare(net, 0)
        cut([0])
        if has_trigger:
            net.start(spare)
        net.ready([spare])
        for _ in range(4):
            slot = net.slot() + 1
            net.wait_for_slot(slot)
            said = [net.offer(node, slot, os.urandom(20_000))[1] for node in (spare, 0)]
            print(f"slot {slot} at the spare and at the first process: {said}")
            if said == ["200", "200"]:
                return False
        return True


conclude(trial)
