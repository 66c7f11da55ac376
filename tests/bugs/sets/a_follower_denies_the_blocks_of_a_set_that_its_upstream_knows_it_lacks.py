"""One site runs validator 3 and a follower, and its chain misses the set of slot 10. Both are given
the set of slot 20. The follower's upstreams are all four validators, and three name the missed set.

Validator 3 says "ask again". The follower doubts only what every linked upstream names, and
validator 3 does not pass its own doubt on. So the follower calls a true certificate forged, and
says that its block has no header. With --one its only upstream is validator 3.

With --control validator 3 is given the set, and only the follower misses it."""

import os
import sys
import time

from rig import Network, add_follower, conclude, denies, happens


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        follower = add_follower(net, [3] if "--one" in sys.argv else net.nodes)
        everybody, stakes = [*net.nodes, follower], dict.fromkeys(net.nodes, 1)
        for node in net.nodes:
            net.start(node, "--other-followers", 4)
        net.start(follower)
        net.advance(9, everybody)
        net.ready(everybody)
        net.give(net.epoch(10, stakes, schedule=[1]), range(3) if has_trigger else net.nodes)
        net.advance(10, everybody)
        published = net.publish(1, 10, os.urandom(100_000))
        net.give(net.epoch(20, stakes, schedule=[2]), everybody)
        for slot in range(11, 23):
            net.advance(slot, everybody)
            time.sleep(0.2)
        happens(lambda: net.is_ready(3) and net.is_ready(follower), 15)
        time.sleep(10)
        return not any([denies(net, 3, published), denies(net, follower, published)])


conclude(trial)
