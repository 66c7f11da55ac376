"""Followers find and feed each other, and nobody serves more than its operator allows."""

import time

import pytest

from regressions.steps import crowd, start_together
from rig import block, happens, until


def add_strangers(net, upstreams, count):
    """Followers whose upstreams do not list them."""
    followers = [net.add_follower(upstreams) for _ in range(count)]
    for node in upstreams:
        node.followers.clear()
        node.configure(followers=[])
    return followers


def assert_reaches(net, slot, followers):
    net.advance(slot)
    data = block(200_000)
    root = net[0].publish(slot, data)
    assert all(happens(lambda it=it: it.custody(root), 20) for it in followers)
    assert all(it.get(root) == data for it in followers)


@pytest.mark.crowd
@pytest.mark.seconds(60)
def test_strangers_feed_each_other_and_outlive_their_entry_point(network, trigger):
    net = crowd(network, 4, "--told-slots", "--schedule", 0, "--public")
    followers = add_strangers(net, [net[1]], 18)
    for node in followers:
        node.flags = list(net[0].flags)
    start_together(net.nodes)
    net.advance(1)
    net.wait_ready(net.nodes)
    # One that has dialled all the others has nobody left to show that it is reachable.
    until(lambda: sum(bool(it.status()["seats"]) for it in followers) >= 12, 60, "few relay")
    keys = {node.key for node in followers}

    def takes_from_relays(node):
        return sum(it["key"] in keys for it in node.status()["sources"]) >= 4

    assert happens(lambda: all(map(takes_from_relays, followers)), 60)
    assert_reaches(net, 2, followers)
    if trigger:
        for node in [net[1], *followers[:6]]:
            node.kill()
    for slot in range(3, 7):
        assert_reaches(net, slot, followers[6:])


def test_a_network_that_is_not_public_serves_no_stranger(network, trigger):
    net = network(4, "--told-slots", "--schedule", 0)
    listed = net.add_follower([net[1]])
    (stranger,) = add_strangers(net, [net[2]], 1)
    net.start(nodes=net.nodes if trigger else [*net, listed]).advance(1)
    net.wait_ready([*net, listed])
    time.sleep(7)
    assert_reaches(net, 2, [listed])
    assert [node.status()["followers"] for node in net] == [0, 1, 0, 0]
    assert not trigger or (stranger.status()["blocks"], stranger.is_ready()) == ([], False)


@pytest.mark.seconds(30)
def test_a_follower_whose_upstreams_have_gone_finds_open_places(network, trigger):
    net = network(7, "--told-slots", "--schedule", 0)
    (follower,) = add_strangers(net, net[1:3], 1)
    net.start("--other-followers", 8).start(nodes=[follower]).advance(1)
    net.wait_ready(net.nodes)
    if trigger:
        for node in net[1:3]:
            node.stop()
        assert happens(lambda: follower.status()["sources"], 30)
    assert_reaches(net, 2, [follower])


@pytest.mark.seconds(20)
def test_serve_mbps_bounds_what_followers_get(network):
    net = network(4, "--told-slots", "--schedule", 0)
    followers = [net.add_follower([net[1]]) for _ in range(2)]
    net[1].flags = ["--serve-mbps", 8]
    net.start(nodes=net.nodes).advance(1)
    net.wait_ready(net.nodes)
    began, data = time.monotonic(), block(2_000_000)
    root = net[0].publish(1, data)
    assert all(happens(lambda it=it: it.get(root) == data, 30) for it in followers)
    assert time.monotonic() - began > 3.9


@pytest.mark.seconds(30)
def test_a_follower_is_not_ready_while_its_only_upstream_is_cut_off(network, trigger):
    net = network(4, "--slot-ms", 500)
    follower = net.add_follower([net[3]])
    net.up(nodes=net.nodes)
    if trigger:
        net.links.cut([net[3]], net[:3])
        assert happens(lambda: b"upstream_not_ready" in follower.readiness().body, 30)
        net.links.heal()
    assert happens(follower.is_ready, 60)


@pytest.mark.seconds(40)
def test_a_follower_that_its_upstream_turns_away_is_ready_and_learns_what_it_has_missed(network):
    net = network(4, "--told-slots", "--schedule", 0, "--public")
    (follower,) = add_strangers(net, [net[1]], 1)
    net[1].flags = [*net[1].flags, "--other-followers", 0]
    net.start().advance(1)
    net.wait_ready()
    missed = net[0].insist(1, block(), 20, wait="dispersed").root
    follower.flags = list(net[0].flags)
    follower.start()
    net.advance(40)
    until(follower.is_ready, 60, "the follower is not ready")
    assert follower.custody(missed) and net[1].status()["followers"] == 0
    assert happens(lambda: follower.certificate(missed), 30)
    assert_reaches(net, 41, [follower])
    net[1].stop()
    until(lambda: not follower.is_ready(), 60, "it stays ready with no word from its upstream")
