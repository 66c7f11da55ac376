"""Four validators on a chain that tells its slots. Validator 0 alone is told a slot that is 60 too
high, while clients wait to read its next one. It is restarted, and told the true slot. It is ready,
and refuses every one of those 60 slots for good, though it has signed no block.

Promise: P55 (a wrong slot "does not block the present slots") and B12.

Cause: `Parts::unused_from` gives no word while `View::is_ahead`, but that view predates the jump.
So the node passes up to 64 slots at once, which `Signer::pass` makes final.

With --control nobody reads."""

import signal
import threading
import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--told-slots", "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        slot = 5
        for _ in range(4):
            net.advance(slot)
            net.ready(net.nodes)
            time.sleep(2)
            path = f"/v1/slots/{slot + 1}/stream?timeout_ms=1500"
            for node in net.nodes if has_trigger else ():
                threading.Thread(target=net.call, args=(node, path), daemon=True).start()
            time.sleep(0.3)
            net.advance(slot + 60, [0])
            time.sleep(1)
            assert net.kill(0, signal.SIGTERM) == 0
            net.start(0)
            for _ in range(5):
                slot += 4
                net.advance(slot)
                if moves.insist(net, 0, slot, 1):
                    break
            else:
                return False
            slot += 1
        return True


moves.conclude(trial)
