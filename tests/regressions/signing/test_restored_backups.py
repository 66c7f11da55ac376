"""A key whose data directory is put back from a backup must not sign a told slot again.

The second guard file is lost too, since it would refuse the slot by itself.
"""

import shutil
import time

import pytest

from rig import block, require
from rig.sandbox import run


def signed_in_slot_5(network, count, **options):
    net = network(count, "--told-slots", schedule=[0], **options).start()
    net.advance(5)
    net.wait_ready(seconds=40)
    net[0].publish(5, block())
    time.sleep(1)
    return net


def signs_slot_6_in_a_cut(network):
    """Validator 0 is backed up while it runs, and then signs a block that only validator 1 gets."""
    net = signed_in_slot_5(network, 4)
    backup = net.sandbox.folder / "backup"
    shutil.copytree(net[0].disk.path, backup)
    net.advance(6)
    net.links.cut(net[:2], net[2:])
    require(net[0].insist(6, block(), 5), "slot 6 is not signed")
    return net, backup


def crash_and_copy_back(net, backup, over_old_files):
    """Validator 0 comes back in slot 6, and reaches the two that have not seen its block."""
    node = net[0]
    node.kill()
    net[1].pause()
    net.links.heal()
    node.disk.wipe_beside_key() if over_old_files else node.disk.wipe_host()
    run("cp", "-a", f"{backup}/.", node.disk.damage("restored"))
    node.start().advance(6)


def signs_later(net, slot, seconds):
    """Shows that the node refused only the old slot, and not all."""
    net.advance(slot, [net[0], *net[2:]])
    require(net[0].insist(slot, block(), seconds), f"slot {slot} is not signed")


@pytest.mark.bug("S39")
def test_a_backup_that_is_copied_over_the_old_files(network, trigger):
    """Overwriting keeps the files' times of birth. In the control the files are deleted first."""
    net, backup = signs_slot_6_in_a_cut(network)
    crash_and_copy_back(net, backup, over_old_files=trigger)
    assert not net[0].insist(6, block(), 20)
    signs_later(net, 8, 10)


@pytest.mark.bug("S40")
def test_a_clean_stop_on_an_overwritten_backup_frees_no_slot(network, trigger):
    """The key then starts on an empty directory. In the control the old files are deleted before
    the backup is copied back."""
    net, backup = signs_slot_6_in_a_cut(network)
    crash_and_copy_back(net, backup, over_old_files=trigger)
    time.sleep(6)
    require(net[0].stop() == 0, "the node does not stop cleanly")
    net[0].disk.wipe_host()
    net[0].start().advance(6)
    assert not net[0].insist(6, block(), 12)
    signs_later(net, 9, 10)


@pytest.mark.bug("S25")
@pytest.mark.seconds(50)
def test_a_backup_that_is_restored_into_the_emptied_directory(network, trigger):
    """A mount point keeps its time of birth. In the control the directory is made anew."""
    net, backup = signs_slot_6_in_a_cut(network)
    node = net[0]
    time.sleep(2)
    node.stop()
    net[1].pause()
    net.links.heal()
    for path in node.disk.damage("restored").iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    node.disk.wipe_beside_key() if trigger else node.disk.wipe_host()
    shutil.copytree(backup, node.disk.path, dirs_exist_ok=True)
    node.start().advance(6)
    assert not node.insist(6, block(), 35)
    signs_later(net, 8, 5)


@pytest.mark.bug("S26")
@pytest.mark.seconds(50)
@pytest.mark.parametrize("is_stopped", [False, True], ids=["running", "stopped"])
def test_a_backup_whose_only_reachable_peer_was_down(network, trigger, is_stopped):
    """Of stakes 40, 30 and 30, the last is down while validator 0 is backed up and signs slot 21.
    The backup is restored while the second is cut off. In the control the directory is left empty.
    """
    net = signed_in_slot_5(network, 3, stakes=[4, 3, 3])
    node, witness, absent = net
    absent.stop()
    for slot in range(6, 21):
        net.advance(slot)
        node.publish(slot, block(), wait=None)
    if is_stopped:
        node.stop()
    shutil.copytree(node.disk.path, backup := net.sandbox.folder / "backup")
    if is_stopped:
        node.start()
    net.advance(21)
    require(node.insist(21, block(), 20), "slot 21 is not signed")
    time.sleep(2)

    node.stop()
    net.links.cut([witness])
    node.disk.wipe_host()
    if trigger:
        shutil.copytree(backup, node.disk.path)
    net.start(nodes=[node, absent]).advance(21, [node, absent])
    assert not node.insist(21, block(), 35)
    signs_later(net, 23, 5)
