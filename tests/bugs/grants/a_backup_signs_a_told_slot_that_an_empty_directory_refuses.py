"""Four validators with equal stakes, on a chain that tells its slots. A snapshot is taken of
validator 0's directory while it runs. In slot 6 it is cut off with validator 1, and signs a block
that this peer gets. The snapshot is started on another host, which reaches validators 2 and 3.

They wait out the lease, but take no slot for its holder, since the new process is its heir. So that
signs slot 6 again, against promise 6. The manual says that a snapshot is as safe as an empty
directory.

With --control the new host has an empty directory, and refuses."""

import shutil
import time

from leases import Network, block, conclude, cut, heal, insist, reports_equivocation


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        other, events = net.add_spare(0), net.events(1)
        if has_trigger:
            shutil.copytree(net.disk(0), net.disk(other))
        net.advance(6)
        cut([0, 1], [2, 3, other])
        assert insist(net, 0, 6, 5)
        time.sleep(3)
        net.kill(0)
        net.start(other)
        net.advance(6, [other])
        if not insist(net, other, 6, 50):
            net.advance(8, [1, 2, 3, other])
            assert insist(net, other, 8, 5)
            return True
        heal()
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
