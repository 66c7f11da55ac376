"""Four validators follow the clock, and validator 3 is down. Validator 1's spare has crashed.
Validator 0's host dies, and it comes back on a new one with an empty directory.

It needs validator 1's grant, and until it has that it answers as a spare (`Grants::authority`:
contested, and without its key). Such an answer does not count towards validator 1's authority
(`Support::has_heard`), so that grants nothing. Neither key signs again, though three of four are
up. A key that comes back on another host is promised a wait of up to 22 s.

With --three the set has three validators, and none is down. With --control the spare is stopped
cleanly."""

import signal
import sys
import time

from moves import Network, change_host, conclude, signs_soon, start_spare


def trial(has_trigger):
    with Network(3 if "--three" in sys.argv else 4, "--slot-ms", 1000, schedule=[0, 1]) as net:
        net.start_all()
        net.ready(net.nodes)
        net.kill(start_spare(net, 1), signal.SIGKILL if has_trigger else signal.SIGTERM)
        for node in net.nodes[3:]:
            net.kill(node)
        time.sleep(4)
        assert signs_soon(net, 0, 20) and signs_soon(net, 1, 20)
        net.kill(0)
        net.wipe(0)
        change_host(net, 0)
        net.start(0)
        have_signed = [signs_soon(net, 0, 80), signs_soon(net, 1, 8)]
        return all(have_signed)


conclude(trial)
