"""Three of six equal validators are behind NAT. One of those, node 5, is down when the set of slot
10 is announced. It returns after slot 20, and is given the set in force. Node 2 is down by then.

All four other validators that are up have the missed set. But past sets are named only on links,
and node 5 has links to just a third of the stake. That makes it sure of its sets, and cannot make
it doubt them. It calls a true certificate forged, and says that its block has no header.

With --control nobody is behind NAT."""

import os
import time

from rig import Network, conclude, denies, happens


def trial(has_trigger):
    with Network(6, "--told-slots", schedule=[0], hidden=(3, 4, 5) if has_trigger else ()) as net:
        stakes = dict.fromkeys(net.nodes, 1)
        net.start_all()
        net.advance(9)
        net.ready(net.nodes)
        net.kill(5)
        net.give(net.epoch(10, stakes, schedule=[1]), range(5))
        net.advance(10, range(5))
        published = net.publish(1, 10, os.urandom(100_000))
        in_force = net.epoch(20, stakes, schedule=[0])
        net.give(in_force, range(5))
        for slot in range(11, 23):
            net.advance(slot, range(5))
            time.sleep(0.2)
        net.kill(2)
        net.start(5)
        net.give(in_force, [5])
        net.advance(22, [5])
        happens(lambda: net.is_ready(5), 20)
        time.sleep(10)
        return not denies(net, 5, published)


conclude(trial)
