"""What a follower says while some of its upstreams are down."""

import time

import pytest

from regressions.steps import walk
from rig import block, happens, require, until


@pytest.mark.bug("W463")
@pytest.mark.seconds(20)
@pytest.mark.parametrize("bls", [False, True], ids=["receipts", "aggregates"])
def test_a_follower_lists_past_slots_while_an_upstream_is_down(network, trigger, bls):
    """Its chain has named none of their proposers."""
    net = network(4, "--told-slots", "--told-proposers", "--slot-ms", 500, bls=bls)
    follower, roots = net.add_follower(net[:2]), {}
    net.start()
    for slot in range(1, 5):
        net.advance(slot, proposer=net[slot % 4])
        roots[slot] = net.wait_ready()[slot % 4].publish(slot, block(1000))
    walk(net, range(5, 30), pause=0)
    if trigger:
        net[0].stop()
    follower.start().advance(29)
    follower.wait_ready()

    def listed(slot):
        return [it["root"] for it in (follower.slot_blocks(slot).json or {}).get("blocks", [])]

    assert happens(lambda: all(listed(slot) == [root] for slot, root in roots.items()), 30)


@pytest.mark.bug("O464")
@pytest.mark.seconds(15)
def test_a_follower_whose_upstream_is_back_alone_does_not_blame_its_own_clock(network, trigger):
    net = network(4, "--slot-ms", 200)
    follower = net.add_follower(net[:2])
    net.wait_for_slot(50)
    net.start(nodes=[follower, *(net[:1] if trigger else net)])
    until(lambda: follower.status()["upstreams"][0]["rtt_ms"], 20, "the follower has no link")
    reasons = set()
    for _ in range(20):
        time.sleep(0.1)
        reasons.add((follower.readiness().json or {}).get("reason"))
    require(not (trigger and None in reasons), "the follower is ready")
    assert "ahead" not in reasons
