"""Four validators of eight have addresses, and 28% of the stake. The clock of one behind NAT steps
an hour ahead.

It stays ready, calls a fresh certified block's slot expired, and its header missing. With
`--control` all have addresses."""

import os
import sys
import time

from slots import answers, hide

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "custody"))

from nodes import Clock, Network, conclude  # noqa: E402


def trial(has_trigger):
    stakes = [7, 7, 7, 7, 23, 23, 22, 4]
    with Network(8, "--schedule", 0, "--slot-ms", 1000, stakes=stakes) as net:
        hide(net, range(4, 8) if has_trigger else [])
        clock = Clock(net.folder)
        for node in net.nodes:
            net.start(node, env=clock.env if node == 7 else None)
        net.ready(net.nodes)
        time.sleep(6)
        clock.skew(3600)
        time.sleep(5)
        slot = int(time.time() - net.genesis)
        root = net.publish(0, slot, os.urandom(1000))
        time.sleep(15)
        said = answers(net, 7, slot, root)
        print(f"node 7: ready {net.is_ready(7)},", said)
        return not {"expired", "missing", "unlisted", "abandoned"} & set(said.values())


conclude(trial)
