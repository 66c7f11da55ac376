"""A key starts on another host, from a backup or an empty directory, while the old one may sign."""

import time

import pytest

from regressions.signing.twins import (
    BY_CLOCK,
    TOLD,
    begin,
    copy_to_new_host,
    race,
    signs_soon,
    signs_told,
    start_spare,
    take_over,
)
from rig import block, require


def large_set(network, *flags, count=130, fifth=1):
    """Four validators have nearly all the stake, and only they run."""
    stakes = [*[10_000] * 4, fifth, *[1] * count][:count]
    net = network(count, *flags, stakes=stakes)
    return net.start(nodes=net[:4])


def signing_large_set(network, **options):
    net = large_set(network, *BY_CLOCK, **options)
    require(signs_soon(net[0], 60), "validator 0 does not sign")
    return net


def assert_old_host_refuses_the_first_slot_of(new):
    """The old host is offered nothing before, so the copy lacks none of its signatures."""
    net, end = new.network, time.monotonic() + 60
    while True:
        net.wait_for_slot(slot := net.slot() + 1)
        if new.offer(slot, block(), wait="dispersed"):
            break
        require(time.monotonic() < end, "the new host does not sign")
    assert not net[0].offer(slot, block())


@pytest.mark.bug("S21")
def test_a_backup_refuses_the_told_slot_that_an_empty_directory_refuses(network, trigger):
    net = begin(network(4, *TOLD), slot=5)
    time.sleep(1)
    other = copy_to_new_host(net[0]) if trigger else net.add_spare(net[0])
    net.advance(6)
    net.links.partition(net[:2], [*net[2:], other])
    require(net[0].insist(6, block(), 5), "the old host does not sign")
    time.sleep(3)
    net[0].kill()
    other.start().advance(6)
    assert not other.insist(6, block(), 50)
    signs_told(other, 8, 5)


@pytest.mark.second_signature
@pytest.mark.parametrize(
    ("cause", "guard"),
    [
        pytest.param("a backup", "peers", marks=pytest.mark.bug("S21")),
        pytest.param("an emptied peer", "peers", marks=pytest.mark.bug("S402")),
        ("an emptied peer", "etcd"),
    ],
)
def test_a_second_host_and_one_peer_of_two_do_not_sign_beside_the_first(
    network, trigger, cause, guard
):
    """The key and one peer are two thirds on each side. If that peer has lost its disk, and the
    hosts have never met, nothing shows the first host to the second."""
    net = begin(network(3, *BY_CLOCK), guard)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    other = copy_to_new_host(net[0]) if trigger and cause == "a backup" else net.add_spare(net[0])
    net.links.partition(net[:2], [net[2], other])
    if trigger and cause == "an emptied peer":
        net[2].stop()
        net[2].disk.wipe_host()
        net[2].start()
    other.start()
    require(net[0] in race([net[0], other], 60), "the first host does not sign")


@pytest.mark.bug("S27")
@pytest.mark.seconds(150)
def test_a_new_host_that_has_won_heeds_the_voter_that_withholds_a_slot(network, trigger):
    """It has long had one of two voters. The other grants it the key once the old host is cut off,
    but not for slot 10. In the control it starts only then."""
    net = begin(network(3, *TOLD), slot=5)
    new = net.add_spare(net[0])
    partition = net.links.partition(net[:2], [net[2], new])
    if trigger:
        new.start().advance(5)
    time.sleep(60)
    net.advance(9, net)
    require(net[0].insist(9, block(), 5), "the old host does not sign")
    time.sleep(1)
    net.links.cut([net[0]])
    partition.heal()
    if not trigger:
        new.start()
    net.advance(10)
    require(net[0].insist(10, block(), 5), "the old host does not sign")
    assert not new.insist(10, block(), 70)
    signs_told(new, 12, 5)


@pytest.mark.seconds(120)
@pytest.mark.parametrize(
    "second_host",
    [
        pytest.param("new", marks=pytest.mark.bug("S38")),
        pytest.param("a former spare", marks=pytest.mark.bug("S41")),
    ],
)
def test_a_wiped_voter_lets_no_second_host_sign_beside_the_first(network, trigger, second_host):
    """The first host has long had no link to validator 3. A partition leaves it with validator 1,
    while validator 2, whose grant still runs, loses its disk."""
    net = begin(network(4, *BY_CLOCK))
    if second_host == "new":
        other = net.add_spare(net[0])
    else:
        other = start_spare(net[0])
        other.stop()
        net[0].restart().wait_ready()
        time.sleep(3)
    net.links.cut([net[0]], [net[3]])
    time.sleep(60)
    net.links.partition(net[:2], [*net[2:], other])
    net[2].kill()
    if trigger:
        net[2].disk.wipe_host()
    net.start(nodes=[net[2], other])
    take_over(other)
    require(net[0] in race([net[0], other], 20), "the first host does not sign")
    require(signs_soon(other, 30), "the second host never signs")


# Above 128 validators, a key asks only a sample.


@pytest.mark.bug("S20")
def test_a_large_sets_spare_that_starts_in_a_partition_signs_nothing(network, trigger):
    """Its only peer came up late, and was never asked by the active process. The control has 128
    validators."""
    net = signing_large_set(network, count=130 if trigger else 128, fifth=1000)
    time.sleep(10)
    net[4].start()
    time.sleep(10)
    require(signs_soon(net[0], 20), "validator 0 does not sign")
    spare = net.add_spare(net[0])
    net.links.partition(net[:4], [net[4], spare])
    time.sleep(5)
    spare.start()
    assert race([net[0], spare], 35) == {net[0]}


@pytest.mark.bug("S21")
def test_a_large_sets_copy_waits_while_peers_say_that_the_key_is_held(network, trigger):
    net = signing_large_set(network)
    time.sleep(10)
    other = copy_to_new_host(net[0]) if trigger else net.add_spare(net[0])
    net.links.cut([net[0]])
    assert_old_host_refuses_the_first_slot_of(other.start())


@pytest.mark.parametrize(
    "restarts",
    [
        pytest.param(False, marks=pytest.mark.bug("S28"), id="at its first start"),
        pytest.param(True, marks=pytest.mark.bug("S32"), id="at its second"),
    ],
)
def test_so_does_the_backup_of_a_stopped_node(network, trigger, restarts):
    """The control leaves out the restart, or else the backup."""
    net = signing_large_set(network)
    time.sleep(5)
    net[0].stop()
    other = copy_to_new_host(net[0]) if trigger or restarts else net.add_spare(net[0])
    net[0].start()
    time.sleep(20)
    net.links.cut([net[0]])
    other.start()
    if trigger and restarts:
        time.sleep(2)
        other.restart()
    assert_old_host_refuses_the_first_slot_of(other)


@pytest.mark.bug("S33")
@pytest.mark.parametrize("count", [130, 4])
def test_an_old_host_signs_no_told_slot_again_after_a_move(network, trigger, count):
    """The new host signs while it reaches only validator 1, and both crash. In the control the old
    host's directory is emptied."""
    net = large_set(network, *TOLD, count=count)
    net.advance(5)
    require(net[0].insist(5, block(), 60), "the old host does not sign")
    time.sleep(3)
    net[0].stop()
    other = net.add_spare(net[0]).start()
    net.advance(10)
    time.sleep(15)
    with net.links.partition([other, net[1]], net[2:4]):
        require(other.insist(10, block(), 10), "the new host does not sign")
        time.sleep(2)
        other.kill()
        net[1].kill()
    if not trigger:
        net[0].disk.wipe_host()
    net[0].start().advance(10)
    assert not net[0].insist(10, block(), 40)
    signs_told(net[0], 13, 10)
