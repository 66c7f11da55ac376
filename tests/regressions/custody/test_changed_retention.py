"""What nodes say of old slots once `retained_slots` has been raised or lowered."""

import time

import pytest

from regressions.answers.asking import ending
from regressions.chains import (
    answers,
    certified,
    drain_and_replace,
    fill,
    header_slot,
    listed,
    paced,
    resume,
)
from regressions.steps import (
    DENIALS,
    by_clock,
    certify_one,
    change_roster,
    ready,
    restart,
    told,
    walk,
)
from rig import block, happens, require, until

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]
OPEN = ("--other-followers", 1)


def renew(node, slot, replaces_disk):
    if replaces_disk:
        drain_and_replace(node, slot)
    else:
        resume(node.network, slot, [node])


@pytest.mark.bug("W153", "W490")
def test_a_raised_retention_reports_no_expired_block_as_lost(network, trigger):
    """The nodes meet before the chain tells them its slot."""
    net = network(4, *paced(100)).up()
    root = fill(net, range(1, 141))[1]
    until(lambda: net[0].get(root, slot=1) == "expired", 20, "the block has not expired")
    restart(net, retained=1000 if trigger else 100)
    time.sleep(3)
    net.advance(140)
    net.wait_ready()
    time.sleep(20)
    assert not net[0].status()["unobtainable_roots"]
    assert net[0].get(root, slot=1) == "expired"


@pytest.mark.bug("W154")
def test_new_disks_call_no_slot_empty_that_expired_before_a_raise(network, trigger):
    net = network(4, *paced(100)).up()
    fill(net, range(1, 151))
    resume(net, 150, retained=1000)
    until(lambda: all(listed(it, 10) == "expired" for it in net), 20, "the slot has not expired")
    for node in net[1:]:
        renew(node, 150, trigger)
    time.sleep(5)
    assert [] not in [listed(it, 10) for it in net]


@pytest.mark.bug("W167")
def test_nodes_that_raise_it_in_turn_agree_on_empty_slots(network, trigger):
    net = network(4, *told(100, 50)).up()
    for first in range(1, 150, 10):
        certify_one(net, range(first, first + 5))
        walk(net, range(max(it.status()["slot"] for it in net), first + 9))
    for node in net:
        restart(net, [node] if trigger else None, 1000)
        walk(net, range(150 + 30 * node.number, 180 + 30 * node.number))
    walk(net, range(270, 400))
    ready(*net)

    def agree():
        return all(len({str(listed(it, slot)) for it in net}) == 1 for slot in (100, 120))

    assert happens(agree, 15), [listed(it, slot) for slot in (100, 120) for it in net]


@pytest.mark.bug("W86")
def test_the_last_node_to_raise_it_lists_the_blocks_that_it_fetches_again(network, trigger):
    net, roots = network(4, *paced(100, 100)).up(), {}

    def go(slots):
        for slot in slots:
            walk(net, [slot])
            if slot % 10 == 0:
                roots[slot] = net[0].publish(slot, block(1000))

    go(range(1, 22))
    resume(net, 22, net[:3] if trigger else None, 5000)
    go(range(23, 172))
    resume(net, 172, net[3:], 5000)
    go(range(173, 200))
    assert listed(net[3], 30) == [roots[30]]


@pytest.mark.bug("W131")
def test_a_node_that_was_away_knows_a_block_of_a_longer_retention(network, trigger):
    net = network(4, *told(1000)).up()
    net[3].stop()
    root = certify_one(net, range(1, 20))
    slot = net[0].status()["slot"]
    walk(net, range(20, 150))
    restart(net, retained=100 if trigger else 1000)
    net[3].start()
    walk(net, range(150, 200))
    ready(*net)
    assert not [it for it in answers(net[3], slot, root) if it in DENIALS]


@pytest.mark.bug("W162")
def test_a_follower_keeps_a_longer_retentions_unnamed_slot_in_doubt(network, trigger):
    """It has missed the slot's proposer, and one of its upstreams is down."""
    net = network(4, *told(1000, 50), "--told-proposers").up(*OPEN)
    root = fill(net, range(1, 10), named=True)[3]
    net[3].stop()
    follower = net.add_follower(net[:]).start()
    fill(net, range(10, 30), named=True)
    follower.wait_ready()
    net.roster.set(retained_slots=100 if trigger else 1000)
    for node in net.running:
        node.restart(*OPEN)
    net.advance(29)
    ready(*net.running)
    fill(net, range(30, 150), named=True)
    require(listed(net[1], 3) == [root], "the validators do not list the block")
    assert listed(follower, 3) not in ([], "expired")
    assert header_slot(follower, root) != "missing"
    net[3].start(*OPEN).advance(149)
    assert happens(lambda: listed(follower, 3) == [root], 40)


@pytest.mark.bug("W156")
def test_a_follower_with_an_upstream_down_denies_no_block_of_a_longer_retention(network, trigger):
    net = network(4, *paced(1000)).up()
    root = fill(net, range(1, 6))[3]
    net.roster.set(retained_slots=100)
    for node in net:
        node.stop()
    net.up(*OPEN)
    fill(net, range(6, 151))
    if trigger:
        net[3].stop()
    follower = net.add_follower(net[:]).start()
    net.advance(150)
    happens(follower.is_ready, 15)
    time.sleep(3)
    true, given = [[root], 3, "certified"], answers(follower, 3, root)
    require(answers(net[1], 3, root) == true, "the validators do not give the block")
    assert not [it for it in given if it in DENIALS], given
    if trigger:
        net[3].start(*OPEN).advance(150)
    assert happens(lambda: answers(follower, 3, root) == true, 30)


@pytest.mark.bug("W165")
def test_by_the_clock_a_replaced_disk_lists_a_block_of_a_longer_retention(network, trigger):
    """The bug is a race, so the disk is replaced four times."""
    net = network(4, "--schedule", 0, *by_clock(3000, 100)).up()
    slot = net.slot() + 5
    root = fill(net, [slot])[slot]
    net.reach(slot + 20)
    resume(net, slot, retained=100)
    net.reach(slot + 160)
    for _ in range(4):
        renew(net[0], slot, trigger)
        happens(lambda: listed(net[0], slot) != "catching_up", 20)
        require(listed(net[1], slot) == [root], "its peers do not list the block")
        assert listed(net[0], slot) == [root]


@pytest.mark.bug("W161")
def test_a_replaced_disk_has_the_set_for_a_longer_retentions_certificate(network, trigger):
    net = network(4, *paced(1000)).up()
    root = fill(net, range(1, 4))[2]
    change_roster(net, "--at-slot", 10)
    fill(net, range(4, 20))
    resume(net, 19, retained=100)
    fill(net, range(20, 151))
    require(net[1].certificate(root, timeout_ms=5000))
    drain_and_replace(net[1], 150) if trigger else net[1].restart()
    fill(net, range(151, 160))
    net[1].wait_ready()
    assert happens(lambda: certified(net[1], root) == "certified", 15)


@pytest.mark.bug("W182")
def test_a_replay_does_not_call_the_slot_of_a_deleted_block_empty(network, trigger):
    net, first = network(4, *paced(100, 100)).up(), 5 if trigger else 200
    fill(net, range(1, 201))
    resume(net, first)
    walk(net, range(first + 1, first + 60))
    assert listed(net[1], 20) != []
    assert ending(net[1], 20, 10_000) != "abandoned"
