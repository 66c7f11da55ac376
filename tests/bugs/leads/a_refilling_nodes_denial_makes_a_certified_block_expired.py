"""Old bytes are published again, and certified by nodes 1 and 2 while node 3 is down. Node 1, with
a fifth of the stake, gets a new disk. Nodes 0 and 2, with 30%, are paused. Node 1 is not ready, and
yet denies the block. So node 3 calls it expired, in the block's own slot.

With --control node 1 keeps its disk."""

import os
import signal
import time

from rig import Network, conclude, happens


def trial(has_trigger):
    with Network(
        4,
        "--told-slots",
        "--slot-ms",
        100,
        "--retained-slots",
        100,
        "--schedule",
        0,
        stakes=[1, 2, 2, 5],
    ) as net:
        assert all(net.start(node) for node in net.nodes)
        net.advance(1)
        net.ready(net.nodes)
        block = os.urandom(100_000)
        root = net.publish(0, 1, block)
        for slot in range(2, 200):
            net.advance(slot)
            if slot % 10 == 0:
                net.publish(0, slot, os.urandom(2000))
            time.sleep(0.07)
        assert net.get(3, root) == "expired"
        net.kill(3, signal.SIGTERM)
        net.advance(200, [0, 1, 2])
        assert net.publish(0, 200, block) == root
        time.sleep(1)
        net.kill(1)
        if has_trigger:
            net.wipe(1)
        for node in (0, 2):
            net.process[node].send_signal(signal.SIGSTOP)
        assert net.start(3) and net.start(1)
        net.advance(200, [1, 3])
        seen, end = [], time.monotonic() + 20
        while time.monotonic() < end:
            got = net.get(3, root, 1500)
            now = ("the block" if got == block else got, net.is_ready(1))
            if now not in seen:
                seen.append(now)
                print(f"node 3 says: {now[0]}; /readyz at node 1:", *net.call(1, "/readyz"))
            time.sleep(0.2)
        for node in (0, 2):
            net.process[node].send_signal(signal.SIGCONT)
        print(
            "after the pause node 3 gives the block:",
            happens(lambda: net.get(3, root) == block, 20),
        )
        return ("expired", False) not in seen


conclude(trial)
