"""A validator is given the set that it is not in only after that has begun."""

import pytest

from regressions.steps import by_clock
from rig import block, require


@pytest.mark.bug("L432")
@pytest.mark.seconds(30)
def test_no_drain_ends_without_a_block_that_was_confirmed_before_a_late_set(network, trigger):
    """All make way for new validators, over a retention late. In the control the set is on time."""
    net = network(4, *by_clock(100, 150), schedule=[3]).up()
    joiners, first = [net.add_validator() for _ in range(4)], net.slot() + 125
    epoch = net.epoch(net.slot() + 2 if trigger else first + 20, joiners, schedule=[3])
    net.wait_for_slot(first)
    root = net[3].publish(slot := net.next_turn(net[3]), data := block())
    net.give(epoch, net[:4])
    net.roster.add(epoch)
    net.wait_for_slot(first + 22)
    net.up(nodes=joiners)
    is_drained = net[0].swell("drain", "--timeout", 3).returncode == 0
    got = joiners[0].get(root, 500)
    require(net.slot() < slot + 100, "the block has expired")
    assert got == data or not is_drained
