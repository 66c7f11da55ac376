"""A follower or its upstream is told a slot or a proposer later than the others."""

import time

import pytest

from regressions.answers.asking import Certified

pytestmark = pytest.mark.seconds(30)
ROUNDS = ("--slot-ms", 1000, "--rounds-per-height", 10)


def with_follower(net, upstreams, proposer=None):
    follower = net.add_follower(upstreams)
    net.start(nodes=net.nodes).advance(10, proposer=proposer)
    net.wait_ready(net.nodes)
    return follower


@pytest.mark.bug("W190")
def test_the_upstream_is_told_each_round_late(network, trigger):
    net = network(5, *ROUNDS)
    upstream, proposer = net[:2]
    follower = with_follower(net, [upstream], proposer)
    for slot in range(20, 120, 10):
        net.advance(slot, net.nodes[1:] if trigger else None, proposer)
        certified = Certified(proposer, slot)
        certified.watch([follower], 0)
        upstream.advance(slot, proposer)
        certified.assert_known([upstream, follower], 3)


@pytest.mark.bug("W194")
def test_the_follower_is_told_each_slot_late(network, trigger):
    net = network(4, "--slot-ms", 3000, "--told-slots", "--schedule", 1)
    follower, slot = with_follower(net, [net[0]]), 10
    for _ in range(8):
        time.sleep(1.3)
        for _ in range(4):
            net.advance(slot := slot + 1, net[:] if trigger else None)
            time.sleep(0.1)
        certified = Certified(net[1], slot)
        certified.watch([follower], 0)
        follower.advance(slot)
        certified.assert_known([follower], 3)


@pytest.mark.bug("W107")
def test_a_follower_misses_a_round_that_repeats_a_block_and_one_upstream_is_down(network, trigger):
    net = network(4, *ROUNDS)
    follower = with_follower(net, net[2:], net[0])
    older = Certified(net[0], 10, b"")
    older.assert_known([follower])
    follower.stop()
    if trigger:
        net[3].stop()
    net.advance(20, proposer=net[1])
    later = Certified(net[1], 20, b"")
    for slot in range(30, 200, 10):
        net.advance(slot)
        time.sleep(0.2)
    follower.start().advance(slot)
    follower.wait_ready()
    later.watch([follower], 5)
    later.assert_known([net[2]], 0)
    assert follower.header(older.root, slot=10)["slot"] == 10
    later.assert_known([follower], 30)
