"""A chain stands still just after a validator has left, and then outruns its slots."""

import time

import pytest

from regressions.steps import gets, walk
from rig import block, require


@pytest.mark.bug("K31")
@pytest.mark.long
@pytest.mark.seconds(660)
def test_a_leavers_supply_in_a_stall_can_be_fetched_for_ten_minutes(network, trigger):
    """The stall comes in the first slot without the leaver, or in the control in its last."""
    net, data = network(4, "--told-slots").up(), block(50_000)
    net.give(net.epoch(5, net[:3]))
    stalled = 5 if trigger else 4
    walk(net, range(1, stalled + 1), pause=0.5)
    time.sleep(120)
    root, supplied_at = net[3].supply(data, slot=stalled), time.time()
    walk(net, range(stalled + 1, 130), pause=1)
    time.sleep(supplied_at + 500 - time.time())
    net.advance(130)
    time.sleep(2)
    require(net[3].custody(root), "the leaver no longer lists its supply")
    reply = gets(net[0], root)
    assert reply.body == data, reply
