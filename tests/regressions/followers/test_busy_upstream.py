"""Followers of a validator that proposes small blocks in short slots stay ready and in step."""

import time

import pytest

from regressions.steps import in_a_loop
from rig import background, block, happens, require


def watch(network, has_places, upstream):
    """Node 0 proposes 2 kB in each slot of 100 ms, on links of 10 Mbps. For each second, this
    returns why a follower is not ready, if so, and by how many slots it is behind."""
    public = ["--public"] * (not has_places)
    net = network(8, *public, "--told-slots", "--slot-ms", 100, "--schedule", 0)
    followers, turns = [net.add_follower([net[upstream]]) for _ in range(2)], []
    for node in net.nodes:
        role = ["--trust-upstreams"] if node in followers else ["--max-up-mbps", 10]
        node.flags = ["--coding-threads", 1, *role]
    if not has_places:
        net[upstream].configure(followers=[], other_followers=0)
    net.up(nodes=net.nodes)

    def propose():
        began, slot = time.monotonic(), len(turns) + 1
        net.advance(slot, list(net))
        turns.append(background(net[0].offer, slot, block(2000), wait="dispersed"))
        time.sleep(max(0, began + net.slot_s - time.monotonic()))

    in_a_loop(net, propose, 0.001)
    seen = []
    for _ in range(28):
        time.sleep(1)
        for node in followers:
            reason = (node.readiness().json or {}).get("reason")
            seen.append((reason, len(turns) - node.status()["slot"]))
    print("seen:", *(f"{reason or 'ready'}/{lag}" for reason, lag in seen[::2]))
    require(all(it.result() for it in turns[10:200]), "the validators are overloaded")
    return seen


@pytest.mark.bug("C221")
@pytest.mark.nightly
@pytest.mark.seconds(40)
def test_a_follower_on_a_busy_proposers_bulletins_stays_ready(network, trigger):
    """In the control the upstream is another validator."""
    seen = watch(network, has_places=False, upstream=0 if trigger else 1)
    assert sum(bool(reason) for reason, _ in seen) < len(seen) / 8


@pytest.mark.bug("C221")
@pytest.mark.nightly
@pytest.mark.seconds(40)
def test_a_follower_on_a_busy_proposers_tips_keeps_in_step(network, trigger):
    """In the control the upstream is another validator."""
    seen = watch(network, has_places=True, upstream=0 if trigger else 1)
    assert max(lag for _, lag in seen) < 50


@pytest.mark.bug("C221")
@pytest.mark.nightly
@pytest.mark.seconds(35)
def test_a_follower_that_starts_late_on_a_fast_chain_is_ready_by_bulletins(network, trigger):
    """In the control it starts with the chain."""
    flags = "--public", "--told-slots", "--slot-ms", 100, "--retained-slots", 100
    net = network(7, *flags, schedule=list(range(7)))
    follower, turns = net.add_follower(net[6:]), []
    follower.flags = ["--trust-upstreams"]
    net[6].configure(followers=[], other_followers=0)
    net.start(nodes=net if trigger else net.nodes)

    def propose():
        slot = len(turns) + 1
        net.advance(slot, list(net))
        turns.append(background(net[slot % 7].offer, slot, block(2000)))

    in_a_loop(net, propose, 0.1)
    time.sleep(18)
    if trigger:
        follower.start()
    assert happens(follower.is_ready, 40, pause=0.5), follower.readiness()
