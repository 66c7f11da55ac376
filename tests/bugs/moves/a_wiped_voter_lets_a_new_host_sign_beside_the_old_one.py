"""Four validators, by the clock. Validator 0 has long had no link to validator 3. A partition then
leaves it with validator 1, while validator 2 loses its disk. A new host of validator 0 gets the key
from 2 and 3 at once, and signs while the old host's lease from 2 still runs, against promise 6.

Cause: a grant from an empty disk looks like proof that no other process has a lease there.

With --control validator 2 keeps its disk."""

import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        new = net.add_spare(0)
        moves.part([0], [3])
        time.sleep(60)
        moves.part([0, 1], [2, 3, new])
        net.kill(2)
        if has_trigger:
            net.wipe(2)
        net.start_all([2, new])
        if moves.both_sign(net, 0, new, 20):
            return False
        assert moves.signs_soon(net, new, 30)
        return True


moves.conclude(trial)
