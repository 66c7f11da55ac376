"""Four validators on a chain that tells its slots, of about 400 ms. In slot 5 validator 0 publishes
its block for slot 6, as the leeway allows. It stops cleanly, and its directory is moved to another
volume. The chain goes on to slot 10, which is that validator's next turn.

A process whose last block was early does not name that slot in its release, but all that it could
have signed (`Claimant::used`). So its successor refuses slots 5 to 11 for good, and the chain
halts. After a clean stop any successor is promised to refuse only what was signed.

With --empty it gets an empty directory. With --control it is told slot 6 before it stops."""

import signal
import sys
import time

from moves import Network, block, conclude, copy_disk, insist


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 400, schedule=[2, 3, 0, 1]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 6, block())
        if not has_trigger:
            net.advance(6)
        time.sleep(1)
        assert net.kill(0, signal.SIGTERM) == 0
        if "--empty" in sys.argv:
            net.wipe(0)
        else:
            copy_disk(net, 0)
        net.start(0)
        for slot in (7, 8, 9):
            net.advance(slot)
            assert insist(net, slot - 6, slot, 10)
        net.advance(10)
        return insist(net, 0, 10, 50)


conclude(trial)
