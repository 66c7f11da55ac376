"""Node 3 is stopped for longer than the retention. Meanwhile a set begins, ends and expires. On its
return the node is given every set of the retained slots, as docs/embedding.md says.

It still holds the first set, for the blocks on its disk, and no peer names the expired one. So it
judges that one's slots by the first set: a true certificate is forged, where a node without the
slot's set must say 409 `no_validator_set`.

With --control it is given the expired set too."""

import os
import signal
import time

from rig import Network, conclude, word


def trial(has_trigger):
    with Network(4, "--slot-ms", 200, "--retained-slots", 100, schedule=[0]) as net:
        stakes = dict.fromkeys(net.nodes, 1)

        def publish(node, slot):
            net.wait_for_slot(slot)
            return net.publish(node, slot, os.urandom(10_000))["certificate"]

        net.start_all()
        net.ready(net.nodes)
        publish(0, net.slot() + 20)
        time.sleep(1)
        net.kill(3, signal.SIGTERM)
        first = net.slot() + 10
        sets = [net.epoch(first, stakes, schedule=[1]), net.epoch(first + 40, stakes, schedule=[2])]
        for epoch in sets:
            net.give(epoch, range(3))
        certificate = publish(1, first + 25)
        net.wait_for_slot(first + 190)
        net.start(3)
        for epoch in sets[has_trigger:]:
            net.give(epoch, [3])
        net.ready([3])
        time.sleep(3)
        said = [word(*net.call(node, "/v1/certificates/verify", certificate)) for node in net.nodes]
        print("the nodes say of a true certificate:", said)
        return not any("422" in it for it in said)


conclude(trial)
