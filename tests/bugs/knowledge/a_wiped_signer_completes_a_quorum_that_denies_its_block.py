"""Stakes are 10, 20, 20, 25 and 25. While the last two are down, the first three certify a block.
Then the first two (30%) are cut off, the third (20%) loses its disk, and the last two return. The
empty disk's list counts for its stake, so the three take themselves for a quorum that has heard of
every certified block. They say that the root has no header, and that the slot had no block.

In the control the third keeps its disk."""

import time

from asking import ask, certify, crowd, is_denial, stream_end


def trial(has_trigger):
    with crowd.Network(5, "--slot-ms", 1000, stakes=[10, 20, 20, 25, 25], schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        net.kill(3, 4)
        slot, root = certify(net, 0)
        crowd.split([0, 1])
        net.kill(2)
        if has_trigger:
            net.wipe(2)
        net.start(2, 3, 4)
        time.sleep(15)
        seen = {node: ask(net, node, slot, root) for node in (2, 3, 4)}
        for node, answers in seen.items():
            answers.update(stream=stream_end(net, node, slot), ready=net.is_ready(node))
        crowd.say(f"of the certified block of slot {slot}:", seen)
        return not any(map(is_denial, seen.values()))


crowd.conclude(trial)
