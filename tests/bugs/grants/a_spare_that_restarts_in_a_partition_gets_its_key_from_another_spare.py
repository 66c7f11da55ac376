"""Four validators with equal stakes, by the clock. Validators 0 and 1 have hot spares, which were
started as the manual says and have met their twins. No disk is lost, and nobody lies.

A partition leaves the two spares with validator 3, and on that side the floating addresses move
to the spares. The spare of validator 0 is restarted cleanly.
Its claim no longer asks for votes, so the other spare grants it, though that one's active twin
grants the same key on the other side. Both processes then sign every slot, against promise 6.

With --control the spare is not restarted."""

import signal
import time

from leases import (
    Network,
    both_sign,
    conclude,
    heal,
    move_address,
    part,
    reports_equivocation,
    start_spare,
)


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares, events = [start_spare(net, node) for node in (0, 1)], net.events(3)
        time.sleep(8)
        part([0, 1, 2], [3, *spares])
        move_address(0, spares[0], [3, spares[1]])
        move_address(1, spares[1], [3, spares[0]])
        time.sleep(5)
        if has_trigger:
            net.kill(spares[0], signal.SIGTERM)
            net.start(spares[0])
        if not both_sign(net, 0, spares[0], 100):
            return True
        heal()
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
