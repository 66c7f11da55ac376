"""A new validator set that cannot hear the old one lacks its blocks only until it can."""

import time

import pytest

from regressions.answers.asking import Certified, by_clock, cut_off, ending
from regressions.steps import start_together
from rig import require

pytestmark = pytest.mark.seconds(45)


def handing_over(network, old, new, first_slot):
    """The nodes numbered in `old` hand over to those in `new`, of which node 4 has every turn."""
    count = max(new) + 1
    net = by_clock(network, count, stakes=[int(it in old) for it in range(count)])
    net.roster.add(net.epoch(first_slot, [net[it] for it in new], schedule=[new.index(4)]))
    net.set_genesis(0)
    return net, [net[it] for it in old], [net[it] for it in new]


@pytest.mark.bug("W65")
def test_a_new_set_makes_a_quorum_of_the_small_side_of_a_cut(network, trigger):
    """In the control the new set has all seven validators, so that side stays cut off."""
    net = by_clock(network, 7, stakes=[1, 1, 1, 1, 1, 0, 0])
    net.up(nodes=net[:5]).start(nodes=net[5:])
    first = net.slot() + 18
    net.give(net.epoch(first, net[2:] if trigger else net[:]))
    time.sleep(3)
    with cut_off(net, net[3:]):
        net.reach(net.slot() + 2)
        certified = Certified(net[0])
        net.reach(certified.slot + 5)
        certified.assert_refused(net[3])
        require(net.slot() < first, "the new set has begun too soon")
        net.reach(first)
        certified.watch(net[3:], 5)
    certified.assert_known(net[:], 20)


@pytest.mark.bug("W65")
def test_a_new_set_starts_while_the_old_one_is_paused(network, trigger):
    net = network(6, "--told-slots", "--schedule", 0, stakes=[1, 1, 1, 0, 0, 0])
    leavers, joiners = net[:3], net[3:]
    net.roster.add(net.epoch(10, joiners, schedule=[0]))
    net.start(nodes=leavers).advance(1)
    certified = Certified(net[0].wait_ready(), 1)
    net.advance(10)
    for leaver in leavers if trigger else ():
        leaver.pause()
    net.start(nodes=joiners).advance(10, joiners)
    net.wait_ready(joiners, 30)
    certified.watch(joiners, 4)
    for leaver in leavers if trigger else ():
        leaver.resume()
    certified.assert_known(joiners, 20)


@pytest.mark.bug("W91")
def test_a_cut_begins_in_the_old_sets_last_slot(network, trigger):
    """In the control it begins eight slots earlier."""
    net, old, new = handing_over(network, [0, 1, 2, 3], [3, 4, 5, 6], 20)
    start_together(net)
    net.wait_ready(old)
    require(net.slot() < 11, "the start was too slow")
    net.wait_for_slot(18.8 if trigger else 10.8)
    with cut_off(net, new):
        net.wait_for_slot(19)
        certified = Certified(net[0], 19)
        certified.watch(new, 11)
    certified.assert_known(new, 15)


@pytest.mark.bug("W92")
def test_a_joiner_catches_up_from_joiners_that_have_none_of_the_old_blocks(network, trigger):
    net, old, new = handing_over(network, [0, 1, 2, 3], [4, 5, 6, 7], 14)
    start_together(net[:7])
    net.wait_ready(old)
    certified = Certified(net[0])
    net.wait_for_slot(18)
    certified.assert_known(new[:3], 0)
    if trigger:
        cut_off(net, old)
    net[7].start()
    certified.watch(new, 15)
    net.links.heal()
    certified.assert_known(new, 20)


@pytest.mark.bug("C74")
def test_a_follower_of_a_new_set_answers_once_the_old_one_is_switched_off(network, trigger):
    net, old, new = handing_over(network, [0, 1, 2, 3], [4, 5, 6, 7], 12)
    follower = net.add_follower(new)
    net.start(nodes=net.nodes).wait_for_slot(16)
    net.wait_ready([*new, follower])
    for node in old + new if trigger else new:
        node.stop()
    net.start(nodes=new).wait_ready([*new, follower])
    for _ in range(3):
        certified = Certified(net[4])
        time.sleep(8)
        for node in (net[5], follower):
            certified.assert_known([node], 0)
            assert node.get(certified.root) == certified.data and node.certificate(certified.root)
            assert ending(node, certified.slot - 1, 2000) == "missing"
