"""Four validators on a chain that tells its slots. Validator 0 has met a spare, which has been
stopped. Its three peers stop cleanly in slot 5, and start again on their own disks in slot 6.

When the last peer stops, validator 0 goes on under a new process id (`Signer::on_recall`). So no
voter takes it for the holder that it last voted for, and none renews its vote (`Grantor::on_claim`,
`was_holder`). It refuses slot 6 for good, and the chain halts. That is C121 again, with no fault.

With --control the peers are killed instead, and the slot is signed."""

import signal
import time

from moves import Network, conclude, insist, start_spare


def trial(has_trigger):
    peers = [1, 2, 3]
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(4)
        net.ready(net.nodes)
        assert net.kill(start_spare(net, 0, 4), signal.SIGTERM) == 0
        net.advance(5)
        assert insist(net, 0, 5, 10)
        time.sleep(1)
        for node in peers:
            net.kill(node, signal.SIGTERM if has_trigger else signal.SIGKILL)
        net.start_all(peers)
        net.advance(6)
        return insist(net, 0, 6, 50)


conclude(trial)
