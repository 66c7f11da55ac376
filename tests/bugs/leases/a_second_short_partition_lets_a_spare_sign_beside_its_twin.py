"""Four validators with equal stakes, by the clock. Validators 0 and 1 have hot spares, which have
met their twins. Nobody restarts, no disk is lost, and nobody lies.

A partition leaves the two spares with validator 3 for 15 s, and on that side the floating addresses
move to the spares. It heals, and they stand by again. A minute later the same happens again.

A spare counts its 45 s of doubt from its first refusal ever, since standing by does not reset that
time. So it votes at once in the second partition, and both processes of validator 0 sign the same
slots, against promise 6. That is promised to take a partition of over 45 s.

With --control there is no first partition."""

import subprocess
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
    until,
)


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares, events = [start_spare(net, node) for node in (0, 1)], net.events(3)

        def both_sign_in_partition(seconds):
            began = time.monotonic()
            part([0, 1, 2], [3, *spares])
            move_address(0, spares[0], [3, spares[1]])
            move_address(1, spares[1], [3, spares[0]])
            have_signed = both_sign(net, 0, spares[0], seconds)
            subprocess.run(["nft", "delete", "table", "ip", "moved"], check=True)
            heal()
            print(f"the partition has lasted {time.monotonic() - began:.1f} s")
            return have_signed

        time.sleep(8)
        if has_trigger:
            assert not both_sign_in_partition(15)
        time.sleep(60)
        until(lambda: all(map(net.stands_by, spares)), 20, "a spare does not stand by")
        net.ready(net.nodes)
        if not both_sign_in_partition(25):
            return True
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
