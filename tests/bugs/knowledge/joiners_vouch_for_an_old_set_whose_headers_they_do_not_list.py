"""Validators 0 to 3 hand over to 4 to 7. Joiners 4 to 6 know the header of an old block, but have
none of its chunks, so they list it to no validator. They still end their lists as complete.
Validator 7 starts while the old set is cut off, and takes their word. It says that the root has
no header and that the slot had no block, while its three peers give that header.

In the control the old set is not cut off."""

import time

from asking import ask, certify, crowd, is_denial, stream_end

OLD, NEW, FIRST = [0, 1, 2, 3], [4, 5, 6, 7], 14


def trial(has_trigger):
    with crowd.Network(8, "--slot-ms", 1000, epochs=[(0, OLD, [0]), (FIRST, NEW, [4])]) as net:
        net.start(*net.nodes[:-1])
        net.ready(OLD)
        slot, root = certify(net, 0)
        net.wait_for_slot(FIRST + 4)
        assert all(ask(net, node, slot, root)["header"] == 200 for node in NEW[:-1])
        if has_trigger:
            crowd.split(OLD)
        net.start(7)
        time.sleep(15)
        seen = {node: ask(net, node, slot, root) for node in NEW}
        seen[7]["stream"] = stream_end(net, 7, slot)
        crowd.say(f"of the certified block of slot {slot}:", seen)
        return not is_denial(seen[7])


crowd.conclude(trial)
