"""Four equal validators at two sites, by the clock. The first site has validators 0, 1 and 2. The
second has validator 3, and the spares of 0 and 1, which have met their twins. No disk is lost, and
nobody lies.

The spares are stopped cleanly, and then the first site. The spares start again, and take over. The
first site starts again before the link between the sites is back. Both processes of validator 0
sign the same slots, against promise 6.

Cause: a spare that stops leaves its twin `Role::Sole`, and itself `Role::New`. A sole disk is not
retired at its own stop (`Signer::tell_twin`), and its release makes the new one active. So each
pair votes for itself.

With --control the spares stay up."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    site = [2, 1, 0]
    with moves.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares = [moves.start_spare(net, node) for node in (0, 1)]
        stopped = spares if has_trigger else []
        time.sleep(8)
        for node in stopped + site:
            net.kill(node, signal.SIGTERM)
        moves.part(site, [3, *spares])
        moves.move_address(0, spares[0], [3, spares[1]])
        moves.move_address(1, spares[1], [3, spares[0]])
        net.start_all(stopped)
        time.sleep(10)
        net.start_all(site)
        time.sleep(10)
        twins = (spares[0], 0) if moves.signs_soon(net, spares[0], 10) else (0, spares[0])
        return not moves.both_sign(net, *twins, 30)


moves.conclude(trial)
