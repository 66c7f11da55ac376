"""As in S38, but the second host of validator 0 is a former spare. It was stopped cleanly, and
validator 0 has since restarted. Validator 0 has long had no link to validator 3. A partition then
leaves it with validator 1, while validator 2 loses its disk. The former spare starts, gets the key
from 2 and 3 at once, and signs while its twin's lease from 2 still runs, against promise 6.

Cause: `Case::next` has an empty disk answer a claim that `had_twin` with `Rival::Votes`. That is
not the default offer, so `Grants::on_answer` does not take the voter for blank.

With --control validator 2 keeps its disk."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spare = moves.start_spare(net, 0)
        assert net.kill(spare, signal.SIGTERM) == 0
        assert net.kill(0, signal.SIGTERM) == 0
        net.start(0)
        net.ready([0])
        time.sleep(3)
        moves.part([0], [3])
        time.sleep(60)
        moves.part([0, 1], [2, 3, spare])
        net.kill(2)
        if has_trigger:
            net.wipe(2)
        net.start_all([2, spare])
        if moves.both_sign(net, 0, spare, 20):
            return False
        assert moves.signs_soon(net, spare, 30)
        return True


moves.conclude(trial)
