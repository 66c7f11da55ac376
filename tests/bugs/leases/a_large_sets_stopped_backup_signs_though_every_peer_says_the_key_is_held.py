"""A set has 130 validators, and four that run have nearly all the stake. Validator 0 is stopped for
a backup, as the manual advises, and started again. Before its next block it is cut off, and the
backup is started on another host.

Every peer answers that another process holds the key. In a large set that is ignored unless the
disk lacks a signature, or is a copy of a running node. So the backup signs while the first process
still has its lease, against promise 6. A backup is promised to be as safe as an empty directory.

With --control the new host has an empty directory."""

import shutil
import signal
import time

from hosts import Network, block, conclude, cut, heal, reports_equivocation, signs_soon


def trial(has_trigger):
    stakes = dict.fromkeys(range(130), 1) | dict.fromkeys(range(4), 10_000)
    with Network(130, "--slot-ms", 1000, schedule=[0], members=stakes) as net:
        net.start_all(range(4))
        assert signs_soon(net, 0, 60)
        time.sleep(5)
        other, events = net.add_spare(0), net.events(1)
        assert net.kill(0, signal.SIGTERM) == 0
        if has_trigger:
            shutil.copytree(net.disk(0), net.disk(other))
        net.start(0)
        time.sleep(20)
        cut([0])
        net.start(other)
        first, end = None, time.monotonic() + 60
        while not first:
            assert time.monotonic() < end
            slot = net.slot() + 1
            net.wait_for_slot(slot)
            first = net.offer(other, slot, block(), "?wait=dispersed")[0]
        second, said = net.offer(0, slot, block())
        print(f"slot {slot}: the new host's {first} is certified; the old says {said} {second}")
        if second:
            heal()
            net.kill(other)
            print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return second is None


conclude(trial)
