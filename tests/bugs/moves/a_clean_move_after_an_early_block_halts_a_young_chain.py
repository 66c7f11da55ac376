"""Four validators on a chain that tells its slots, with a leeway of 7. In slot 1 validator 0
publishes its block for slot 2. It stops cleanly, and starts on an empty directory. It refuses its
next turn, slot 6, for good. After a clean stop a successor is promised to refuse only what was
signed (promise 6).

Cause: `taken::signed` names an early block by the slot that is a leeway before it. On a young chain
that stops at 0, which covers every slot below the leeway.

With --control it is told slot 2 before it stops."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--told-slots", "--slot-ms", 400, schedule=[2, 3, 0, 1]) as net:
        net.start_all()
        net.advance(1)
        net.ready(net.nodes)
        net.publish(0, 2, moves.block())
        if not has_trigger:
            net.advance(2)
        time.sleep(1)
        assert net.kill(0, signal.SIGTERM) == 0
        net.wipe(0)
        net.start(0)
        for slot in (3, 4, 5):
            net.advance(slot)
            assert moves.insist(net, slot - 2, slot, 10)
        net.advance(6)
        return moves.insist(net, 0, 6, 30)


moves.conclude(trial)
