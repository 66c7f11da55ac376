"""The feed of a spare."""

import pytest

from regressions.feed.test_outages import follow, has_line
from regressions.steps import by_clock
from rig import block, happens


@pytest.mark.seconds(80)
def test_a_spares_feed_reports_expired_slots(network):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    spare = net.add_spare(net[3])
    net.up(nodes=net[:4])
    spare.start()
    net.wait_for_slot(net.slot() + 50)
    lines = follow(spare)
    net[0].publish(slot := net.next_turn(net[0]), block(2000))
    has = happens(lambda: has_line(lines, slot), 60)
    print(slot, net.slot(), [{k: v for k, v in it.items() if k != "cursor"} for it in lines])
    assert has
