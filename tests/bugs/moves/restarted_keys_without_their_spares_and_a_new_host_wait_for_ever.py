"""Four equal validators, by the clock. The spares of 0 and 1 have died. Validator 3 crashes, and is
replaced on a new host. Meanwhile 0 and 1 restart cleanly. All four validators are then up and
linked, but those three never sign again. Promise 6 has a new host wait for up to 22 s.

Cause: a disk with `Role::Retired` votes only if no voter answers `Terms::Spare`
(`Support::authority`). The new host answers so until it has its key (`Grants::authority`), for
which it needs one of them.

With --control validators 0 and 1 are killed instead."""

import signal
import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--slot-ms", 1000, schedule=[0, 1, 3]) as net:
        net.start_all()
        net.ready(net.nodes)
        spares = [moves.start_spare(net, node) for node in (0, 1)]
        time.sleep(5)
        for node in (*spares, 3):
            net.kill(node)
        time.sleep(4)
        for node in (0, 1):
            net.kill(node, signal.SIGTERM if has_trigger else signal.SIGKILL)
        net.wipe(3)
        moves.change_host(net, 3)
        net.start(3)
        time.sleep(2)
        net.start_all([0, 1])
        return all([moves.signs_soon(net, 0, 60), moves.signs_soon(net, 3, 30)])


moves.conclude(trial)
