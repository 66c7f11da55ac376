"""Four validators with equal stakes, by the clock. Validators 0 and 1 have hot spares beside
validator 3, which have met their twins. No disk is lost, and nobody lies.

The site of the other three nodes is stopped cleanly. The floating addresses move, and the spares
take over. The three start again on their own disks before the link between the sites is back.

Validator 3 has the releases, so each spare becomes active and votes for the other
(`Grants::on_answer`). But the disks that gave their keys to those spares are still `Role::Active`
(`Signer::tell_twin`), so they vote for each other too. Both processes of validator 0 sign the same
slots, against promise 6.

With --control the three are killed instead."""

import signal
import time

from moves import (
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
    site = [2, 1, 0]
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares, events = [start_spare(net, node) for node in (0, 1)], net.events(3)
        time.sleep(8)
        for node in site:
            net.kill(node, signal.SIGTERM if has_trigger else signal.SIGKILL)
        part(site, [3, *spares])
        move_address(0, spares[0], [3, spares[1]])
        move_address(1, spares[1], [3, spares[0]])
        time.sleep(10)
        net.start_all(site)
        time.sleep(10)
        twins = (spares[0], 0) if has_trigger and net.is_ready(spares[0]) else (0, spares[0])
        if not both_sign(net, *twins, 30):
            return True
        heal()
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
