"""Node 3 is paused for about 20 s, and so misses a set that begins meanwhile. It wakes cut off.

It was sure of its set before the pause. When it sees that it has no peers, it takes the set as
named up to the slot of that moment, though it heard nobody in those slots. It is not ready, and
calls a true certificate forged for as long as the cut lasts.

With --control it is only cut off, for the same time."""

import os
import signal
import time

from rig import Network, conclude, cut, denies


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        time.sleep(2)
        if has_trigger:
            net.send(3, signal.SIGSTOP)
        cut([3])
        first = net.slot() + 15
        net.give(net.epoch(first, dict.fromkeys(net.nodes, 1), schedule=[1]), range(3))
        net.wait_for_slot(first + 2)
        published = net.publish(1, first + 2, os.urandom(100_000))
        net.wait_for_slot(first + 5)
        net.send(3, signal.SIGCONT)
        time.sleep(15)
        return not denies(net, 3, published)


conclude(trial)
