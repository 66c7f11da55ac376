"""A process must not inherit the mark of a slot unless it knows what was signed there."""

import time

import pytest

from regressions.signing.twins import TOLD, begin, start_spare
from rig import block, require, until
from rig.etcd import Etcd


def sign_alone_and_crash(net, slot):
    """Validator 0 gets its votes, loses its network, signs, and crashes."""
    net[0].advance(slot)
    time.sleep(1)
    with net.links.cut([net[0]]):
        require(net[0].insist(slot, block(), 5), "validator 0 does not sign")
        net[0].kill()


@pytest.mark.bug("S48")
def test_a_clean_move_frees_no_slot_that_was_signed_far_ahead(network, trigger):
    """Validator 0's chain is over a retention ahead, and then goes back. Every voter has synced
    the claim. In the control the old host crashes, and so releases nothing."""
    net = begin(network(4, *TOLD), slot=4)
    sign_alone_and_crash(net, 150)
    net[0].start()
    net.advance(5)
    require(net[0].insist(5, block(), 10), "validator 0 does not sign again")
    net[0].stop() if trigger else net[0].kill()
    net[0].disk.wipe_host()
    net[0].start()
    net.advance(8)
    require(net[0].insist(8, block(), 30), "the new host does not sign")
    net.advance(150)
    assert not net[0].insist(150, block(), 5)


@pytest.mark.bug("S49")
@pytest.mark.parametrize("content", ["none", "zeros", "an old copy"])
def test_a_second_file_that_has_lost_its_content_inherits_no_mark(network, trigger, content):
    """The data directory is lost too. In the control the second file is deleted."""
    net = begin(network(4, *TOLD), slot=4)
    (second,) = net[0].home.glob("signed-*")
    old = second.read_bytes()
    sign_alone_and_crash(net, 5)
    net[0].disk.wipe()
    if trigger:
        second.write_bytes({"none": b"", "zeros": bytes(len(old)), "an old copy": old}[content])
    else:
        second.unlink()
    net[0].start()
    net.advance(5)
    assert not net[0].insist(5, block(), 8)


@pytest.mark.bug("S46")
@pytest.mark.parametrize("directory", ["replaced", "overwritten"])
def test_a_stopped_nodes_backup_of_both_files_inherits_no_mark(network, trigger, directory):
    """The backup is taken as the manual says. In the control only the directory is restored."""
    net = begin(network(4, *TOLD), slot=4)
    net[0].stop()
    (second,) = net[0].home.glob("signed-*")
    backup, old = net[0].disk.back_up(), second.read_bytes()
    net[0].start().advance(4)
    net.wait_ready()
    sign_alone_and_crash(net, 5)
    net[0].disk.restore(backup, in_place=directory == "overwritten")
    if trigger:
        second.write_bytes(old)
    net[0].start()
    net.advance(5)
    assert not net[0].insist(5, block(), 8)


@pytest.mark.bug("S48")
def test_a_holder_that_stands_by_frees_no_slot_that_it_signed_far_ahead(network, trigger):
    """etcd is restored too. In the control the slot is within a retention. It strikes by chance."""
    net, slot = network(4, *TOLD, hosts=True), 150 if trigger else 50
    etcd = Etcd(net, count=1).guard(net[0])
    net.start().advance(4)
    net.wait_ready()[0].publish(4, block())
    until(lambda: "enrolment" in etcd.entries(net[0]), 30, "the key is not enrolled")
    spare, backup = start_spare(net[0], 4), etcd.back_up()
    net.advance(5)
    sign_alone_and_crash(net, slot)
    etcd.restore(backup)
    net[0].start().advance(5)
    time.sleep(4)
    with net[0].paused():
        time.sleep(6)
    time.sleep(3)
    net.advance(slot)
    assert not spare.insist(slot, block(), 5)


@pytest.mark.bug("C402")
def test_a_restart_before_a_wipe_keeps_the_told_slot(network, trigger):
    """The node crashes, is restarted, and crashes again before its chain has told it the slot."""
    net = begin(network(4, *TOLD), slot=4)
    net.advance(5)
    time.sleep(1)
    net[0].kill()
    if trigger:
        net[0].start()
        time.sleep(2)
        net[0].kill()
    net[0].disk.wipe()
    net[0].start().advance(5)
    assert net[0].insist(5, block(), 25)
