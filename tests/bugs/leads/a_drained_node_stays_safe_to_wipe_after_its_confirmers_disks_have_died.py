"""Node 3 hands a supplied block over to two peers, whose disks then die. Half a minute later `swell
drain` still succeeds at node 3, which now has the only copy. It is wiped, and the block is gone.

With --control the two are killed, and keep their disks."""

import os
import signal
import time

from rig import Network, conclude, happens


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(100_000)
        root = net.supply(3, block)
        # A slow drain would also ask node 2.
        net.kill(2, signal.SIGTERM)
        assert net.swell(3, "drain", "--timeout", 20)[0] == 0
        assert net.start(2)
        net.ready([2])
        time.sleep(2)
        for node in (0, 1):
            net.kill(node)
            if has_trigger:
                net.wipe(node)
        time.sleep(30)
        code, said = net.swell(3, "drain", "--timeout", 5)
        print(f"30 s after the confirmers died, swell drain exits with {code}: {said}")
        if code:
            return True
        net.kill(3, signal.SIGTERM)
        net.wipe(3)
        assert all(net.start(node) for node in (0, 1, 3))
        happens(lambda: net.is_ready(3), 20)
        got = net.get(2, root, 13_000)
        print("a get gives", "the block" if got == block else got)
        return got == block


conclude(trial)
