"""Two of seven validators have an address. One behind NAT has sole copies, and is drained.

The drain lasts until its blocks expire, though all validators are up.

Promise: U94, U144.
Cause: offers and confirmations went only on links, and two nodes behind NAT have none.

In the control all have an address.
"""

import os

from rig import Network, conclude, drains


def trial(has_trigger):
    with Network(7, "--slot-ms", 1000) as net:
        for node in range(2, 7) if has_trigger else []:
            net.hide(node)
        net.start_all()
        roots = [net.supply(6, os.urandom(size)) for size in [2_000_000] + [1000] * 100]
        if not drains(net, 6, 45):
            return False
        return all(sum(net.custody(node, root) > 0 for node in range(6)) >= 3 for root in roots)


conclude(trial)
