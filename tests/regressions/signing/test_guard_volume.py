"""The second guard file loses its content beneath the file system, so its change time stays."""

import fcntl
import os
import shutil
import struct
import time

import pytest

from regressions.signing.test_inherited_marks import sign_alone_and_crash
from regressions.signing.twins import TOLD, begin
from rig import block
from rig.sandbox import run

SHUT_DOWN, AFTER_A_FLUSH = 0x8004587D, 0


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


@pytest.mark.bug("S49")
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


@pytest.mark.bug("S510")
@pytest.mark.parametrize("loss", ["emptied", "restored"])
def test_a_stopped_nodes_snapshot_inherits_no_mark_beside_another_directory(network, trigger, loss):
    """The start after the snapshot finds no record of the stop. In the control it does."""
    net, image, guard = with_guard_volume(network)
    backup = net[0].disk.back_up()
    net[0].stop()
    run("umount", guard)
    snapshot = shutil.copy(image, f"{image}.snapshot")
    run("mount", "-o", "loop", image, guard)
    if trigger:
        net[0].disk.wipe() if loss == "emptied" else net[0].disk.restore(backup)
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
    assert not net[0].insist(10, block(), 8)
    net.advance(20)
    assert net[0].insist(20, block(), 30)


@pytest.mark.bug("S71")
@pytest.mark.seconds(30)
def test_a_detached_guard_volume_frees_no_signed_slot(network, trigger):
    """Its device goes, so writes fail, and it is unmounted. It is back, whole, for the next start.
    In the control it is unmounted while it still works."""
    net, image, guard = with_guard_volume(network)
    time.sleep(2)
    if trigger:
        folder = os.open(guard, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", AFTER_A_FLUSH))
        os.close(folder)
    run("umount", "--lazy", guard)
    time.sleep(2)
    net[0].advance(5)
    time.sleep(1)
    with net.links.cut([net[0]]):
        first = net[0].insist(5, block(), 5)
        net[0].kill()
    assert first or (trigger and first.error == "disk_failed")
    time.sleep(1)
    run("mount", "-o", "loop", image, guard)
    second = signs_again(net)
    assert not (first and second)
    net.advance(8)
    assert net[0].insist(8, block(), 30)
