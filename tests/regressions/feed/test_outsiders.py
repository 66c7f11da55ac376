"""The feed of a validator outside the set."""

import pytest

from regressions.feed.test_outages import follow
from regressions.steps import by_clock, change_roster
from rig import block, require, until

HOLE = 24


@pytest.mark.bug("C446")
@pytest.mark.nightly
@pytest.mark.seconds(45)
def test_a_header_with_no_block_does_not_stop_a_leavers_feed(network, trigger):
    """A proposer is killed as it publishes. In the control the reader's node stays in the set."""
    schedule = [1] * HOLE + [0] + [1] * 200
    net = network(6, *by_clock(1200, 500), schedule=schedule, hosts=True).up()
    node, slots = net[5], []
    if trigger:
        change_roster(net, "--remove", node.key, "--at-slot", HOLE - 1)
    lines = follow(node)
    net[0].host.cap(4, 100)
    net.wait_for_slot(HOLE)
    lost = net[0].publish(HOLE, block(8_000_000), wait=None)
    until(lambda: net[2].header(lost), 10, "the header does not arrive")
    net[0].kill()
    while net.slot() < HOLE + 50:
        if net[1].offer(slot := net.next_turn(net[1]), block(2000), wait="dispersed"):
            slots.append(slot)
    said = [(it["type"], it.get("slot")) for it in lines]
    require(net[2].get(lost, 500) == "missing", "the block has got out")
    assert ("gap", HOLE) in said and ("block", slots[0]) in said
