"""Blocks that expire while a node is out of touch."""

import time

import pytest

from regressions.feed.test_outages import follow, has_line, is_refused
from regressions.steps import by_clock, crowd
from rig import background, block, happens, require, until


@pytest.mark.bug("W423")
@pytest.mark.seconds(35)
def test_a_block_that_spreads_late_and_expires_in_an_absence_gets_a_line(network, trigger):
    """Its proposer is cut off until the reader's node has stopped. In the control it is not."""
    net = network(7, *by_clock(100, 150), "--schedule", 0).up()
    node, slot = net[6], net.slot() + 10
    lines = follow(node)
    net.wait_for_slot(slot - 1)
    if trigger:
        net.links.cut([net[0]])
    net.wait_for_slot(slot)
    publishing = background(net[0].publish, slot, block(2000), timeout_ms=20_000)
    net.wait_for_slot(slot + 50)
    node.stop()
    net.links.heal()
    root = publishing.result()
    net.wait_for_slot(slot + 190)
    until(lambda: not any(it.custody(root) for it in net[:6]), 20, "the block is retained")
    node.start().wait_ready()
    net[0].publish(later := net.next_turn(net[0]), block(2000))
    until(lambda: has_line(lines, later), 20, "the feed does not go on")
    require(not is_refused(lines), "the cursor is refused")
    assert has_line(lines, slot)


@pytest.mark.bug("W424")
@pytest.mark.seconds(25)
def test_blocks_that_expire_unheard_raise_lagged(network, trigger):
    """A validator and its follower miss a block. In the control they are back in time."""
    net = network(4, *by_clock(100, 100 if trigger else 600), "--schedule", 0)
    follower = net.add_follower([net[3]])
    net.up(nodes=net.nodes)
    readers = [it.events() for it in (net[3], follower)]
    with net[3].paused():
        root = net[0].publish(net.next_turn(net[0]), block(2000))
        time.sleep(14 if trigger else 3)
    for events in readers:
        assert happens(lambda it=events: it.of_type("lagged") or it.of_type("available"), 20)
        assert trigger or [it["root"] for it in events.of_type("available")] == [root]


@pytest.mark.bug("W425")
@pytest.mark.seconds(30)
@pytest.mark.parametrize(
    "upstream", ["runs on", pytest.param("restarts", marks=pytest.mark.nightly)]
)
def test_followers_hear_of_blocks_that_spread_just_before_they_expire(network, trigger, upstream):
    """Their proposer is cut off for a whole retention, or in the control for 3 s."""
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    relay = net.add_follower([net[3]])
    leaf = net.add_follower([relay])
    net.up(nodes=net.nodes)
    lines, first = follow(leaf), net.slot() + 10
    net.wait_for_slot(first)
    with net.links.cut([net[0]]):
        offers = {}
        for slot in range(first + 1, first + 40):
            net.wait_for_slot(slot)
            offers[slot] = background(
                net[0].offer, slot, block(2000), wait="dispersed", timeout_ms=15_000
            )
        if upstream == "restarts" and trigger:
            net[3].restart()
        net.wait_for_slot(first + (110 if trigger else 40))
    certified = [slot for slot, offer in offers.items() if offer.result()]
    require(certified, "no block of the cut is certified")
    assert happens(lambda: all(has_line(lines, it) for it in certified), 15), (certified, lines)


@pytest.mark.bug("W433")
@pytest.mark.seconds(35)
def test_a_follower_whose_upstream_is_gone_names_what_it_has_missed(network, trigger):
    """In a public network it still gets live blocks. In the control its upstream stays up."""
    net = network(4, "--public", *by_clock(100, 100), "--schedule", 0)
    follower = net.add_follower([net[3]])
    net.up(nodes=net.nodes)
    lines = follow(follower)
    net[0].publish(first := net.next_turn(net[0]), block(2000))
    until(lambda: has_line(lines, first), 10, "the feed gives no block")
    if trigger:
        net[3].stop()
    time.sleep(4)
    follower.stop()
    net[0].publish(missed := net.next_turn(net[0]), block(2000))
    time.sleep(4)
    follower.start()
    assert happens(lambda: has_line(lines, missed), 40)


@pytest.mark.nightly
@pytest.mark.seconds(35)
def test_many_validators_hear_of_blocks_that_spread_just_before_they_expire(network, trigger):
    """Their proposer is cut off for a whole retention, or in the control for 4 s."""
    net = crowd(network, 16, *by_clock(100, 100), "--schedule", 0).up()
    net.wait_for_slot(net.slot() + 50)
    feeds, first = [follow(it) for it in net[1:]], net.slot() + 10
    net.wait_for_slot(first)
    with net.links.cut([net[0]]):
        offers = {}
        for slot in range(first + 1, first + 40):
            net.wait_for_slot(slot)
            offers[slot] = background(
                net[0].offer, slot, block(2000), wait="dispersed", timeout_ms=15_000
            )
        net.wait_for_slot(first + (110 if trigger else 40))
    certified = [slot for slot, offer in offers.items() if offer.result()]
    require(certified, "no block of the cut is certified")

    def holes():
        return [slot for lines in feeds for slot in certified if not has_line(lines, slot)]

    assert happens(lambda: not holes(), 15), holes()
