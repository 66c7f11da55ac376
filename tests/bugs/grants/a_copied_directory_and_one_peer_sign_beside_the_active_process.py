"""Three validators with equal stakes, by the clock. Validator 0 runs throughout, and keeps its link
to validator 1. A partition leaves validator 2 with a host on which a backup of validator 0 is then
started. No disk is lost, and nobody lies.

The copy is an heir, so its grant is not contested, and the key and one peer are two thirds on each
side. Both processes then sign every slot, against promise 6. The manual says that an old backup is
as safe as an empty directory. Any key with a third of the stake can meet this.

With --emptied the second process has an empty directory, and validator 2 replaces its disk during
the partition. With --control it has an empty directory, and no disk is replaced."""

import shutil
import signal
import sys

from leases import Network, both_sign, conclude, cut, heal, reports_equivocation, signs_soon


def trial(has_trigger):
    with Network(3, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        assert signs_soon(net, 0, 10)
        other = net.add_spare(0)
        cut([0, 1], [2, other])
        if has_trigger and "--emptied" in sys.argv:
            net.kill(2, signal.SIGTERM)
            net.wipe(2)
            net.start(2)
        elif has_trigger:
            shutil.copytree(net.disk(0), net.disk(other))
        net.start(other)
        events = net.events(2)
        if not both_sign(net, 0, other, 60):
            return True
        heal()
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
