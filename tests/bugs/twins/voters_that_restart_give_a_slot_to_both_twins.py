"""Four validators on a chain that tells its slots. Validator 0 and its spare have met, and neither
ever restarts. No disk is lost, and nobody lies.

The peers give slot 6 to the active process. Its site is then cut off, and it signs. The spare's
chain is one slot behind. Two peers are restarted cleanly, and the spare links to them before their
chains have told them the slot again. So they give slot 6 to the spare too, which signs it.

With --control no peer restarts."""

import os
import signal
import time

from pairs import Network, conclude, cut, happens, heal, reports_equivocation, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, os.urandom(20_000))
        spare, events = start_spare(net, 0, 5), net.events(3)
        time.sleep(7)
        net.advance(6)
        time.sleep(0.3)
        cut([0])
        first, said = net.offer(0, 6, os.urandom(20_000))
        print(f"slot 6 at the active process: {said} {first}")
        assert first
        for node in (1, 2) * has_trigger:
            net.send(node, signal.SIGTERM)
        for node in (1, 2) * has_trigger:
            net.process[node].wait()
            net.start(node)
        time.sleep(8)
        print("the peers' slots:", [net.status(node)["slot"] for node in (1, 2, 3)])
        net.advance(6, [1, 2, 3, spare])
        happens(lambda: net.is_ready(spare), 20)
        second, said = net.offer(spare, 6, os.urandom(20_000), "?wait=dispersed")
        print(f"slot 6 at the spare: {said} {second}")
        if second:
            heal()
            net.kill(spare)
            print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return second is None


conclude(trial)
