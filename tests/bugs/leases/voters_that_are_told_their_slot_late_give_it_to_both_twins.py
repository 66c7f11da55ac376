"""Four validators on a chain that tells its slots. Validator 0 and its spare have met, and neither
ever restarts. No disk is lost, and nobody lies.

The peers give slot 9 to the active process. Its site is then cut off, and it signs. The spare's
chain is behind. Two peers restart cleanly. Their chains take some seconds to start, and then replay
from slot 5.

The spare asks before they have been told a slot, so they take every slot for the old holder. They
then correct that to the first slot that they are told, not to the highest that they have reached.
So they give slot 9 to the spare too, which signs it, against promise 6.

With --control their chains do not replay."""

import signal
import time

from hosts import Network, block, conclude, cut, happens, heal, reports_equivocation, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        spare, events = start_spare(net, 0, 5), net.events(3)
        time.sleep(7)
        net.advance(9)
        time.sleep(0.3)
        cut([0])
        first, said = net.offer(0, 9, block())
        print(f"slot 9 at the active process: {said} {first}")
        assert first
        for node in (1, 2):
            net.send(node, signal.SIGTERM)
        for node in (1, 2):
            net.process[node].wait()
        net.start_all([1, 2])
        time.sleep(10)
        net.advance(5 if has_trigger else 9, [1, 2])
        time.sleep(8)
        net.advance(9, [1, 2, 3, spare])
        happens(lambda: net.is_ready(spare), 20)
        second, said = net.offer(spare, 9, block(), "?wait=dispersed")
        print(f"slot 9 at the spare: {said} {second}")
        if second:
            heal()
            net.kill(spare)
            print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return second is None


conclude(trial)
