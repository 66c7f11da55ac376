"""A follower's supply under a wrong clock is recorded, and keeps no later one from that."""

import time

import pytest

from regressions.steps import by_clock
from rig import block, happens


@pytest.mark.bug("K33")
@pytest.mark.loss
@pytest.mark.parametrize("asked", ["that supply", "a later one"])
def test_a_supply_under_a_wrong_clock_outlasts_a_wipe(network, trigger, asked):
    """The follower's clock is an hour ahead, and for the later supply right again."""
    net = network(4, *by_clock(100, 1000))
    follower = net.add_follower(net[:2])
    follower.clock.virtualize()
    net.up(nodes=net.nodes)
    follower.clock.skew(3600 * trigger)
    time.sleep(2)
    for _ in range(1 if asked == "that supply" else 2):
        data = block()
        reply = follower.offer_supply(data)
        print(f"<{reply} after {reply.seconds:.1f} s; {follower.readiness()}")
        if asked == "a later one":
            follower.clock.skew(0)
            follower.wait_ready(30)
            time.sleep(3)
    net[3].supply(data)
    follower.kill()
    follower.clock.skew(0)
    follower.disk.wipe()
    follower.start().wait_ready()
    assert not reply or happens(lambda: follower.custody(reply.root), 10)
