"""A restored backup brings back an epoch that was withdrawn, and the node signs in another's turn.

A wrong epoch is withdrawn at every node, as the manual says. One node is later restored from a
backup that has its file. It is ready. Just before that epoch it signs a slot which is another
validator's, and from then on it is outvoted. "Fetch the network's roster and reload" does not help.

Promise: U101, "An old backup or snapshot is as safe as an empty directory, and no file in it needs
editing"; P42.
Cause: a withdrawal leaves no trace in the roster, and `Sets::open` (node/src/driver/sets.rs) takes
every set on the disk. Peers outvote a set only once it has begun, although all of them have said
that they have no such coming epoch.

The control starts on an empty directory.
"""

import shutil
import signal

from network import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--told-slots") as net:
        net.start_all()
        net.reach(1)
        net.publish(0, 1, b"first")
        roster, backup = net.roster.read_text(), net.folder / "backup"
        net.change_roster("--schedule", 1, "--at-slot", 10)
        for node in net.validators:
            net.stop(node)
        shutil.copytree(net.disk(1), backup)
        net.roster.write_text(roster)
        for node in net.validators:
            (net.disk(node) / "10.epoch").unlink()
        net.start_all()

        net.stop(1)
        net.wipe(1)
        if has_trigger:
            shutil.move(backup, net.disk(1))
        net.start(1)
        net.reach(9)
        net.ready(1)
        status, _ = net.call(1, "/v1/slots/10/block", b"out of turn")
        net.reach(10)
        net.publish(0, 10, b"in turn")
        net.process[1].send_signal(signal.SIGHUP)
        until(lambda: not net.is_ready(1), 5)
        is_ready = until(lambda: net.is_ready(1), 15)
        print(f"a publish in another's turn gives {status}; /readyz:", *net.call(1, "/readyz"))
        return status != 200 and is_ready


conclude(trial)
