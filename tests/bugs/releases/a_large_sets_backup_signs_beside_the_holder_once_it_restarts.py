"""A set has 130 validators, and four that run have nearly all the stake. Validator 0 is stopped for
a backup, and started again. Before its next block it is cut off. The backup is started on another
host, where it waits for the lease. It is restarted once.

Its first start has written the copy's own times of birth, so the second no longer knows that it is
a copy (`Claimant::on_read`), and ignores every peer's word that the key is held
(`Sampled::is_disk_stale`). It signs while the first process still has its lease, against promise 6.
That is S28 again, after a restart.

With --control the backup is not restarted."""

import shutil
import signal
import time

from moves import Network, block, conclude, cut, heal, reports_equivocation, signs_soon


def trial(has_trigger):
    stakes = dict.fromkeys(range(130), 1) | dict.fromkeys(range(4), 10_000)
    with Network(130, "--slot-ms", 1000, schedule=[0], members=stakes) as net:
        net.start_all(range(4))
        assert signs_soon(net, 0, 60)
        time.sleep(5)
        other, events = net.add_spare(0), net.events(1)
        assert net.kill(0, signal.SIGTERM) == 0
        shutil.copytree(net.disk(0), net.disk(other))
        net.start(0)
        time.sleep(20)
        cut([0])
        net.start(other)
        if has_trigger:
            time.sleep(2)
            assert net.kill(other, signal.SIGTERM) == 0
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
