"""Two epochs of the roster are withdrawn at every node, as the manual says. Two nodes are later
drained and given new disks. A third is restored from a backup that has both epochs. It drops only
the second. It is ready, and signs a slot which is another validator's. This is W169 again.

Promise: "An old backup or snapshot is as safe as an empty directory"; P42 and B13.
Cause: a node learns only the last withdrawal from its peers (`UnknownSets::withdrawn_set` in
custody/src/view/unknown_sets.rs).

In the control there is only the first epoch.
"""

import shutil

from common import steps, upkeep


def trial(has_trigger):
    with steps.Network(4, "--schedule", 0, "--told-slots") as net:
        net.start_all()
        net.reach(1)
        net.publish(0, 1, b"first")
        roster, backup = net.roster.read_text(), net.folder / "backup"
        firsts = (10, 20) if has_trigger else (10,)
        for first in firsts:
            net.change_roster("--schedule", first // 10, "--at-slot", first)
        for node in net.validators:
            net.stop(node)
        shutil.copytree(net.disk(1), backup)
        net.roster.write_text(roster)
        for node in net.validators:
            for first in firsts:
                for ending in ("epoch", "spare.epoch", "given"):
                    (net.disk(node) / f"{first}.{ending}").unlink(missing_ok=True)
        net.start_all()
        net.reach(2)
        for node in (2, 3):
            upkeep.replace_disk(net, node, 2)

        net.stop(1)
        net.wipe(1)
        shutil.move(backup, net.disk(1))
        net.start(1)
        net.reach(9)
        steps.until(lambda: net.is_ready(1), 15)
        status, _ = net.call(1, "/v1/slots/10/block", b"out of turn")
        print(f"a publish in another's turn gives {status}")
        return status != 200


steps.conclude(trial)
