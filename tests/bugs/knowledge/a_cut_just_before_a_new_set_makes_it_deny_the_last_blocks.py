"""Validators 0 to 3 hand over to 3 to 6. A partition parts 0 to 2 from the others in the old set's
last slot, whose block those three certify. The others notice the silence only once the new set has
begun, so they do not take the old one for lost. They say that the root has no header, and that the
slot had no block.

In the control the partition begins eight slots earlier."""

import time

from asking import ask, certify, crowd, is_denial, stream_end

OLD, NEW, FIRST = [0, 1, 2, 3], [3, 4, 5, 6], 20


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 1000, epochs=[(0, OLD, [0]), (FIRST, NEW, [4])]) as net:
        net.start(*net.nodes)
        net.ready(OLD)
        assert net.slot() < FIRST - 9
        net.wait_for_slot(FIRST - (1.2 if has_trigger else 9.2))
        crowd.split(NEW)
        net.wait_for_slot(FIRST - 1.1)
        slot, root = certify(net, 0)
        net.wait_for_slot(FIRST + 10)
        seen = {node: ask(net, node, slot, root) for node in NEW}
        for node in NEW:
            seen[node]["stream"] = stream_end(net, node, slot)
        crowd.say(f"of the certified block of slot {slot}:", seen)
        crowd.heal()
        time.sleep(15)
        crowd.say("15 s after the partition:", [ask(net, node, slot, root) for node in NEW])
        return not any(map(is_denial, seen.values()))


crowd.conclude(trial)
