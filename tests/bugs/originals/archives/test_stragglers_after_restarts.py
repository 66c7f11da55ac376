"""A follower hears of a late block though its upstream has restarted since the block's slot."""

import pytest

from regressions.feed.test_outages import follow, has_line
from regressions.steps import by_clock
from rig import background, block, happens, require


@pytest.mark.wrong_answer
@pytest.mark.seconds(40)
@pytest.mark.parametrize("run", range(2))
def test_a_restarted_upstream_passes_stragglers_on(network, trigger, run):
    """The proposer is cut off for a retention. The upstream restarts 5 s before that ends."""
    net = network(7, *by_clock(100, 100), "--schedule", 0)
    relay = net.add_follower([net[3]])
    leaf = net.add_follower([relay])
    net.up(nodes=net.nodes)
    feeds, first = {it: follow(it) for it in (net[3], relay, leaf)}, net.slot() + 10
    events = leaf.events()
    net.wait_for_slot(first)
    with net.links.cut([net[0]]):
        offers = {}
        for slot in range(first + 1, first + 40):
            net.wait_for_slot(slot)
            offers[slot] = background(
                net[0].offer, slot, block(2000), wait="dispersed", timeout_ms=15_000
            )
        if trigger:
            net[3].restart()
        net.wait_ready([net[3], relay, leaf])
        require(net.slot() < first + 90, "the restart is slow")
        net.wait_for_slot(first + 110)
    certified = [slot for slot, offer in offers.items() if offer.result()]
    require(certified, "no block of the cut is certified")
    happens(lambda: all(has_line(feeds[leaf], it) for it in certified), 15)
    holes = {
        node: [it for it in certified if not has_line(lines, it)] for node, lines in feeds.items()
    }
    print(f"certified {certified}; holes {holes}; lagged {events.of_type('lagged')}")
    assert not any(holes.values())
