"""A wiped follower's folder is the only record of a supply, and its first slot is false."""

import time

import pytest

from regressions.steps import by_clock
from rig import block, happens


@pytest.mark.loss
@pytest.mark.parametrize("retained", ["default", "100"])
@pytest.mark.parametrize("upstream", ["wiped", "0.2.0"])
def test_a_wrong_clock_at_a_wiped_followers_start_drops_no_supply(
    network, release, trigger, retained, upstream
):
    net = network(4, *(by_clock(100, 1000) if retained == "100" else ("--slot-ms", 1000)))
    follower = net.add_follower(net[:1])
    net.start(build=release if upstream == "0.2.0" else net.build).wait_ready()
    root = follower.start(build=net.build).wait_ready().supply(data := block())
    net[1].supply(data)
    follower.stop()
    follower.disk.wipe()
    if upstream == "wiped":
        net[0].stop()
        net[0].disk.wipe()
        net[0].start().wait_ready()
    print("before", [str(it.name) for it in follower.home.glob("supplied-*/*")])
    if trigger:
        follower.clock.skew(3600)
    follower.start()
    time.sleep(6)
    print(
        "skewed",
        follower.readiness(),
        follower.custody(root),
        [str(it.name) for it in follower.home.glob("supplied-*/*")],
    )
    follower.clock.skew(0)
    follower.wait_ready()
    first = happens(lambda: follower.custody(root), 8)
    follower.restart().wait_ready()
    second = happens(lambda: follower.custody(root), 8)
    print(
        "RESULT corrected",
        first,
        "restarted",
        second,
        [str(it.name) for it in follower.home.glob("supplied-*/*")],
    )
    assert first and second
