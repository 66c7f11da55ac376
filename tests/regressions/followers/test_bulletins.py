"""Honest followers that have no place at their upstream cost the validators nothing."""

import time

import pytest

from regressions.steps import start_together
from rig import background, block, happens, require, until

SLOT_S = 0.5
UPKEEP = 'swell_sent_bytes_total{purpose="upkeep"}'


def full_upstream(network, count, *flags, is_full=True):
    """A public network with 300 retained blocks, and followers of node 0 that have not started."""
    net = network(4, "--public", "--told-slots", "--slot-ms", int(SLOT_S * 1000), *flags)
    followers = [net.add_follower([net[0]]) for _ in range(count)]
    for node in followers:
        node.flags = ["--trust-upstreams", "--coding-threads", 1]
    net[0].configure(followers=[], other_followers=0 if is_full else None)
    net.start().advance(1)
    net.wait_ready()
    for slot in range(2, 300):
        net.advance(slot, list(net))
        net.proposer(slot).offer(slot, block(2000), wait="dispersed")
    return net, followers


@pytest.mark.bug("C211")
@pytest.mark.nightly
@pytest.mark.seconds(90)
def test_followers_with_no_place_cost_the_validators_no_turn(network, trigger):
    """There is no fault. In the control their upstream has places for them."""
    net, followers = full_upstream(network, 8, "--retained-slots", 300, is_full=trigger)
    start_together(followers)
    turns = []
    for slot in range(300, 420):
        began = time.monotonic()
        net.advance(slot, list(net))
        turns.append(background(net.proposer(slot).offer, slot, block(), wait="dispersed"))
        time.sleep(max(0, began + SLOT_S - time.monotonic()))
    replies = [it.result() for it in turns]
    print(*(f"{it.seconds:.1f}" if it else it.error for it in replies))
    print("followers:", [(it.readiness().json or {}).get("reason") for it in followers])
    refused, late = sum(not it for it in replies), sum(it.seconds > 2 for it in replies if it)
    assert refused + late < 3, f"of {len(replies)} turns, {refused} failed and {late} took over 2 s"


@pytest.mark.bug("C211")
@pytest.mark.seconds(50)
def test_bulletins_do_not_repeat_a_list_that_has_not_changed(network, trigger):
    """No block comes or goes. The control has the default retention, whose terms have a time."""
    net, (follower,) = full_upstream(network, 1, *["--retained-slots", 300] * trigger)
    time.sleep(7)
    until(follower.start().is_ready, 60, "the follower is not ready")
    require(net[0].status()["followers"] == 0, "the follower has a place")
    time.sleep(5)
    before = net[0].metric(UPKEEP)
    time.sleep(10)
    rate = (net[0].metric(UPKEEP) - before) / 10
    print(f"the upstream's upkeep: {rate:.0f} bytes a second")
    assert rate < 10_000


@pytest.mark.bug("C212")
@pytest.mark.long
@pytest.mark.nightly
@pytest.mark.seconds(500)
def test_a_follower_on_bulletins_stays_ready_if_the_chain_outruns_its_slots(network, trigger):
    """The chain makes 22 blocks a second. Only in the control does `slot_ms` say so."""
    pace = [] if trigger else ["--slot-ms", 50]
    net = network(3, "--public", "--told-slots", "--schedule", 0, *pace)
    follower = net.add_follower([net[1]])
    follower.flags = ["--trust-upstreams", "--coding-threads", 1]
    net[1].configure(followers=[], other_followers=0)
    net.start().advance(1)
    net.wait_ready()
    follower.start().wait_ready()
    began = time.monotonic()
    for slot in range(2, 10_500):
        net.advance(slot, list(net))
        net[0].offer(slot, block(100), wait="dispersed")
        time.sleep(max(0, began + slot / 22 - time.monotonic()))
    assert happens(follower.is_ready, 8), follower.readiness()
