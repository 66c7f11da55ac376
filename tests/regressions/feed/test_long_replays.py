"""A feed leaves no silent hole while the chain replays over two retentions."""

import time

import pytest

from regressions.feed.test_outages import follow, has_line, silent_holes, wait_until_deleted
from rig import block, happens, until


@pytest.mark.bug("W244")
@pytest.mark.nightly
@pytest.mark.seconds(50)
@pytest.mark.parametrize("role", ["follower", "validator"])
def test_a_node_that_returns_during_a_long_replay_reports_what_peers_have_deleted(
    network, trigger, role
):
    """The validators restart, and their chain goes on from 240 slots back, or in the control 60."""
    net = network(4, "--told-slots", "--slot-ms", 50, "--schedule", 0, "--retained-slots", 100)
    node = net.add_follower(net[1:3]) if role == "follower" else net[3]
    others = [it for it in net if it is not node]
    net.start(nodes=net.nodes).advance(1)
    net.wait_ready(net.nodes)[0].publish(1, block(2000))
    lines = follow(node)
    until(lambda: has_line(lines, 1), 10, "the node lacks the first block")
    node.stop()
    missed = range(5, 251, 5)
    for slot in missed:
        net.advance(slot)
        net[0].publish(slot, block(2000))
        time.sleep(5 * net.slot_s)
    wait_until_deleted(net, 120, others)

    resumed = 10 if trigger else 190
    [it.stop() for it in others]
    net.start(nodes=others).advance(resumed)
    net.wait_ready(others)
    node.start().advance(resumed)
    time.sleep(4)
    for slot in range(resumed, 261):
        net.advance(slot)
        time.sleep(net.slot_s)
    net[0].publish(260, block(2000))
    until(lambda: has_line(lines, 260), 30, "the node lacks the last block")
    happens(lambda: all(has_line(lines, it) for it in missed), 12)
    assert silent_holes(lines, missed) == []
