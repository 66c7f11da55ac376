"""As in S39, validator 0 signs slot 6 while it is cut off with validator 1, and crashes. A backup
is copied over its files. It starts, and warns that its guard is old. It is then stopped cleanly,
and started on an empty directory. It reaches validators 2 and 3, and signs slot 6 again.

Promise: P41 (an honest key never signs two roots for a slot).

Cause: the directory's label only adds a span to the guard. `Guard::last_slot` leaves spans out, so
the release says that the key has signed nothing after slot 5, and the voters take that as exact.

With --control the old files are deleted before the backup is copied back."""

import shutil
import signal
import subprocess
import time

from rigs import moves


def trial(has_trigger):
    with moves.Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, moves.block())
        time.sleep(1)
        backup = f"{net.folder}/backup"
        shutil.copytree(net.disk(0), backup)
        net.advance(6)
        moves.cut([0, 1], [2, 3])
        assert moves.insist(net, 0, 6, 5)
        net.kill(0)
        net.send(1, signal.SIGSTOP)
        moves.heal()
        if not has_trigger:
            net.wipe(0)
        subprocess.run(["cp", "-a", f"{backup}/.", net.disk(0)], check=True)
        net.start(0)
        net.advance(6, [0])
        time.sleep(6)
        assert net.kill(0, signal.SIGTERM) == 0
        net.wipe(0)
        net.start(0)
        net.advance(6, [0])
        if moves.insist(net, 0, 6, 12):
            return False
        net.advance(9, [0, 2, 3])
        assert moves.insist(net, 0, 9, 10)
        return True


moves.conclude(trial)
