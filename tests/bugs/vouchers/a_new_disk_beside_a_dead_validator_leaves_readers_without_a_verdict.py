"""Of four equal validators, one is down. Another restarts on a new disk. The three are soon ready
and certify blocks again. But for the empty slots around that restart, all three answer a list with
503 and never end a reader's wait. They also answer 503 for the header of every unknown root. That
lasts until the fourth returns or the slots expire, so a chain that reads its slots in order halts.

Promise: a fault may cost time, and nodes that have caught up answer with 30% offline (P3, P8). A
reader is told how its slot has ended (U61).

Cause: `Keeper::is_vouched_for` (custody/src/keeper/repairing/doubts.rs) needs two thirds of the
stake without the emptied node, or over a third that has no doubt. The restart has left the other
two without a quorum, so they have doubts too, and none can settle another's. Yet a certificate
among four involves three validators, so one of those two would have its header.

With --control the validator keeps its disk."""

import os
import time

from questions import ask, certify, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        net.kill(3)
        time.sleep(3)
        net.kill(2)
        if has_trigger:
            net.wipe(2)
        time.sleep(6)
        empty = net.slot()
        net.start(2)
        net.ready([0, 1, 2])
        time.sleep(int(os.environ.get("WAIT_SECONDS", 40)))
        certify(net, 0)

        def answers(node):
            return ask(net, node, empty, "ab" * 32) | {"end": stream_end(net, node, empty, 12_000)}

        seen = crowd.each(answers, [0, 1, 2])
        crowd.say(f"in slot {net.slot()}, of an unknown root and the empty slot {empty}:", seen)
        return all(it == {"header": 404, "listed": 0, "end": "abandoned"} for it in seen.values())


crowd.conclude(trial)
