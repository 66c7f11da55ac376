"""Four validators on a chain that tells its slots. Validator 0 and its spare have met, and neither
ever restarts. No disk is lost, and nobody lies.

The peers give slot 6 to the active process. Its site is then cut off, and it signs. The spare's
chain is one slot behind. Two peers are restarted cleanly, and their chains replay: they tell slot 5
and then 6. A grant does not record the last slot that was voted for, so they give slot 6 to the
spare too, which signs it. Promise 6 says that no validator gives a slot to both.

With --control the restarted chains tell slot 6 at once."""

import signal
import time

from leases import Network, block, conclude, cut, happens, heal, reports_equivocation, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        spare, events = start_spare(net, 0, 5), net.events(3)
        time.sleep(7)
        net.advance(6)
        time.sleep(0.3)
        cut([0])
        first, said = net.offer(0, 6, block())
        print(f"slot 6 at the active process: {said} {first}")
        assert first
        for node in (1, 2):
            net.send(node, signal.SIGTERM)
        for node in (1, 2):
            net.process[node].wait()
            net.start(node)
            net.advance(5 if has_trigger else 6, [node])
        time.sleep(8)
        net.advance(6, [1, 2, 3, spare])
        happens(lambda: net.is_ready(spare), 20)
        second, said = net.offer(spare, 6, block(), "?wait=dispersed")
        print(f"slot 6 at the spare: {said} {second}")
        if second:
            heal()
            net.kill(spare)
            print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return second is None


conclude(trial)
