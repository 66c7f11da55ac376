"""A drain ends whenever that is safe."""

import time

import pytest

from regressions.chains import ONE_PROPOSER, first_block
from regressions.steps import (
    by_clock,
    change_roster,
    drains,
    in_a_loop,
    is_safe_to_wipe,
    replace_disk,
    restart,
    told,
    walk,
)
from rig import background, block, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]


def half_send(net, publishes=True):
    """Node 0 has a slow uplink, is killed while it sends a block, and stays down."""
    net[0].start("--max-up-mbps", 1)
    net.start(nodes=net[1:]).advance(1)
    net.wait_ready()
    root = net[0].publish(1, block(4_000_000), wait=None) if publishes else "0" * 64
    time.sleep(8)
    net[0].kill()
    time.sleep(15)
    if publishes:
        require(net[1].custody(root) and net[1].get(root) == "missing", "it was not half sent")
    return root


@pytest.mark.bug("C141")
def test_with_a_half_sent_block(network, trigger):
    net = network(5, *ONE_PROPOSER)
    root = half_send(net, trigger)

    def chunks(node):
        return set(node.call(f"/v1/blocks/{root}/custody")["chunks"])

    own = chunks(net[1])
    assert drains(net[1], 90)
    assert sum(own <= chunks(it) for it in net[2:]) >= 2


@pytest.mark.bug("C155")
def test_with_a_half_sent_block_behind_nat(network, trigger):
    net = network(5, *ONE_PROPOSER)
    net.hide(net[1:4] if trigger else net[1:2])
    half_send(net)
    assert drains(net[1], 90)


@pytest.mark.bug("C91")
def test_behind_nat_with_sole_copies(network, trigger):
    net = network(7, "--slot-ms", 1000)
    net.hide(net[2:] if trigger else [])
    net.up()
    roots = [net[6].supply(block(size)) for size in [2_000_000] + [1000] * 100]
    assert drains(net[6], 45)
    assert all(sum(bool(it.custody(root)) for it in net[:6]) >= 3 for root in roots)


@pytest.mark.bug("C136")
def test_beside_a_liar_that_names_a_later_slot(network, liar, trigger):
    net = network(6, *told(100, 250))
    if trigger:
        print("slot 800", file=liar(net[5:], 90).process.stdin, flush=True)
    net.up(nodes=net[:5]).advance(1)
    time.sleep(1)
    net[3].supply(block(5000))
    chain = background(walk, net, range(2, 58))
    time.sleep(2)
    is_drained = drains(net[3], 12)
    chain.result()
    assert is_drained


@pytest.mark.bug("C96")
def test_at_a_leaver_that_was_stopped_before_its_supply_had_a_slot(network, trigger):
    net = network(5, *told(100)).up()
    change_roster(net, "--remove", net[4].key, "--at-slot", 40)
    walk(net, range(1, 18))
    net[4].supply(block(5000))
    walk(net, [] if trigger else range(18, 33))
    net[4].stop()
    walk(net, range(33, 300))
    drains(net[4].start(), 5)
    walk(net, range(300, 550))
    assert drains(net[4], 20)


@pytest.mark.bug("C95")
@pytest.mark.parametrize("change", ["lowered_for_a_while", "lowered_at_one_node", "raised"])
def test_if_peers_would_keep_its_blocks_as_long(network, trigger, change):
    flags = ("--told-slots", "--slot-ms", 100) if change == "raised" else told(1000)
    net = network(4, *flags).up()
    walk(net, range(1, 5))
    net[1].supply(block(50_000))
    walk(net, range(5, 25))
    retained = (20_000 if change == "raised" else 100) if trigger else None
    restart(net, [net[1]] if change == "lowered_at_one_node" else None, retained)
    walk(net, range(25, 65))
    if change == "lowered_for_a_while":
        restart(net, retained=1000)
    walk(net, range(65, 100))
    assert drains(net[1], 30)


@pytest.mark.bug("C87")
def test_after_a_restart_while_two_of_five_are_down(network, trigger):
    net = network(5, "--slot-ms", 1000).up()
    net[0].supply(b"sole copy")
    net[3].kill()
    net[4].kill()
    if trigger:
        net[0].restart()
    assert drains(net[0], 45)


@pytest.mark.bug("C64")
def test_with_a_supply_that_came_while_two_of_five_are_down(network, trigger):
    net = network(5, *ONE_PROPOSER)
    first_block(net)
    if not trigger:
        net[0].supply(b"sole copy")
    time.sleep(3)
    net[3].kill()
    net[4].kill()
    if trigger:
        net[0].supply(b"sole copy")
    assert drains(net[0], 60)


@pytest.mark.bug("C39")
@pytest.mark.parametrize("through", ["the_api", "the_command"])
def test_once_the_nodes_own_chain_has_stopped(network, trigger, through):
    net, slots = network(4, *told(100, 200), "--schedule", "0,1,2").up(), iter(range(1, 1000))
    size, wait = (2000, None) if through == "the_api" else (5000, "dispersed")

    def play():
        slot = next(slots)
        net.advance(slot, net[:3] if trigger and slot > 120 else None)
        net[slot % 3].publish(slot, block(size), wait=wait)
        time.sleep(0.2)

    for _ in range(130):
        play()
    if through == "the_api":
        require(net[3].begin_drain())
        assert any(play() or is_safe_to_wipe(net[3]) for _ in range(131, 400))
    else:
        in_a_loop(net, play, 0)
        assert drains(net[3], 70)


@pytest.mark.bug("C39")
def test_on_a_full_disk_after_a_short_outage(network, trigger):
    net = network(4, "--schedule", 0, "--slot-ms", 1000, stakes=[1, 2, 2, 1]).up()
    in_a_loop(net, lambda: net[0].offer(net.next_turn(net[0]), block(100_000)), 0)
    time.sleep(3)
    net[3].supply(block(10_000))
    net[3].disk.limit_files()
    time.sleep(4)
    if trigger:
        with net.links.cut([net[3]]):
            time.sleep(7)
    time.sleep(5)
    assert drains(net[3], 90)


@pytest.mark.bug("C39")
def test_at_a_leaver_whose_blocks_have_all_expired(network, trigger):
    net = network(5, "--schedule", 0, *by_clock(100, 200)).up()
    leaves = net.slot() + 25
    change_roster(net, "--remove", net[4].key, "--at-slot", leaves)
    net.reach(leaves - 5)
    net[0].publish(leaves - 5, block(5000))
    net.reach(leaves + (130 if trigger else 10))
    assert drains(net[4], 70)


@pytest.mark.bug("C41")
def test_after_an_earlier_disk_died_during_its_drain(network, trigger):
    net = network(4, "--schedule", 0, "--slot-ms", 1000)
    node = net[3].start("--max-up-mbps", 20)
    net.start(nodes=net[:3]).wait_ready()
    for _ in range(30):
        node.supply(block(500_000))
    require(not trigger or not drains(node, 3), "the drain has ended")
    node.kill()
    node.disk.wipe()
    node.start().wait_ready(70)
    time.sleep(20)
    node.supply(block(5000))
    assert drains(node, 70)


@pytest.mark.bug("C92")
def test_for_the_third_time_with_bytes_that_are_supplied_again(network, trigger):
    net, data = network(3, *told(200)).up(), block(1000)
    for first in (1, 136, 271):
        net[0].supply(data if trigger else block(1000))
        walk(net, range(first, first + 5))
        assert drains(net[0], 20)
        replace_disk(net[0])
        walk(net, range(first + 5, first + 135))
        net[0].wait_ready()
