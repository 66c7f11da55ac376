"""A set has 130 validators, and four that run have nearly all the stake. The chain tells its slots.
Validator 0 stops cleanly, and its key moves to a new host. That signs its first block while it
reaches only validator 1, and both crash. The old host is started again, on its own directory.

Both peers that are up answer that another process holds the key. In a large set that is ignored
unless the disk is a copy or lacks a signature that they show (`Sampled::is_disk_stale`), even if it
has given the key back. So it signs the slot again, against promise 6.

With --control the old host's directory is emptied, and the slot is refused. With --small the set
has only the four, and it is refused too."""

import signal
import sys
import time

from moves import Network, conclude, cut, heal, insist, reports_equivocation


def trial(has_trigger):
    count = 4 if "--small" in sys.argv else 130
    stakes = dict.fromkeys(range(count), 1) | dict.fromkeys(range(4), 10_000)
    with Network(count, "--told-slots", schedule=[0], members=stakes) as net:
        net.start_all([3, 2, 1, 0])
        net.advance(5, range(4))
        assert insist(net, 0, 5, 60)
        time.sleep(3)
        assert net.kill(0, signal.SIGTERM) == 0
        other, events = net.add_spare(0), net.events(2)
        net.start(other)
        net.advance(10, [1, 2, 3, other])
        time.sleep(15)
        cut([other, 1], [2, 3])
        assert insist(net, other, 10, 10)
        time.sleep(2)
        net.kill(other)
        net.kill(1)
        heal()
        if not has_trigger:
            net.wipe(0)
        net.start(0)
        net.advance(10, [0])
        if not insist(net, 0, 10, 40):
            net.advance(13, [0, 2, 3])
            assert insist(net, 0, 13, 10)
            return True
        net.start(1)
        net.advance(10, [1])
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
