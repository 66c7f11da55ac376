"""Four validators on a chain that tells its slots. Validator 0's files are copied while it runs. In
slot 6 it is cut off with validator 1, and signs a block that this peer gets. It stops cleanly. Its
directory is emptied, and the files are copied back, as one must do with a mount point. It then
reaches validators 2 and 3.

A copy is told by the birth time of the directory, which has not changed. So the process passes for
an heir, and signs slot 6 again, against promise 6. The manual says that a backup is as safe as an
empty directory.

With --control the directory itself is made anew for the same files, and the slot is refused."""

import shutil
import signal
import time
from pathlib import Path

from hosts import Network, block, conclude, cut, heal, insist, reports_equivocation


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        backup, events = f"{net.folder}/backup", net.events(1)
        shutil.copytree(net.disk(0), backup)
        net.advance(6)
        cut([0, 1], [2, 3])
        assert insist(net, 0, 6, 5)
        time.sleep(2)
        net.kill(0, signal.SIGTERM)
        net.send(1, signal.SIGSTOP)
        heal()
        for path in Path(net.disk(0)).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        if not has_trigger:
            net.wipe(0)
        shutil.copytree(backup, net.disk(0), dirs_exist_ok=True)
        net.start(0)
        net.advance(6, [0])
        if not insist(net, 0, 6, 35):
            net.advance(8, [0, 2, 3])
            assert insist(net, 0, 8, 5)
            return True
        net.send(1, signal.SIGCONT)
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
