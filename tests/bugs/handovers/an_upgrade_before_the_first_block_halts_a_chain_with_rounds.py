"""Four validators with no spares, on a chain with rounds that has had no block yet. One is down.
The others stop cleanly, and are upgraded from disk format 4. None signs any round of the height,
so the chain cannot begin. With --restart they are restarted once more and the fourth returns, and
the chain still cannot begin.

Promise: blocks flow with 30% offline (B9), and a restart costs only time (B12).

Cause: `Witness::infer_role` takes each used disk with no block for a spare's, and reports a gap
that reaches into the next height. `revise_role` ends that only if nine tenths of the stake answer,
and only in the process that inferred it.

With --control the first release is the one under test. The earlier release must be 2e02cc78: give
it as $SWELL_FORMAT_4."""

import os
import signal
import sys
import time

from rigs import moves, nodes


def restart(net, up):
    for node in up:
        assert net.kill(node, signal.SIGTERM) == 0
    net.start_all(up)
    net.advance(1000, up, proposer=0)
    time.sleep(8)


def trial(has_trigger):
    program, up = nodes.SWELL, [0, 1, 2]
    nodes.SWELL = os.environ["SWELL_FORMAT_4"] if has_trigger else program
    with moves.Network(4, "--rounds-per-height", 1000) as net:
        net.start_all()
        net.advance(1000, proposer=0)
        net.ready(net.nodes)
        net.kill(3)
        nodes.SWELL = program
        restart(net, up)
        if "--restart" in sys.argv:
            restart(net, up)
            net.start(3)
            up = net.nodes
            net.advance(1000, proposer=0)
            time.sleep(5)
        for slot in range(1001, 1010):
            net.advance(slot, up, proposer=slot % 3)
            if moves.insist(net, slot % 3, slot, 1):
                return True
        return False


moves.conclude(trial)
