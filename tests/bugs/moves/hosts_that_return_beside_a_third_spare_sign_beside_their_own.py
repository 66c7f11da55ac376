"""Four equal validators at two sites, by the clock. The first site has validators 0, 1 and 2, and
the spare of 3. The second has validator 3, and the spares of 0 and 1. No disk is lost, nobody lies,
and validator 2 has no spare.

The first site is stopped cleanly, and the spares of 0 and 1 take over. It starts again before the
link between the sites is back. Both processes of validator 0 sign the same slots, against
promise 6: once two have met, only one side of a partition signs.

Cause: a disk with `Role::Retired` votes again once every voter answers (`are_all_here` in
`Support::authority`). The refusal of validator 3's spare, which never had its key, counts as that.

With --control validator 3 has no spare."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares = [moves.start_spare(net, node) for node in (0, 1)]
        site = [moves.start_spare(net, 3), 2, 1, 0] if has_trigger else [2, 1, 0]
        time.sleep(8)
        for node in site:
            net.kill(node, signal.SIGTERM)
        moves.part(site, [3, *spares])
        moves.move_address(0, spares[0], [3, spares[1]])
        moves.move_address(1, spares[1], [3, spares[0]])
        time.sleep(10)
        net.start_all(site)
        time.sleep(10)
        return not moves.both_sign(net, spares[0], 0, 30)


moves.conclude(trial)
