"""Four validators with equal stakes, by the clock. Validators 0 and 1 have hot spares at one site,
which have met their twins. No disk is lost, and nobody lies.

A partition leaves the two spares with validator 3, and on that side the floating addresses move
to the spares. Both spares restart.

A restarted spare is only in doubt, and such a refusal counts as an answer. So each has most of its
voters at once, and grants the other its key. Both processes of validator 0 sign within seconds,
against promise 6. That is promised to take a partition of over 45 s.

With --cold nobody restarts, but validator 1's spare is first started in the partition. With
--control neither happens."""

import sys
import time

from hosts import (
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
    is_cold = has_trigger and "--cold" in sys.argv
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares = [start_spare(net, 0), net.add_spare(1) if is_cold else start_spare(net, 1)]
        events = net.events(3)
        time.sleep(8)
        began = time.monotonic()
        part([0, 1, 2], [3, *spares])
        move_address(0, spares[0], [3, spares[1]])
        move_address(1, spares[1], [3, spares[0]])
        if is_cold:
            net.start(spares[1])
        elif has_trigger:
            time.sleep(5)
            for spare in spares:
                net.kill(spare)
            net.start_all(spares)
        if not both_sign(net, 0, spares[0], 30):
            return True
        heal()
        print(f"the partition has lasted {time.monotonic() - began:.1f} s")
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
