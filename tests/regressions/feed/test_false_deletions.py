"""A chain is in false slots for over a retention, so its nodes delete blocks of those slots."""

import time

import pytest

from regressions.feed.test_outages import follow
from regressions.steps import restart, told
from rig import block

FALSE_SLOT = 1_000_000


@pytest.mark.bug("W300")
@pytest.mark.nightly
@pytest.mark.seconds(70)
@pytest.mark.parametrize("clean_from", [pytest.param(30, id="at once"), 280])
def test_a_false_slots_deletion_makes_no_outage(network, trigger, clean_from):
    """All restart in the right slot, and a follower joins. The control's jump is brief."""
    net = network(4, *told(100), "--schedule", 0)
    follower = net.add_follower(net[1:3])
    net.start().advance(1)
    net.wait_ready()[0].publish(1, block(2000))

    def run_chain(slots):
        for slot in slots:
            net.advance(slot)
            if slot % 5:
                net[0].offer(slot, block(2000), timeout_ms=500)
            time.sleep(0.1)

    run_chain(range(FALSE_SLOT, FALSE_SLOT + (170 if trigger else 20)))
    restart(net)
    run_chain(range(2, 10))
    follower.start()
    run_chain(range(10, 20))
    lines = follow(follower)
    run_chain(range(20, 330))
    assert [it for it in lines if it["type"] == "block" and it["slot"] > 300]
    assert not [it for it in lines if it["type"] == "outage" and it["last_slot"] > clean_from]
