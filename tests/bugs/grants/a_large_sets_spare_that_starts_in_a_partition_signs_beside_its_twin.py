"""A set has 130 validators, of which five run and have nearly all the stake. Validator 0 is active
and reaches three of them throughout. The fifth, which came up later, is cut off with a host on
which a spare of validator 0 then starts, on an empty directory.

Both processes sign the same slot, against promise 6. In a large set a process begins with a lease
of 20 s that nobody has granted, and the active one has never asked the spare's only witness.

With --control the set has 128 validators."""

import time

from leases import Network, block, conclude, cut, heal, reports_equivocation, signs_soon


def trial(has_trigger):
    count = 130 if has_trigger else 128
    stakes = dict.fromkeys(range(count), 1) | dict.fromkeys(range(4), 10_000) | {4: 1000}
    with Network(count, "--slot-ms", 1000, schedule=[0], members=stakes) as net:
        net.start_all(range(4))
        assert signs_soon(net, 0, 60)
        time.sleep(10)
        net.start(4)
        time.sleep(10)
        assert signs_soon(net, 0, 20)
        spare, events = net.add_spare(0), net.events(1)
        cut([4, spare], range(4))
        time.sleep(5)
        net.start(spare)
        end = time.monotonic() + 35
        while time.monotonic() < end:
            slot = net.slot() + 1
            net.wait_for_slot(slot)
            first = net.publish(0, slot, block())["root"]
            second, said = net.offer(spare, slot, block())
            print(f"slot {slot}: {first[:8]} is certified; the spare says {said} {second}")
            if second:
                time.sleep(1)
                heal()
                print("a peer reports an equivocation:", reports_equivocation(events, 20))
                return False
        return True


conclude(trial)
