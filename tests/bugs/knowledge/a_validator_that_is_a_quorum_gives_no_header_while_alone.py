"""A validator has 70% of the stake, and the other two are offline. It still publishes while its
grants last, but takes itself for partitioned, since it has no link. So it gives 503 for the header
of its own block, and so does its follower, for as long as the 30% are away.

In the control only one of the two is offline."""

import os
import time

from asking import crowd


def trial(has_trigger):
    with crowd.Network(3, "--slot-ms", 1000, stakes=[70, 15, 15], schedule=[0]) as net:
        net.flags[0] = ["--other-followers", 4]
        follower = net.add_follower(0)
        net.start(*net.nodes, follower)
        net.ready([*net.nodes, follower])
        net.kill(*([1, 2] if has_trigger else [1]))
        time.sleep(8)
        root = net.publish(0, net.wait_for_slot(net.slot() + 1), os.urandom(2000), "")
        headers = []
        for pause in (0, 8, 8, 8):
            time.sleep(pause)
            seen = {}
            for node in (0, follower):
                assert isinstance(net.get(node, root, 12_000), bytes)
                seen[node] = [net.is_ready(node), net.call(node, f"/v1/blocks/{root}/header")[0]]
            crowd.say("readiness and header are", seen)
            headers += [header for _, header in seen.values()]
        return set(headers) == {200}


crowd.conclude(trial)
