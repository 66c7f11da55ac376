"""A follower's supplies, beside upstreams that keep no records."""

import itertools
import time

import pytest

from regressions.steps import by_clock, in_a_loop, restart, told
from rig import block, happens, require

MODES = {"clock6s": by_clock(100, 6000), "clock100": by_clock(1000, 100), "told": told(100, 6000)}


def begin(network, release, mode, count=2):
    net = network(count, *MODES[mode])
    follower = net.add_follower(net[:1])
    net.start(build=release)
    follower.start(build=net.build)
    tell(net)
    follower.wait_ready()
    return net, follower


def tell(net, slot=5):
    if not net.genesis:
        net.advance(slot)


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("step", ["none", "restart", "wipe", "get"])
def test_a_supply_can_be_repeated(network, release, mode, step):
    net, follower = begin(network, release, mode)
    data = block(100_000)
    if step == "get":
        root = net[0].wait_ready().supply(data)
        require(follower.get(root, 13000) == data)
    else:
        root = follower.supply(data)
    if step == "wipe":
        net[0].wait_ready().supply(data)
    if step in ("restart", "wipe"):
        follower.stop()
        if step == "wipe":
            follower.disk.wipe()
        follower.start()
        tell(net)
        follower.wait_ready()
    said = [follower.offer_supply(data) for _ in range(2)]
    print("SAID", mode, step, said, follower.readiness())
    assert all(said)


@pytest.mark.parametrize("others", [0, 2])
@pytest.mark.parametrize("mode", ["clock6s", "told"])
def test_a_follower_with_no_place_takes_supplies(network, mode, others):
    net = network(4, *MODES[mode], "--public")
    follower = net.add_follower(net[:1])
    net[0].configure(followers=[], other_followers=others)
    net.start(nodes=net.nodes)
    tell(net)
    net.wait_ready(net.nodes)
    said = []
    for _ in range(4):
        reply = follower.offer_supply(block(10_000))
        said.append((reply.error, round(reply.seconds, 1), follower.is_ready()))
        time.sleep(3)
    print("SAID", mode, others, said)
    assert not any(it[0] for it in said)
    assert happens(follower.is_ready, 5)


@pytest.mark.parametrize("step", ["wipe", "outrun", "outrun, all restart", "backup", "running"])
@pytest.mark.parametrize("upstream", ["old", "new"])
def test_many_supplies_come_back(network, release, upstream, step):
    net = network(2, "--told-slots", "--slot-ms", 6000, "--schedule", 0)
    follower = net.add_follower(net[:1])
    net.start(build=release if upstream == "old" else net.build)
    follower.start(build=net.build)
    net.advance(slot := 1000)
    net.wait_ready(net.nodes)
    backup, roots = follower.disk.back_up(), []
    for _ in range(80):
        data = block(3000)
        if follower.offer_supply(data) and (reply := net[0].offer_supply(data)):
            roots.append(reply.root)
    if step.startswith("outrun"):
        for slot in range(1020, 1400, 20):
            net.advance(slot)
            net[0].offer(slot, block(2000), wait="dispersed")
            time.sleep(0.2)
    if step != "running":
        follower.kill()
    if step.endswith("restart"):
        restart(net, list(net))
    follower.disk.restore(backup) if step == "backup" else follower.disk.wipe()
    time.sleep(5) if step == "running" else follower.start()
    net.advance(slot)
    is_ready = happens(follower.is_ready, 30)
    held = [follower.custody(root) for root in roots]
    print("SAID", upstream, step, is_ready, len(roots), "lacks", held.count(0), held.count(None))
    assert is_ready and all(held)


@pytest.mark.excuse("confirmed_data_is_served", "a false slot does not prolong a supply")
@pytest.mark.parametrize("slot", ["right", "far"])
@pytest.mark.parametrize("mode", ["clock", "told"])
@pytest.mark.parametrize("upstream", ["old", "new"])
def test_a_record_ends_with_its_supply(network, release, upstream, mode, slot):
    """Once the follower has deleted the block, no start may wait for it."""
    net = network(2, *(told(100) if mode == "told" else by_clock(100, 100)), "--schedule", 0)
    follower, slots = net.add_follower(net[:1]), itertools.count(1)
    net.start(build=release if upstream == "old" else net.build)
    follower.start(build=net.build)

    def step():
        now = next(slots) if mode == "told" else net.slot()
        for node in net.running if mode == "told" else ():
            node.call(f"/v1/slots/{now}", b"")
        net[0].offer(now, block(500), timeout_ms=100)

    in_a_loop(net, step, 0.1)
    net.wait_ready(net.nodes)
    if (mode, slot) == ("clock", "far"):
        follower.clock.skew(3600)
        time.sleep(1)
    root = follower.supply(block(), slot=10**9 if (mode, slot) == ("told", "far") else None)
    if (mode, slot) == ("clock", "far"):
        follower.clock.skew(0)
    is_gone, waits = happens(lambda: follower.custody(root) == 0, 45), []
    time.sleep(5)
    for is_wiped in (False, True, False):
        follower.stop()
        if is_wiped:
            follower.disk.wipe()
        began = time.time()
        happens(follower.start().is_ready, 20)
        waits.append(round(time.time() - began, 1))
    print("SAID", upstream, mode, slot, is_gone, waits)
    assert max(waits) < 10


@pytest.mark.parametrize("slot_ms", [100, 6000])
@pytest.mark.parametrize("upstream", ["old", "new"])
def test_supplies_go_on_with_no_place_and_after_all_restart(network, release, upstream, slot_ms):
    """Two followers want the upstream's one place. One validator stays down."""
    net = network(4, *by_clock(1000, slot_ms), "--public")
    followers = [net.add_follower(net[:1]) for _ in range(2)]
    net[0].configure(followers=[], other_followers=1)
    net.start(build=release if upstream == "old" else net.build)
    net.up(nodes=followers)
    said = []
    for _ in range(2):
        for _ in range(12):
            for node in followers:
                was_ready = node.is_ready()
                reply = node.offer_supply(block(3000))
                said += [] if reply else [(node, was_ready, reply.json, node.is_ready())]
            time.sleep(2)
        net[3].stop()
        restart(net, net[:3])
        net.wait_ready([*net[:3], *followers])
    print("SAID", upstream, slot_ms, len(said), said[:2])
    assert not said
