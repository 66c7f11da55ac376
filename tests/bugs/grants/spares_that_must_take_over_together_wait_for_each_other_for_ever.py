"""Four validators, of which three have a hot spare. The three active processes die together, as
when their site fails, and their floating addresses move to the spares. So all four keys have a
running process, and those reach each other.

No spare ever takes over. Each needs the grant of another, and a spare grants none until it has
taken over itself. The manual says that a spare takes over by itself within a few seconds.

With --control the active processes end 15 s apart."""

import time

from leases import Network, conclude, move_address, signs_soon, start_spare


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        actives = range(3)
        spares = [start_spare(net, node) for node in actives]
        time.sleep(8)
        assert signs_soon(net, 0, 10)
        for node in actives:
            net.kill(node)
            move_address(node, spares[node], {2, 3, *spares} - {node, spares[node]})
            time.sleep(0 if has_trigger else 15)
        has_signed = signs_soon(net, spares[0], 70)
        print("the spares are ready:", [net.is_ready(spare) for spare in spares])
        return has_signed


conclude(trial)
