"""The second guard file loses its content beneath the file system, so its change time stays."""

import os
import shutil

import pytest

from regressions.signing.test_inherited_marks import sign_alone_and_crash
from regressions.signing.twins import TOLD, begin
from rig import block
from rig.sandbox import run


def with_guard_volume(network):
    net = network(4, *TOLD)
    image, guard = net.sandbox.folder / "image", net.sandbox.folder / "guard"
    guard.mkdir()
    image.touch()
    os.truncate(image, 16 << 20)
    run("mkfs.ext4", "-qF", "-b", 4096, image)
    net.sandbox.mount("-o", "loop", image, guard)
    net[0].configure(guard_dir=str(guard))
    return begin(net, slot=4), image, guard


def signs_again(net):
    net[0].disk.wipe()
    net[0].start()
    net.advance(5)
    return net[0].insist(5, block(), 8)


@pytest.mark.open
@pytest.mark.bug("S49")
@pytest.mark.nightly
def test_a_restored_guard_volume_inherits_no_mark(network, trigger):
    """The snapshot is of a stopped node. In the control the file is copied back instead."""
    net, image, guard = with_guard_volume(network)
    net[0].stop()
    (second,) = guard.glob("signed-*")
    old = second.read_bytes()
    run("umount", guard)
    snapshot = shutil.copy(image, f"{image}.snapshot")
    run("mount", "-o", "loop", image, guard)
    net[0].start().advance(4)
    net.wait_ready()
    sign_alone_and_crash(net, 5)
    if trigger:
        run("umount", guard)
        run("mount", "-o", "loop", snapshot, guard)
    else:
        second.write_bytes(old)
    assert not signs_again(net)
