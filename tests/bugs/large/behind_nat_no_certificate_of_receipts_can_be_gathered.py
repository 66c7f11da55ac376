"""A set has no BLS keys, and 9 of its 20 equal validators are behind NAT. All are up and hold a
block. A validator with an address gathers its `two_thirds` certificate at once. One behind NAT
never does. The same happens among 150.

In the control the set has BLS keys."""

import os
import time

from crowd import Network, conclude, each, say


def trial(has_no_bls):
    with Network(
        20, "--slot-ms", 2000, hidden=range(11, 20), schedule=[0], bls=not has_no_bls
    ) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        block = os.urandom(20_000)
        root = net.publish(0, net.wait_for_slot(net.slot() + 3), block)
        assert all(
            it == block for it in each(lambda node: net.get(node, root, 12_000), net.nodes).values()
        )
        time.sleep(1)

        def gather(node):
            return net.call(
                node, f"/v1/blocks/{root}/certificate?threshold=two_thirds&timeout_ms=30000"
            )

        assert gather(1)[0] == 200
        status, answer = gather(19)
        say("behind NAT:", status, "" if status == 200 else answer)
        return status == 200


conclude(trial)
