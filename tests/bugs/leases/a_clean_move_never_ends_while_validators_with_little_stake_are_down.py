"""Seven validators, by the clock. Three have 99% of the stake, and the four others are down.
Validator 0 stops cleanly, and its key moves to a new host.

The four and the key are two thirds by number, so they could be a quorum for the old process. The
new one never signs while they are away, though the old one has given the key back. After a clean
stop any successor is promised no wait, and blocks are promised with 30% of the stake offline.

With --spare the successor is a hot spare. With --back the new host is stopped cleanly after 10 s,
and the old one starts again, but signs nothing either. With --control three of the four are down.
"""

import signal
import sys
import time

from hosts import Network, conclude, signs_soon, start_spare


def trial(has_trigger):
    stakes = dict(enumerate([132] * 3 + [1] * 4))
    with Network(7, "--slot-ms", 1000, schedule=[0], members=stakes) as net:
        net.start_all()
        net.ready(net.nodes)
        is_hot = "--spare" in sys.argv
        new = start_spare(net, 0) if is_hot else net.add_spare(0)
        for node in range(3 if has_trigger else 4, 7):
            net.kill(node)
        time.sleep(3)
        assert signs_soon(net, 0, 10)
        net.kill(0, signal.SIGTERM)
        if not is_hot:
            net.start(new)
        if "--back" in sys.argv:
            time.sleep(10)
            net.kill(new, signal.SIGTERM)
            net.start(0)
            return signs_soon(net, 0, 70)
        return signs_soon(net, new, 70)


conclude(trial)
