"""Four equal validators at two sites, by the clock. The first site has validators 0, 1 and 2. The
second has validator 3, and the spares of 0 and 1, which have met their twins. No disk is lost, and
nobody lies.

The spares crash, and 4 s later the first site is stopped cleanly. The spares start again, and take
over. The first site starts again before the link between the sites is back. Both processes of
validator 0 sign the same slots, against promise 6.

Cause: a disk becomes `Role::Retired` only if its spare has yielded within 3 s of the stop
(`Signer::tell_twin`). But the release makes the spare active whenever it comes
(`Grants::on_answer`). So all four disks are active, and each pair votes for itself.

With --control the spares do not crash."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    site = [2, 1, 0]
    with moves.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares = [moves.start_spare(net, node) for node in (0, 1)]
        crashed = spares if has_trigger else []
        time.sleep(8)
        for node in crashed:
            net.kill(node)
        time.sleep(4)
        for node in site:
            net.kill(node, signal.SIGTERM)
        moves.part(site, [3, *spares])
        moves.move_address(0, spares[0], [3, spares[1]])
        moves.move_address(1, spares[1], [3, spares[0]])
        net.start_all(crashed)
        time.sleep(10)
        net.start_all(site)
        time.sleep(10)
        twins = (spares[0], 0) if moves.signs_soon(net, spares[0], 10) else (0, spares[0])
        return not moves.both_sign(net, *twins, 30)


moves.conclude(trial)
