"""Four validators take turns on a chain that tells its slots. Validators 1 and 2 each replace their
disks just after their turns: each is drained, stops cleanly, and is ready again before the next.
Validator 3 then restarts cleanly, with its disk. There is no fault, and nobody has a spare.

A process whose predecessor has signed the current slot takes that for a twin, and says that it may
have missed headers of the coming slots. So neither counts as a witness, and validator 3 refuses the
slot that the chain waits for, for good.

With --down only validator 2 replaces its disk, and validator 1 is down. With --lost only
validator 2 does, all stay up, and validator 3 crashes and loses its disk. With --control validators
1 and 2 restart with their disks."""

import signal
import subprocess
import sys

from hosts import SWELL, Network, block, conclude, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0, 1, 2, 3]) as net:
        net.start_all()
        net.advance(8)
        net.ready(net.nodes)
        net.publish(0, 8, block())
        up = [0, 2, 3] if "--down" in sys.argv else net.nodes
        is_lost = "--lost" in sys.argv
        for node in (1, 2):
            net.advance(8 + node)
            net.publish(node, 8 + node, block())
            is_wiped = has_trigger and node in up and not (is_lost and node == 1)
            if is_wiped:
                drain = [SWELL, "drain", "--config", f"{net.homes[node]}/config.toml"]
                subprocess.run(drain, check=True, capture_output=True, timeout=60)
            assert net.kill(node, signal.SIGTERM) == 0
            if is_wiped:
                net.wipe(node)
            net.start(node)
            net.advance(8 + node, [node])
            net.ready([node])
        if 1 not in up:
            net.kill(1)
        net.kill(3, signal.SIGKILL if is_lost else signal.SIGTERM)
        if is_lost:
            net.wipe(3)
        net.start(3)
        net.advance(11, up)
        return insist(net, 3, 11, 55)


conclude(trial)
