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
@pytest.mark.parametrize(("stakes", "overdue"), [([1], 0), ([7, 1, 1, 1], 0), ([1] * 4, 1)])
def test_only_a_certificate_that_is_possible_and_overdue_counts(network, stakes, overdue):
    net = network(len(stakes), "--slot-ms", 500, stakes=stakes, schedule=[0]).up()
    net[0].publish(net.next_turn(net[0]), block(), wait="dispersed" if overdue else None)
    slot = net.next_turn(net[0])
    for node in net[1:]:
        node.pause()
    require(net[0].offer(slot, block()), "it does not publish")
    assert count(net[0], "undispersed") == 0
    time.sleep(12)
    assert happens(lambda: count(net[0], "undispersed") == overdue, 5)
    assert count(net[0], "published") == 2
    for node in net[1:]:
        node.resume()
