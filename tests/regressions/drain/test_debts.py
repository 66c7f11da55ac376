"""A drain hands over every block that the node owes, for as long as it owes it.

With its trigger, a case may also pass by a drain that does not end. In its control the drain must.
"""

import time

import pytest

from regressions.steps import (
    drains,
    gets,
    is_safe_to_wipe,
    patiently,
    ready,
    replace_disk,
    restart,
    start_together,
    told,
    walk,
)
from rig import Node, block, happens, in_parallel, require, until


@pytest.mark.bug("L27")
@pytest.mark.parametrize("is_calm", [False, True], ids=["two_down", "calm"])
def test_a_drain_remembers_a_block_whose_bytes_are_published_again(network, trigger, is_calm):
    """An idle chain publishes the same bytes in each slot. With two nodes down, only a quarter of
    the stake can take the block over. In the control the later slots have other bytes."""
    net, idle = network(4, "--told-slots", "--schedule", 1), b"no transactions"
    node, proposer = net[:2]
    # No other proposer signs with two of its three voters down.
    proposer.configure(guard="local")
    net.up().advance(1)
    proposer.publish(1, idle)
    for peer in [] if is_calm else net[2:]:
        peer.kill()
    net.advance(2)
    root = proposer.publish(2, idle, wait=None)
    path = f"/v1/blocks/{root}/custody"
    until(lambda: node.call(path).json.get("slot") == 2, 10, "the block is not confirmed")
    confirmed = node.custody(root)
    require(node.begin_drain())
    require(is_calm or not happens(lambda: is_safe_to_wipe(node), 4), "the drain ended at once")

    for slot in range(3, 13):
        net.advance(slot)
        proposer.publish(slot, idle if trigger else block(15), wait=None)
        time.sleep(0.3)
    time.sleep(2)
    listed = node.custody(root)
    assert listed is None or listed >= confirmed
    assert is_calm or not is_safe_to_wipe(node)


@pytest.mark.bug("L27")
def test_a_draining_node_goes_on_listing_a_block_that_is_published_again(network, trigger):
    """The control publishes other bytes."""
    net, data = network(4, "--told-slots", "--schedule", 0, "--slot-ms", 500).up(), block(3000)
    net.advance(1)
    node, root = net[3], net[0].publish(1, data)
    until(lambda: node.custody(root), 10, "the block is not confirmed")
    require(node.begin_drain())
    for slot in range(2, 13):
        net.advance(slot)
        net[0].publish(slot, data if trigger else block(3000))
        time.sleep(0.5)
        assert node.custody(root) != 0


@pytest.mark.bug("L29")
def test_a_drain_after_a_false_slot_keeps_a_sole_copy(network, trigger):
    """In slot 5 the node alone is told slot 5000."""
    net = network(4, "--told-slots", "--schedule", 0, "--retained-slots", 100).up()
    for slot in range(1, 6):
        net.advance(slot)
        net[0].publish(slot, block(3000))
    node, root = net[3], net[3].supply(block(100_000))
    time.sleep(2)
    if trigger:
        node.advance(5000)
    time.sleep(1)
    if not drains(node, 30):
        assert trigger
        return
    replace_disk(node)
    net.advance(6)
    require(node.swell("status", "--wait-ready", 60).returncode == 0, "the node is not ready")
    assert gets(net[0], root)


@pytest.mark.bug("L60")
def test_a_drain_remembers_its_debts_through_its_peers_false_slot(network, trigger):
    """Two of four are told slot 5000, and are restarted in the right one. The drain begins in
    between."""
    net = network(4, *told(100, slot_ms=1000)).up()
    walk(net, range(1, 4))
    node, root = net[3], net[3].supply(block(50_000))
    walk(net, range(4, 7))
    net.advance(5000 if trigger else 6, net[:2])
    time.sleep(4)
    drains(node, 5)
    restart(net, net[:2])
    walk(net, range(7, 27))
    ready(*net[:3])
    if not drains(node, 20):
        assert trigger
        return
    replace_disk(node)
    walk(net, range(27, 30))
    assert gets(net[2], root)


@pytest.mark.parametrize(
    ("drain_slot", "last_slot"),
    [
        pytest.param(250, 299, marks=pytest.mark.bug("L50")),
        pytest.param(35, 299, marks=pytest.mark.bug("L50")),
        pytest.param(45, 245, marks=pytest.mark.bug("L55")),
    ],
)
def test_a_supply_from_before_a_lowered_retention_outlasts_a_drain(
    network, trigger, drain_slot, last_slot
):
    """It is owed for 1,000 slots, and all restart with 100. In the control the retention stays."""
    net = network(4, *told(1000)).up()
    walk(net, range(1, 5))
    node, root = net[1], net[1].supply(block(50_000))
    walk(net, range(5, 25))
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(25, drain_slot))
    ready(*net)
    require(node.custody(root), "the restart has lost the block")
    if not drains(node, 20):
        assert trigger
        return
    replace_disk(node)
    walk(net, range(drain_slot, last_slot + 1))
    assert gets(net[0], root)


@pytest.mark.bug("L57")
def test_a_supply_that_was_promised_for_ten_minutes_outlasts_a_drain(network, trigger):
    """The chain is fast, and all restart with `retained_slots = 100`, which promises no time.
    In the control the retention stays."""
    net = network(4, "--told-slots").up()
    walk(net, range(1, 5), pause=0.06)
    node, root = net[1], net[1].supply(block(50_000))
    walk(net, range(5, 35), pause=0.06)
    restart(net, retained=100 if trigger else None)
    walk(net, range(35, 185), pause=0.06)
    ready(*net)
    node.custody(root)
    if not drains(node, 20):
        assert trigger
        return
    replace_disk(node)
    walk(net, range(185, 215), pause=0.06)
    assert gets(net[0], root)


@pytest.mark.bug("L68")
def test_a_supply_that_named_a_slot_far_ahead_outlasts_a_drain(network, trigger):
    """The chain is in slot 150, and has told its nodes only slot 1. In the control they are told
    slot 150 before the supply."""
    net, untold = network(4, *told(100, slot_ms=50)).up(), 2 if trigger else 151
    walk(net, range(1, untold))
    node, root = net[1], net[1].supply(block(50_000), slot=150)
    time.sleep(3)
    if is_safe := drains(node, 15):
        node.stop()
        node.disk.wipe()
    walk(net, range(untold, 161))
    time.sleep(3)
    if is_safe:
        node.start()
        net.advance(160)
        node.wait_ready()
    assert gets(node, root)
    assert is_safe or drains(node, 15)


@pytest.mark.bug("L71")
def test_a_named_slot_that_only_the_draining_node_is_told_outlasts_the_drain(network, trigger):
    """The supply names slot 150, and the other nodes stay in slot 1 until the drain has ended.
    In the control all are told the slots."""
    net = network(4, *told(100, slot_ms=50)).up()
    net.advance(1)
    node, root = net[1], net[1].supply(block(50_000), slot=150)
    time.sleep(3)
    drains(node, 6)
    walk(net, range(2, 151), [node] if trigger else None)
    if is_safe := drains(node, 15):
        node.stop()
        node.disk.wipe()
    walk(net, range(2 if trigger else 151, 161), [net[0], *net[2:]])
    time.sleep(3)
    if is_safe:
        node.start()
    net.advance(160)
    assert gets(node.wait_ready(), root)
    assert is_safe or drains(node, 15)


@pytest.mark.bug("L27")
def test_a_drain_remembers_a_block_that_is_published_eight_more_times(network, trigger):
    """Half of the stake is away. A small proposer's block is certified by the one other validator
    that is up, which then drains. The proposer dies after the wipe. In the control the bytes are
    published only seven more times."""
    net = network(4, "--proposers-per-slot", "all", "--slot-ms", 500, stakes=[40, 10, 25, 25])
    node, proposer, *away = net
    # No other proposer goes on signing with most of its voters away.
    proposer.configure(guard="local")
    net.up()
    time.sleep(4)
    in_parallel(Node.kill, away)
    data, first = block(2000), net.slot()
    root = patiently(lambda: proposer.offer(first, data, wait="dispersed")).root
    require(node.begin_drain())
    for slot in range(first + 1, first + (9 if trigger else 8)):
        net.reach(slot)
        patiently(lambda: proposer.offer(slot, data))
    if not happens(lambda: is_safe_to_wipe(node), 10):
        start_together(away)
        until(lambda: is_safe_to_wipe(node), 60, "the drain does not end")

    node.kill()
    node.disk.wipe()
    proposer.kill()
    start_together(it for it in (node, *away) if not it.is_running)
    net.wait_ready(net.running)
    assert all(in_parallel(lambda it: gets(it, root), net.running))
