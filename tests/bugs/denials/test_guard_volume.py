"""The second guard file loses its content beneath the file system, so its change time stays."""

import os
import re
import shutil
import time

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


def test_a_restored_guard_volume_inherits_no_mark(network, trigger):
    """The volume's snapshot is of a stopped node. In the control only the file is put back."""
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


@pytest.mark.parametrize("pages", ["all", 0, 1, 2])
def test_a_second_file_with_zeroed_sectors_inherits_no_mark(network, trigger, pages):
    """In the control the zeros are written through the file system."""
    net, image, guard = with_guard_volume(network)
    sign_alone_and_crash(net, 5)
    (second,) = guard.glob("signed-*")
    run("sync", second)
    said = run("filefrag", "-v", "-b4096", second)
    extents = re.findall(r"(\d+)\.\. *\d+: *(\d+)\.\. *(\d+):", said)
    places = {
        int(page) + step: int(first) + step
        for page, first, last in extents
        for step in range(int(last) - int(first) + 1)
    }
    hit = {page: at for page, at in places.items() if pages in ("all", page)}
    print("SAID", second.stat().st_size, places)
    if trigger:
        run("umount", guard)
    with open(image if trigger else second, "r+b") as file:
        for page, at in hit.items():
            os.pwrite(file.fileno(), bytes(4096), 4096 * (at if trigger else page))
    if trigger:
        run("mount", "-o", "loop", image, guard)
    assert not signs_again(net)


@pytest.mark.parametrize("how", ["unmounted", "renamed"])
def test_a_guard_folder_that_was_away_inherits_no_mark(network, trigger, how):
    """The folder goes while the node runs, which then makes a new file. The first folder is back
    for the next start. In the control the new one stays."""
    net, image, guard = with_guard_volume(network)
    if how == "renamed":
        guard = guard / "folder"
        net[0].stop()
        net[0].configure(guard_dir=str(guard))
        net[0].start().advance(4)
        net.wait_ready()
        guard.rename(f"{guard}.away")
    else:
        away = net.sandbox.folder / "away"
        away.mkdir()
        net.sandbox.mount("--bind", guard, away)
        run("umount", "--lazy", guard)
    time.sleep(2)
    sign_alone_and_crash(net, 5)
    if trigger and how == "renamed":
        shutil.rmtree(guard)
        os.rename(f"{guard}.away", guard)
    elif trigger:
        run("mount", "--bind", away, guard)
    assert not signs_again(net)
