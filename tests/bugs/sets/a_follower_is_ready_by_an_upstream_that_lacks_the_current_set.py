"""Two of five validators have the set of slot 10. Validator 4 knows that it lacks that set: it is
not ready, and says "ask again". But it tells its follower that it has caught up.

So the follower is ready, and says that a block of that set has no header.

With --control all validators are given the set, and only the follower lacks it."""

import os
import time

from rig import Network, add_follower, conclude, word


def trial(has_trigger):
    with Network(5, "--told-slots", schedule=[0]) as net:
        follower = add_follower(net, [4])
        everybody = [*net.nodes, follower]
        for node in net.nodes:
            net.start(node, "--other-followers", 4)
        net.start(follower)
        net.advance(9, everybody)
        net.ready(everybody)
        epoch = net.epoch(10, {0: 10, 1: 10, 2: 1, 3: 1, 4: 1}, schedule=[1])
        net.give(epoch, (0, 1) if has_trigger else net.nodes)
        net.advance(10, everybody)
        published = net.publish(1, 10, os.urandom(100_000))
        for slot in range(11, 21):
            net.advance(slot, everybody)
            time.sleep(1)
        for node in (4, follower):
            verdict = word(*net.call(node, "/v1/certificates/verify", published["certificate"]))
            header = word(*net.call(node, f"/v1/blocks/{published['root']}/header"))
            print(f"node {node}: ready {net.is_ready(node)}, verify: {verdict}, /header: {header}")
        return "422" not in verdict and "404" not in header


conclude(trial)
