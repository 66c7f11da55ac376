"""A follower's records of supplies that have expired."""

import time

import pytest

from regressions.steps import by_clock, told
from rig import block


@pytest.mark.seconds(90)
@pytest.mark.parametrize("slots", ["clock", "told"])
@pytest.mark.parametrize("how", ["away", "busy"])
def test_expired_supplies_do_not_return_after_a_wipe(network, trigger, slots, how):
    """It is down while its supplies expire, or goes on supplying. The control keeps its disk."""
    net = network(4, *(by_clock(200, 100) if slots == "clock" else told(200)), "--schedule", 0)
    follower = net.add_follower(net[:2])
    net.start(nodes=net.nodes)
    if slots == "told":
        net.advance(1, net.nodes)
    net.wait_ready(net.nodes)
    roots = []
    for slot in range(2, 420):
        if slots == "told":
            net.advance(slot, [it for it in net.nodes if it.is_running])
        if slot % 5 == 0 and follower.is_running:
            roots.append(follower.supply(data := block(2000)))
            net[0].supply(data)
        if slot == 50 and how == "away":
            follower.stop()
        time.sleep(0.1)
    old = [it for it in roots if not net[0].custody(it)]
    if follower.is_running:
        follower.kill()
    if trigger:
        follower.disk.wipe()
    began = time.monotonic()
    follower.start()
    if slots == "told":
        follower.advance(slot)
    follower.wait_ready()
    took, lost = time.monotonic() - began, follower.status().get("unobtainable_roots")
    print(slots, how, f"ready after {took:.1f} s; {len(old)} expired; {len(lost)} unobtainable")
    assert took < 8 and not lost
