"""A node that is cut off, and whose clock is ahead."""

import time

import pytest

from regressions.steps import by_clock
from rig import block


@pytest.mark.wrong_answer
@pytest.mark.parametrize("retention", ["100", "default"])
@pytest.mark.parametrize("who", ["follower", "validator"])
def test_a_clock_that_is_ahead_expires_no_certified_block(network, trigger, who, retention):
    flags = by_clock(100, 500) if retention == "100" else ("--slot-ms", 500)
    net = network(4, *flags, "--schedule", 0)
    node = net.add_follower(net[:2]) if who == "follower" else net[3]
    net.up(nodes=net.nodes)
    with net.links.cut([node]):
        time.sleep(4)
        root = net[0].publish(slot := net.next_turn(net[0]), block(2000))
        node.clock.skew(3600 if trigger else 0)
        time.sleep(3)
        said = node.fetch(root, 300, slot=slot).error
        node.clock.skew(0)
    print("RESULT", who, retention, said)
    assert said != "expired"
