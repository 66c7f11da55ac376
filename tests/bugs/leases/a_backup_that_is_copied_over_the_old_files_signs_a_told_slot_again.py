"""Four validators on a chain that tells its slots. Validator 0's files are copied while it runs. In
slot 6 it is cut off with validator 1, and signs a block that this peer gets. It crashes, and the
backup is copied over its files with `cp -a`. It then reaches validators 2 and 3, and signs slot 6
again, against promise 6.

Cause: a copy is told by its files' times of birth, which overwriting keeps.

With --control the old files are deleted first."""

import shutil
import signal
import subprocess
import time

from hosts import Network, block, conclude, cut, heal, insist


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        backup = f"{net.folder}/backup"
        shutil.copytree(net.disk(0), backup)
        net.advance(6)
        cut([0, 1], [2, 3])
        assert insist(net, 0, 6, 5)
        net.kill(0)
        net.send(1, signal.SIGSTOP)
        heal()
        if not has_trigger:
            net.wipe(0)
        subprocess.run(["cp", "-a", f"{backup}/.", net.disk(0)], check=True)
        net.start(0)
        net.advance(6, [0])
        if insist(net, 0, 6, 20):
            return False
        net.advance(8, [0, 2, 3])
        assert insist(net, 0, 8, 10)
        return True


conclude(trial)
