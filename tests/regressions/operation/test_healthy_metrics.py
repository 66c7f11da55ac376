"""What the shipped alerts read on networks in which nothing is wrong."""

import time

import pytest

from regressions.operation.test_watching import count
from rig import block, happens, require


@pytest.mark.bug("O510")
def test_a_get_at_a_joiner_is_no_late_delivery(network, trigger):
    """It hears each header, and fetches a block only when it is asked."""
    net = network(4, "--slot-ms", 500, schedule=[0]).up()
    joiner = net.add_validator()
    net.roster.add(net.epoch(10**6, [*net, joiner], schedule=[0]))
    for it in net:
        it.reload()
    joiner.start().wait_ready()
    roots = [net[0].publish(net.next_turn(net[0]), block()) for _ in range(4)]
    time.sleep(2.5)
    require(count(joiner, "announced"), "the joiner hears no header")
    for root in roots * trigger:
        require(joiner.get(root), "the joiner gets no block")
    assert joiner.metric("swell_delivery_seconds_count") == 0
    assert net[1].metric("swell_delivery_seconds_count") == len(roots)


@pytest.mark.bug("O511")
@pytest.mark.parametrize("stakes", [[1], [7, 1, 1, 1]])
def test_a_block_that_can_have_no_certificate_is_counted_apart(network, trigger, stakes):
    stakes = stakes if trigger else [1] * 4
    net = network(len(stakes), "--slot-ms", 500, stakes=stakes, schedule=[0]).up()
    require(net[0].offer(net.next_turn(net[0]), block()), "it does not publish")
    assert happens(lambda: count(net[0], "uncertifiable" if trigger else "dispersed") == 1, 5)
    assert count(net[0], "published") == 1 and count(net[0], "uncertifiable") == trigger
