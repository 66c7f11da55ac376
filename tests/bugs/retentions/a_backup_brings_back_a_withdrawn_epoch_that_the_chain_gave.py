"""The chain gives a wrong epoch through the API. It is withdrawn at every node, as the manual says.
One node is later restored from a backup that has it. That node is ready, signs a slot which is
another validator's, and is outvoted from then on. This is W82 by another route.

With --replaced the epoch comes from the roster, and two of the three peers have since been drained
and given new disks.

Promise: U101, "An old backup or snapshot is as safe as an empty directory"; P42 and B13.
Cause: only a roster's set gets the mark `SLOT.filed` (`Sets::save` in node/src/driver/sets.rs), and
`is_left_out` spares any set with `SLOT.given`. No node copies a peer's mark to its own disk.

The control starts on an empty directory.
"""

import shutil
import sys
import tomllib

from common import steps, upkeep

REPLACED = "--replaced" in sys.argv


def trial(has_trigger):
    with steps.Network(4, "--schedule", 0, "--told-slots") as net:
        net.start_all()
        net.reach(1)
        net.publish(0, 1, b"first")
        roster, backup = net.roster.read_text(), net.folder / "backup"
        if REPLACED:
            net.change_roster("--schedule", 1, "--at-slot", 10)
        else:
            epoch = tomllib.loads(roster)["epoch"][0] | {"first_slot": 10, "schedule": [1]}
            assert all(net.call(it, "/v1/epochs", epoch)[0] == 204 for it in net.validators)
        for node in net.validators:
            net.stop(node)
        shutil.copytree(net.disk(1), backup)
        net.roster.write_text(roster)
        for node in net.validators:
            for name in ("10.epoch", "10.spare.epoch", "10.given"):
                (net.disk(node) / name).unlink(missing_ok=True)
        net.start_all()
        net.reach(2)
        for node in (2, 3) if REPLACED else ():
            upkeep.replace_disk(net, node, 2)

        net.stop(1)
        net.wipe(1)
        if has_trigger:
            shutil.move(backup, net.disk(1))
        net.start(1)
        net.reach(9)
        steps.until(lambda: net.is_ready(1), 15)
        status, _ = net.call(1, "/v1/slots/10/block", b"out of turn")
        net.reach(10)
        net.publish(0, 10, b"in turn")
        steps.restart(net, [1])
        net.reach(10)
        is_ready = steps.until(lambda: net.is_ready(1), 15)
        print(f"a publish in another's turn gives {status}; /readyz:", *net.call(1, "/readyz"))
        return status != 200 and is_ready


steps.conclude(trial)
