"""The volume with the second guard file fails under a running node."""

import fcntl
import os
import re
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


@pytest.mark.parametrize("repeat", range(2))
def test_a_guard_volume_that_was_detached_inherits_no_mark(network, trigger, repeat):
    """The volume loses nothing. Its device goes, so writes fail, and it is unmounted, as systemd
    does then. It is back for the next start. In the control it still works when it goes."""
    net, image, guard = with_guard_volume(network)
    time.sleep(2)
    if trigger:
        folder = os.open(guard, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", AFTER_A_FLUSH))
        os.close(folder)
    run("umount", "--lazy", guard)
    time.sleep(2)
    sign_alone_and_crash(net, 5)
    time.sleep(1)
    run("mount", "-o", "loop", image, guard)
    assert not signs_again(net)


@pytest.mark.parametrize("pages", ["01", "12", "23", "34", "02", "13", "012", "123", "234", "1234"])
def test_some_zeroed_sectors_inherit_no_mark(network, pages):
    net, image, guard = with_guard_volume(network)
    sign_alone_and_crash(net, 5)
    (second,) = guard.glob("signed-*")
    run("sync", second)
    said = run("filefrag", "-v", "-b4096", second)
    places = {
        int(page) + step: int(first) + step
        for page, first, last in re.findall(r"(\d+)\.\. *\d+: *(\d+)\.\. *(\d+):", said)
        for step in range(int(last) - int(first) + 1)
    }
    run("umount", guard)
    with open(image, "r+b") as file:
        for page in places.keys() & map(int, pages):
            os.pwrite(file.fileno(), bytes(4096), 4096 * places[page])
    run("mount", "-o", "loop", image, guard)
    assert not signs_again(net)


def test_a_copy_of_the_data_directory_inherits_no_mark_after_a_detachment(network, trigger):
    """As the first case, but a stopped node's backup takes the directory's place."""
    net, image, guard = with_guard_volume(network)
    net[0].stop()
    backup = net[0].disk.back_up()
    net[0].start().advance(4)
    net.wait_ready()
    time.sleep(2)
    if trigger:
        folder = os.open(guard, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", AFTER_A_FLUSH))
        os.close(folder)
    run("umount", "--lazy", guard)
    time.sleep(2)
    sign_alone_and_crash(net, 5)
    time.sleep(1)
    run("mount", "-o", "loop", image, guard)
    net[0].disk.restore(backup)
    shutil.rmtree(backup)
    net[0].start()
    net.advance(5)
    assert not net[0].insist(5, block(), 8)
