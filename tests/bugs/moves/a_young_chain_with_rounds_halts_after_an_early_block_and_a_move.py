"""Four validators on a chain with rounds, and a leeway of 7. At height 1 validator 0 publishes its
block for height 2. It stops cleanly, and starts on an empty directory. It refuses the first round
of height 6 for good, though a clean stop is to cost only what was signed (promise 6).

Cause: with rounds, `taken::signed` names an early block by the height that is a leeway before it.
On a young chain that stops at 0, which covers every height below the leeway.

With --control the chain is 20 heights older."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    base = 0 if has_trigger else 20_000
    with moves.Network(4, "--rounds-per-height", 1000, "--slot-ms", 400) as net:
        net.start_all()
        net.advance(base + 1000, proposer=1)
        net.ready(net.nodes)
        for node in net.nodes:
            net.call(node, f"/v1/slots/{base + 2000}/proposer", {"key": net.keys[0]})
        net.publish(0, base + 2000, moves.block())
        time.sleep(1)
        assert net.kill(0, signal.SIGTERM) == 0
        net.wipe(0)
        net.start(0)
        for node in (1, 2, 3):
            slot = base + 2000 + 1000 * node
            net.advance(slot, proposer=node)
            assert moves.insist(net, node, slot, 10)
        net.advance(base + 6000, proposer=0)
        return moves.insist(net, 0, base + 6000, 30)


moves.conclude(trial)
