"""Joiners, leavers and their followers hear of blocks only from lists.

So they may lack a certified block for a moment. They must then name its proposer as `unheard`, and
learn of it within seconds.
"""

import random
import time

import pytest

from regressions.answers.asking import Certified, ending
from regressions.chains import ONE_PROPOSER, denials
from regressions.steps import walk
from rig import background, block, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]
OPEN = ("--other-followers", 8)


def certify(net, slot, nodes=None, named=False, pause=0.3):
    net.advance(slot, nodes, net[0] if named else None)
    it = Certified(net[0], slot, block(100_000))
    time.sleep(pause)
    return it


def alternate(net, alternates=True):
    """Node 4 is in every second set of ten slots."""
    for first in range(10, 90, 10):
        net.give(net.epoch(first, net[: 4 if alternates and first % 20 else 5], schedule=[0]))


def assert_learns(node, it):
    it.check(node)
    it.assert_known([node])


@pytest.mark.bug("W115")
def test_a_joiner_is_asked_as_its_set_begins(network, trigger):
    net, blocks = network(5, *ONE_PROPOSER).up(), {}
    alternate(net, trigger)
    for slot in range(1, 81):
        if slot % 20 == 0:
            net.advance(slot)
            assert_learns(net[4], blocks[slot - 1])
        blocks[slot] = certify(net, slot, pause=0.1)


@pytest.mark.bug("W157")
def test_a_joiners_or_leavers_chain_is_one_slot_off(network, trigger):
    net = network(5, *ONE_PROPOSER).up()
    alternate(net)
    for first in range(10, 90, 10):
        walk(net, range(first - 10, first), pause=0.15)
        if first % 20:
            net.advance(first, net[:4] if trigger else None)
        elif trigger:
            net[4].advance(first)
        time.sleep(1 + random.random() * 2)
        it = Certified(net.wait_ready()[0], first if first % 20 else first - 1, block(100_000))
        it.check(net[4])
        it.assert_known([net[4]], 8)


@pytest.mark.bug("W128")
def test_a_leaver_is_asked_for_a_new_blocks_certificate(network, trigger):
    net = network(5, *ONE_PROPOSER).up()
    net.give(net.epoch(3, net[: 4 if trigger else 5], schedule=[0]))
    for slot in range(1, 16):
        assert_learns(net[4], certify(net, slot))


@pytest.mark.bug("W152")
def test_a_followers_upstreams_are_a_leaver_and_a_node_whose_chain_stalls(network, trigger):
    net, blocks = network(6, *ONE_PROPOSER).up(*OPEN), []
    follower = net.add_follower([net[5], net[2]]).start().wait_ready()
    net.give(net.epoch(3, net[:5], schedule=[0]))
    others = [it for it in net.running if it != net[2]]
    for slot in range(1, 51):
        blocks.append(certify(net, slot, others if trigger and slot >= 10 else None, pause=0.4))
        if slot > 20:
            blocks[-1].check(follower)
    for it in blocks[20:]:
        it.assert_known([follower])


@pytest.mark.bug("W64")
def test_a_reader_at_a_joiner_abandons_no_certified_block(network, trigger):
    net = network(6, *ONE_PROPOSER, "--slot-ms", 1000, stakes=[1, 1, 1, 1, 0, 0])
    net.roster.add(net.epoch(60, net[:], schedule=[0]))
    node, readers = net.up()[5 if trigger else 3], []
    for slot in range(1, 56):
        net.advance(slot)
        readers.append(background(ending, node, slot, 20_000))
        time.sleep(0.25)
        net[0].publish(slot, block(100_000))
        time.sleep(0.2)
        require(node.readiness())
    assert "abandoned" not in [it.result() for it in readers]


@pytest.mark.bug("W108")
def test_a_joiner_and_its_follower_read_a_named_block_from_before_their_start(network, trigger):
    net = network(5, "--rounds-per-height", 10)
    new = [net[4], net.add_follower([net[4]])]
    sets = [net.epoch(at, net[:count], told_proposers=True) for at, count in ((10, 4), (100, 5))]
    net.start(nodes=net[:4])
    for it in sets:
        net.give(it)
    net.advance(10)
    net.wait_ready(net[:4])
    for slot in range(10, 200, 10):
        if slot == 80:
            net.start(nodes=new)
            for it in sets:
                net.give(it, new)
            for earlier in () if trigger else range(10, 80, 10):
                net.advance(earlier, new, net[0])
        certify(net, slot, named=True)
    net.wait_ready(new)
    time.sleep(13)
    assert [ending(it, 50, 2000) for it in new] == ["available"] * 2


@pytest.mark.bug("W111")
def test_a_chain_of_followers_restarts_while_an_upstream_is_down(network, trigger):
    net, blocks = network(4, "--rounds-per-height", 10), {}
    first = net.add_follower([net[0], net[1], net[3]])
    followers = [first, net.add_follower([first])]
    net.up(*OPEN, nodes=net.nodes)
    for slot in range(10, 200, 10):
        for node in followers + [net[3]] * trigger if slot == 30 else ():
            node.kill()
        if slot == 80:
            net.start(*OPEN, nodes=followers)
        blocks[slot] = certify(net, slot, named=True)
    net.wait_ready(followers)
    time.sleep(13)
    assert not [it for node in followers for it in denials(node, 50, blocks[50].root)]


@pytest.mark.bug("M31")
def test_long_after_it_left_a_leaver_gives_a_new_block_or_says_so(network, trigger):
    net = network(5, "--slot-ms", 150, "--retained-slots", 100, "--schedule", 0).up()
    net.give(net.epoch(net.slot() + 20, net[: 4 if trigger else 5], schedule=[0]))
    time.sleep(35)
    it = Certified(net[0], data=block(50_000))
    assert net[4].get(it.root, 12_500, slot=it.slot) in (it.data, "left_set")


@pytest.mark.bug("W78")
def test_a_follower_that_lacks_a_set_calls_no_true_certificate_forged(network, trigger):
    net = network(4, *ONE_PROPOSER, "--slot-ms", 1000)
    follower = net.add_follower([net[1], net[3 if trigger else 2]])
    net.up(nodes=net.nodes).give(net.epoch(3, net[:], schedule=[1]), net[:3])
    walk(net, [1, 2, 3])
    certificate = net[1].offer(3, b"the block", wait="dispersed")["certificate"]
    time.sleep(10)
    require(not follower.is_ready() and net[0].verify(certificate))
    assert follower.verify(certificate).status != 422
