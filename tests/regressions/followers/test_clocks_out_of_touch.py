"""A follower that is cut off, and whose clock is ahead."""

import time

import pytest

from regressions.steps import by_clock
from rig import block


@pytest.mark.bug("W514")
@pytest.mark.open
@pytest.mark.wrong_answer
@pytest.mark.seconds(15)
def test_a_clock_that_is_ahead_expires_no_certified_block(network, trigger):
    net = network(4, *by_clock(100, 500), "--schedule", 0)
    follower = net.add_follower(net[:2])
    net.up(nodes=net.nodes)
    with net.links.cut([follower]):
        time.sleep(4)
        root = net[0].publish(slot := net.next_turn(net[0]), block(2000))
        follower.clock.skew(3600 if trigger else 0)
        time.sleep(3)
        assert follower.fetch(root, 300, slot=slot).error != "expired"
