"""A snapshot of a stopped node's guard volume, when the next start finds no record of that stop."""

import shutil

import pytest

from regressions.signing.test_guard_volume import with_guard_volume
from regressions.signing.test_inherited_marks import sign_alone_and_crash
from rig.sandbox import run


@pytest.mark.second_signature
@pytest.mark.parametrize("step", ["wipe", "old backup", "full disk"])
def test_a_stopped_nodes_snapshot_inherits_no_mark(network, trigger, step):
    from rig import Fault
    import time

    net, image, guard = with_guard_volume(network)
    backup = net[0].disk.back_up()
    if trigger and step == "full disk":
        net[0].disk.fail(Fault.WRITES)
        time.sleep(0.5)
    net[0].stop()
    net[0].disk.mend()
    run("umount", guard)
    snapshot = shutil.copy(image, f"{image}.snapshot")
    run("mount", "-o", "loop", image, guard)
    if trigger and step == "wipe":
        net[0].disk.wipe()
    if trigger and step == "old backup":
        net[0].disk.restore(backup)
    net[0].start().advance(4)
    net.wait_ready()
    net.advance(9)
    time.sleep(1)
    sign_alone_and_crash(net, 10)
    run("umount", guard)
    run("mount", "-o", "loop", snapshot, guard)
    net[0].disk.wipe()
    net[0].start()
    net.advance(10)
    from rig import block

    assert not net[0].insist(10, block(), 8)
