"""Four validators on a chain that tells its slots. Two have spares. The chain tells everybody a
false, far slot, and each process is restarted with the right one, as the guide says. The two spares
take over meanwhile.

Their disks now say that they may have missed headers up to the false slot, and nothing ever lowers
that. Much later, validator 0 gets a new disk. It is ready, with everybody up, and never signs
again.

With --control the same restarts follow no false slot."""

import os
import signal
import time

from pairs import Network, conclude, insist, start_spare, until


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0, 3]) as net:
        net.start_all()
        net.advance(2)
        net.ready(net.nodes)
        net.publish(0, 2, os.urandom(20_000))
        spares = {node: start_spare(net, node, 2) for node in (1, 2)}
        time.sleep(5)
        if has_trigger:
            net.advance(1_000_000, net.process)

        def start(node):
            net.start(node)
            net.advance(3, [node])

        for node, spare in spares.items():
            net.kill(node, signal.SIGTERM)
            until(lambda: not net.stands_by(spare), 20, "the spare does not take over")
            time.sleep(6)
        for node in (0, 3, *spares.values()):
            net.kill(node, signal.SIGTERM)
            start(node)
        net.ready([0, 3, *spares.values()])
        for node in spares:
            start(node)
            until(lambda: net.stands_by(node), 20, "the first process does not stand by")
        for slot in range(4, 40):
            net.advance(slot, net.process)
            net.offer(slot % 2 * 3, slot, os.urandom(20_000), "?wait=dispersed")
        net.kill(0)
        net.wipe(0)
        net.start(0)
        for slot in range(40, 60):
            net.advance(slot, net.process)
            if insist(net, slot % 2 * 3, slot, 0) and slot % 2 == 0:
                return True
        return False


conclude(trial)
