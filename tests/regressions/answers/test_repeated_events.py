"""An idle chain publishes the same bytes in many slots."""

import time
from collections import Counter

import pytest

from regressions.steps import by_clock, restart
from rig import block, require


@pytest.mark.bug("W260")
@pytest.mark.nightly
@pytest.mark.seconds(35)
def test_an_expired_block_raises_no_second_verdict(network, trigger):
    """Two validators are stopped for a while, and so owe the first blocks longer than the rest."""
    net, empty = network(4, *by_clock(100, 100), schedule=[0]), block(100)
    net.set_genesis(0, 2)
    events = net.up()[1].events(0)

    def play(slots):
        for slot in slots:
            net.wait_for_slot(slot)
            net[0].offer(slot, empty if trigger else block(100))

    first = net.slot() + 2
    play(range(first, first + 40))
    for node in net[2:]:
        node.stop()
    play(range(net.slot() + 1, first + 180))
    restart(net, net[2:])
    play(range(net.slot() + 1, first + 240))
    time.sleep(1)
    slots = Counter(it["slot"] for it in events.of_type("available"))
    require(slots[first + 20], "no block has come")
    assert not [slot for slot, count in slots.items() if count > 1]
