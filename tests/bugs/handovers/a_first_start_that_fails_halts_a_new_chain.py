"""Three of four validators launch a chain with rounds. The first start of one of them fails, since
its port is taken, and the second succeeds. The other two then sign no round of the first height.
There is no spare, and no upgrade.

Promise: blocks flow with 30% offline (B9), and a restart costs only time (B12).

Cause: `Builder::start` writes the identity before it binds. The next process finds a used disk with
no file of grants, so `Witness::infer_role` takes it for a spare's, and reports a gap.

With --control no start fails."""

import time

from rigs import fail_to_start, moves


def trial(has_trigger):
    with moves.Network(4, "--rounds-per-height", 1000) as net:
        up = [0, 1, 2]
        if has_trigger:
            fail_to_start(net, 2)
        net.start_all(up)
        net.advance(1000, up, proposer=2)
        time.sleep(8)
        for slot in range(1001, 1009):
            net.advance(slot, up, proposer=slot % 2)
            if moves.insist(net, slot % 2, slot, 1):
                return True
        return False


moves.conclude(trial)
