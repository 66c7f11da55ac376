"""Four validators on a chain that tells its slots stop cleanly in slot 6, which has no block yet.
Its proposer stops last. Its directory is moved to another volume, and all start again.

When its last peer stopped, the proposer gave its key back but named the current slot as taken,
since it might still sign that (`Signer::on_recall`). Its final release reaches nobody, and a copy
inherits nothing. So it learns the earlier release, and for good refuses a slot that nobody has
signed. The chain halts. After a clean stop any successor is promised to refuse only what was
signed.

With --empty it gets an empty directory. With --control the proposer stops first."""

import signal
import sys
import time

from moves import Network, block, conclude, copy_disk, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        net.advance(6)
        time.sleep(1)
        for node in [1, 2, 3, 0] if has_trigger else [0, 1, 2, 3]:
            assert net.kill(node, signal.SIGTERM) == 0
        if "--empty" in sys.argv:
            net.wipe(0)
        else:
            copy_disk(net, 0)
        net.start_all()
        net.advance(6)
        return insist(net, 0, 6, 50)


conclude(trial)
