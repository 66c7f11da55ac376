"""Seven validators with equal stakes. Two have addresses, and five are behind NAT. One of the two
stops, which is 14% of the stake. Nobody has a spare, and nobody else restarts.

After 20 s no validator behind NAT signs any more, for as long as that one is away. Each has half of
its voters, and cannot get the grants of the others behind NAT. Blocks are promised with 30% of the
stake offline, and a validator may be behind NAT.

With --control a validator behind NAT stops instead."""

import time

from leases import Network, conclude, signs_soon


def trial(has_trigger):
    with Network(7, "--slot-ms", 1000, schedule=[2], hidden=range(2, 7)) as net:
        net.start_all()
        net.ready(net.nodes)
        assert signs_soon(net, 2, 10)
        net.kill(1 if has_trigger else 6)
        time.sleep(25)
        return signs_soon(net, 2, 60)


conclude(trial)
