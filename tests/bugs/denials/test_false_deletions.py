"""A follower believes what its upstreams say that they have deleted."""

import time

import pytest

from regressions.feed.test_outages import follow
from regressions.steps import restart, told
from rig import block

FALSE_SLOT = 1_000_000


def summary(lines):
    words = {"block": "{slot}", "outage": "[{first_slot}-{last_slot}]", "gap": "gap {slot}"}
    said = [words[it["type"]].format(**it) for it in lines if it["type"] in words]
    return f"oldest {lines[0].get('oldest_slot')}: {' '.join(said)}"


@pytest.mark.parametrize("restarts", [1, 2])
@pytest.mark.parametrize("upstream", ["old", "new"])
def test_a_false_slots_deletion_leaves_a_followers_feed_whole(
    network, release, trigger, upstream, restarts
):
    """The chain was in false slots for over a retention, and its nodes restart in the right one.
    The follower comes later, and is once stopped for 20 slots."""
    net = network(4, *told(100), "--schedule", 0)
    follower, blocks = net.add_follower(net[1:3]), {}
    net.start(build=release if upstream == "old" else net.build).advance(1)
    net.wait_ready()[0].publish(1, block(2000))

    def run_chain(slots):
        for slot in slots:
            net.advance(slot)
            if slot % 5 == 0 and (reply := net[0].offer(slot, block(2000), timeout_ms=500)):
                blocks[slot] = reply.root
            time.sleep(0.1)

    run_chain(range(FALSE_SLOT, FALSE_SLOT + (170 if trigger else 20)))
    restart(net)
    run_chain(range(2, 170))
    if restarts == 2:
        restart(net)
    run_chain(range(170, 200))
    follower.start(build=net.build)
    run_chain(range(200, 230))
    lines, at_upstream = follow(follower), follow(net[1])
    run_chain(range(230, 260))
    follower.stop()
    run_chain(range(260, 280))
    follower.start()
    run_chain(range(280, 330))
    time.sleep(3)
    print("SAID", upstream, "published", [it for it in blocks if 200 <= it < FALSE_SLOT])
    print("SAID", upstream, "follower", summary(lines))
    print("SAID", upstream, "upstream", summary(at_upstream))
    print("SAID", upstream, [it.slot_blocks(301, timeout_ms=50).error for it in (follower, net[1])])
    assert not [it for it in lines if it["type"] == "outage" and it["last_slot"] > 230]
