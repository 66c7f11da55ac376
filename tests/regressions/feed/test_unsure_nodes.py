"""A feed must not pass slots in silence, even while its node has not caught up."""

import time

import pytest

from regressions.feed.test_feed import blocks_of, feed
from regressions.feed.test_holes import SHORT, accounts_for, follow, publish, wait_until_deleted
from rig import block, happens, until


def raise_the_block_limit(net):
    """As the manual says: change the roster, and restart one node at a time."""
    net.roster.set(max_block_bytes=40_000_000)
    for node in net:
        node.restart().wait_ready()


@pytest.mark.bug("W234")
@pytest.mark.seconds(50)
def test_a_follower_that_returns_with_an_old_roster_says_what_it_has_missed(network, trigger):
    net = network(4, *SHORT)
    follower = net.add_follower(net[1:4])
    net.up(nodes=net.nodes)
    publish(net)
    until(lambda: blocks_of(feed(follower)), 10, "the follower lacks the first block")
    follower.stop()
    own_copy = follower.home / "own-roster.toml"
    own_copy.write_text(net.roster.path.read_text())
    missed, _ = publish(net)
    if trigger:
        raise_the_block_limit(net)
    wait_until_deleted(net, missed)

    lines = follow(follower.start("--roster", own_copy))

    def later_blocks():
        return [it["slot"] for it in lines() if it["type"] == "block" and it["slot"] > missed]

    for _ in range(60):
        net[0].offer(net.next_turn(net[0]), block(3000))
        time.sleep(0.5)
        if len(later_blocks()) >= 3:
            break
    is_told = happens(lambda: accounts_for(lines(), missed), 5)
    print(f"slot {missed} was missed, and the feed has {later_blocks()}", follower.readiness())
    assert is_told or not later_blocks()


@pytest.mark.bug("W237")
@pytest.mark.nightly
@pytest.mark.seconds(45)
def test_the_follower_of_a_validator_that_has_left_reports_the_slots_that_expire(network, trigger):
    net = network(5, *SHORT)
    follower = net.add_follower([net[4]])
    net.up(nodes=net.nodes)
    lines = follow(follower)
    epoch = net.epoch(net.slot() + 40, net[:4] if trigger else net[:], schedule=[0])
    net.roster.add(epoch)
    net.give(epoch)
    net.wait_for_slot(epoch["first_slot"] + 200)
    missed, _ = publish(net)
    assert happens(lambda: accounts_for(lines(), missed), 30)
