"""Marks of a key's own earlier processes must not keep it from slots that nobody has signed."""

import time

import pytest

from regressions.signing.twins import TOLD, begin, either_guard, start_spare
from rig import block, happens, require, until
from rig.etcd import Etcd

pytestmark = [pytest.mark.bug("C176"), pytest.mark.nightly]
IN_TURN = ("--told-slots", "--schedule", "0,1,2,3")


def replace_host(node):
    node.kill()
    node.disk.wipe_host()
    node.start()


@either_guard
@pytest.mark.parametrize("new_host", ["earlier", "later"])
def test_false_slots_do_not_stop_a_key_for_good(network, guard, trigger, new_host):
    """One node's chain tells it false slots for twelve turns, and in the control for two. It signs
    none of them, and is restarted with the right slot. The key also changes its host once."""
    net = begin(network(4, *IN_TURN), guard, slot=4)
    if new_host == "earlier":
        replace_host(net[0])
        net.advance(12)
        require(net[0].insist(12, block(), 30), "the new host does not sign")
    for slot in range(1_000_000, 1_000_050 if trigger else 1_000_008):
        net[0].advance(slot)
        time.sleep(0.12)
    net[0].restart()
    net.advance(16)
    if new_host == "later":
        require(net[0].insist(16, block(), 20), "validator 0 does not sign")
        replace_host(net[0])
    net.advance(1000)
    assert net[0].insist(1000, block(), 12)


def test_an_emptied_directory_keeps_its_told_slot_through_a_restart(network, trigger):
    net = begin(network(4, *TOLD), slot=4)
    net.advance(5)
    time.sleep(1)
    net[0].kill()
    net[0].disk.wipe()
    net[0].start().advance(5)
    net[0].wait_ready()
    if trigger:
        net[0].restart().advance(5)
    assert net[0].insist(5, block(), 12)


@either_guard
def test_a_crash_loop_keeps_the_told_slot(network, guard, trigger):
    """The disk stays. The chain tells the slot again only once the node stays up."""
    net = begin(network(4, *IN_TURN), guard, slot=4)
    net.advance(8)
    time.sleep(1)
    for _ in range(22 if trigger else 10):
        net[0].kill()
        net[0].start()
        time.sleep(1)
    net[0].advance(8)
    assert net[0].insist(8, block(), 12)


def test_a_crash_keeps_the_told_slot_beside_the_second_file(network, trigger):
    """The files of grants are lost. In the control the node stops cleanly."""
    net = begin(network(4, *TOLD), slot=4)
    net.advance(5)
    time.sleep(1)
    net[0].kill() if trigger else net[0].stop()
    for path in net[0].disk.damage().glob("grants*"):
        path.unlink()
    net[0].start().advance(5)
    assert net[0].insist(5, block(), 12)


def one_signs(nodes, slot, data):
    return happens(lambda: any(it.offer(slot, data, timeout_ms=2000) for it in nodes), 15, 0.3)


@pytest.mark.parametrize("lost_by", ["both", "the holder"])
def test_a_short_outage_of_etcd_costs_no_told_slot(network, trigger, lost_by):
    """No node stops, and both hosts reach all their peers throughout."""
    net = network(4, *TOLD, hosts=True)
    etcd = Etcd(net, count=1).guard(net[0])
    net.start().advance(4)
    net.wait_ready()[0].publish(4, block())
    until(lambda: "enrolment" in etcd.entries(net[0]), 30, "the key is not enrolled")
    hosts = [net[0], start_spare(net[0], 4)]
    net.advance(5)
    time.sleep(1)
    if trigger:
        etcd.cut(hosts if lost_by == "both" else hosts[:1])
    time.sleep(6)
    etcd.heal()
    time.sleep(3)
    assert one_signs(hosts, 5, block())


@pytest.mark.parametrize("run", range(6))
def test_a_clean_move_after_a_restart_keeps_the_told_slot(network, trigger, run):
    """It strikes by chance. In the control the node runs for 6 s between the two stops."""
    net = begin(network(4, *TOLD), slot=4)
    net[0].restart().advance(4)
    net.wait_ready().advance(5)
    time.sleep(1 if trigger else 6)
    require(net[0].stop() == 0, "the node does not stop cleanly")
    net[0].disk.wipe_host()
    net[0].start().advance(5)
    assert net[0].insist(5, block(), 5)
