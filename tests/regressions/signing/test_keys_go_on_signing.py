"""Spares, their takeovers and their ends do not keep a key from signing."""

import statistics
import time
import uuid

import pytest

from regressions.signing.test_twins_at_two_sites import crossed_sites
from regressions.signing.twins import (
    BY_CLOCK,
    TOLD,
    begin,
    either_guard,
    is_active,
    promote,
    race,
    signs_soon,
    stands_by,
    start_spare,
    take_over,
    wait_standby,
)
from rig import block, happens, in_parallel, require, until
from rig.hosts import pose_as

pytestmark = pytest.mark.nightly
ROUNDS = 1000


def change_host(node):
    """Gives a stopped node a new disk, and another socket behind the same address."""
    node.disk.wipe_host()
    node.configure(listen=f"0.0.0.0:{node.port}")


# Takeovers.


@either_guard
@pytest.mark.bug("C101")
def test_spares_that_must_take_over_together_do(network, guard, trigger):
    """Three of four active processes die, and their addresses move. In the control, 15 s apart."""
    net = begin(network(4, *BY_CLOCK), guard, keys=range(3))
    spares = [start_spare(node) for node in net[:3]]
    time.sleep(8)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    for node, spare in zip(net, spares, strict=False):
        node.kill()
        net.links.move_address(node, spare, seen_by={*net[2:], *spares} - {node, spare})
        if not trigger:
            take_over(spare)
            time.sleep(15)
    in_parallel(take_over, spares)
    assert signs_soon(spares[0], 70)


@either_guard
@pytest.mark.bug("C101")
def test_a_spare_takes_over_beside_a_voter_whose_own_spare_is_gone(network, guard, trigger):
    net = begin(network(4, *BY_CLOCK), guard, keys=(0, 1))
    spares = [start_spare(node) for node in net[:2]]
    time.sleep(8)
    if trigger:
        spares[1].stop()
    net[3].kill()
    time.sleep(5)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    net[0].kill()
    assert signs_soon(take_over(spares[0]), 70)


@either_guard
@pytest.mark.bug("C109")
@pytest.mark.parametrize("how", ["hot spare", "new host", "clean stop"])
def test_a_key_behind_nat_moves_while_one_open_validator_is_down(network, guard, trigger, how):
    """Four of ten have addresses. In the control the one that is down has none.

    A new host needs a promotion too, since the last could have two thirds with the absent one."""
    net = network(10, "--slot-ms", 1000, "--schedule", 4)
    net.hide(net[4:])
    begin(net, guard, keys=[4])
    successor = net.add_spare(net[4]) if how == "new host" else start_spare(net[4])
    net[0 if trigger else 9].kill()
    time.sleep(3)
    require(signs_soon(net[4], 10), "validator 4 does not sign")
    net[4].stop() if how == "clean stop" else net[4].kill()
    if how != "clean stop":
        take_over(successor.start() if how == "new host" else successor)
    assert signs_soon(successor, 75)


@pytest.mark.bug("C109")
@pytest.mark.parametrize("to", ["a new host", "a spare", "a new host and back"])
def test_a_clean_move_ends_while_validators_with_little_stake_are_down(network, trigger, to):
    """Those four and the key are two thirds by number. In the control three are down."""
    net = begin(network(7, *BY_CLOCK, stakes=[132] * 3 + [1] * 4))
    successor = start_spare(net[0]) if to == "a spare" else net.add_spare(net[0])
    for node in net[3 if trigger else 4 :]:
        node.kill()
    time.sleep(3)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    net[0].stop()
    if to != "a spare":
        successor.start()
    if to == "a new host and back":
        time.sleep(10)
        successor.stop()
        successor = net[0].start()
    assert signs_soon(successor, 70)


@either_guard
@pytest.mark.bug("C122")
def test_a_spare_becomes_ready_with_half_of_the_validators_behind_nat(network, guard, trigger):
    net = network(6, *TOLD, "--slot-ms", 500, behind_nat=(3, 4, 5) if trigger else (4, 5))
    begin(net, guard, slot=3)
    spare = start_spare(net[0])
    time.sleep(7)
    net[0].stop()
    slots = iter(range(4, 200))
    assert happens(lambda: net.advance(next(slots)) or spare.is_ready(), 60, pause=net.slot_s)


@either_guard
@pytest.mark.bug("C77")
def test_a_peers_takeover_costs_a_restarted_proposer_no_slot(network, guard, trigger):
    net = begin(network(4, *TOLD), guard, keys=[1], slot=1)
    spare = start_spare(net[1], 1)
    if trigger:
        net[1].kill()
        take_over(spare).wait_ready()
    net[3].kill()
    for slot in (2, 3, 4):
        net.advance(slot)
        net[0].publish(slot, block())
    net[0].restart()
    net.advance(5)
    assert net[0].insist(5, block(), 45)


@either_guard
@pytest.mark.bug("C78")
def test_a_takeover_in_a_false_slot_does_not_disqualify_a_witness(network, guard, trigger):
    """Every process is restarted with the right slot. Much later, validator 0 gets a new disk."""
    net = begin(network(4, "--told-slots", "--schedule", "0,3"), guard, keys=(1, 2), slot=2)
    spares = [start_spare(node, 2) for node in net[1:3]]
    time.sleep(5)
    if trigger:
        net.advance(1_000_000)
    for node, spare in zip(net[1:3], spares, strict=True):
        node.stop()
        until(lambda it=spare: is_active(it), 20, "the spare does not take over")
        time.sleep(6)
    for node in (net[0], net[3], *spares):
        node.restart().advance(3)
    net.wait_ready([net[0], net[3], *spares])
    for node in net[1:3]:
        node.start().advance(3)
        wait_standby(node)
    for slot in range(4, 40):
        net.advance(slot)
        net[slot % 2 * 3].offer(slot, block(), wait="dispersed")
    net[0].kill()
    net[0].disk.wipe_host()
    net[0].start()

    def is_signed(slot):
        net.advance(slot)
        return net[slot % 2 * 3].offer(slot, block())

    assert any(is_signed(slot) and slot % 2 == 0 for slot in range(40, 60))


@pytest.mark.bug("C157")
@pytest.mark.parametrize(
    "spare_is", ["guarded", "promoted", pytest.param("waiting", marks=pytest.mark.open)]
)
def test_a_failover_beside_30_percent_offline_stops_no_other_key(network, trigger, spare_is):
    """The validator with 41% crashes. The proposer, with 10%, has no spare and no shared guard."""
    net = network(4, *BY_CLOCK, stakes=[10, 41, 19, 30], hosts=True)
    begin(net, "etcd" if spare_is == "guarded" else "peers", keys=[1])
    spare = start_spare(net[1])
    time.sleep(7)
    if trigger:
        net[3].kill()
    time.sleep(2)
    net[0].publish(net.next_turn(net[0]), block())
    net[1].kill()
    if spare_is == "promoted":
        take_over(spare)
    for _ in range(3):
        time.sleep(9)
        reply = net[0].offer(net.next_turn(net[0]), block(), wait="dispersed", timeout_ms=5000)
    assert reply


@pytest.mark.bug("C120")
def test_a_power_cut_costs_one_wait_for_grants_and_no_told_slot(network, trigger):
    """Three of four start again. No name shows that a machine is the same after a reboot, so peers
    wait for 22 s. In the control no machine reboots, and they do not."""
    net = network(4, *TOLD)
    for node in net:
        pose_as(node, uuid.uuid4())
    begin(net, slot=5)
    for node in net:
        node.kill()
        if trigger:
            pose_as(node, uuid.uuid4())
    net.start(nodes=net[:3]).advance(6)
    assert net[0].insist(6, block(), 22 + 3 if trigger else 10)


# Spares that stand by.


@either_guard
@pytest.mark.bug("C75")
def test_a_short_outage_does_not_halt_a_chain_with_rounds_and_spares(network, guard, trigger):
    net = network(4, "--rounds-per-height", ROUNDS)
    begin(net, guard, keys=range(4), slot=ROUNDS, proposer=net[0])
    for height in range(2, 5):
        net.advance(height * ROUNDS, proposer=net[height % 4])
        net.wait_ready()[height % 4].publish(height * ROUNDS, block())
    pairs = [(node, start_spare(node, 4 * ROUNDS)) for node in net]
    time.sleep(5)
    with net.links.cut(net.nodes) if trigger else net.links.drop():
        time.sleep(4)
    time.sleep(10)

    def has_block(slot):
        time.sleep(slot > 5 * ROUNDS)
        net.advance(slot, proposer=net[slot % 4])
        return any([node.offer(slot, block()) for node in pairs[slot % 4]])

    assert any(map(has_block, range(5 * ROUNDS, 5 * ROUNDS + 12)))


@either_guard
@pytest.mark.bug("C79")
def test_a_spare_does_not_hold_told_blocks_until_the_next_tick(network, guard, trigger):
    """The proposer is told each slot 5 ms before its peers."""
    net = begin(network(4, *TOLD, "--slot-ms", 50), guard, slot=1)
    spares, waits = [start_spare(net[0], 1)] if trigger else [], []
    for slot in range(2, 42):
        net.advance(slot, [net[0], *spares])
        time.sleep(0.005)
        net.advance(slot, net[1:])
        waits.append(require(net[0].offer(slot, block(3000)), "a slot is refused").seconds)
        time.sleep(0.04)
    assert statistics.median(waits) < 0.08


@either_guard
@pytest.mark.bug("C132")
def test_a_key_with_a_spare_keeps_the_told_slot_in_which_a_joiner_starts(network, guard, trigger):
    """In the control the joiner starts a slot earlier."""
    net = network(4, *TOLD, stakes=[1, 1, 1, 0], last_slot=12)
    begin(net, guard, slot=10, nodes=net[:3])
    start_spare(net[0], 10)
    net.give(epoch := net.epoch(13, [net[0], net[1], net[3]], schedule=[0]))
    for slot in (11, 12):
        net.advance(slot)
        require(net[0].insist(slot, block(), 20), "validator 0 does not sign")
    net.advance(first := 13 if trigger else 12)
    net[3].start().give(epoch)
    net[3].advance(first)
    time.sleep(10)
    net.advance(13)
    assert net[0].insist(13, block(), 40)


@either_guard
@pytest.mark.bug("O1")
@pytest.mark.seconds(130)
def test_a_founders_spare_does_not_displace_the_process_that_signs(network, guard, trigger):
    """The chain began with validator 0 alone, and in the control with two. Every start draws the
    numbers that break a tie anew, and the spare has a new disk each time."""
    net = network(4, "--slot-ms", 1000, stakes=[1, 0 if trigger else 1, 0, 0])
    net.roster.add(net.epoch(2, net.validators, schedule=[0]))
    begin(net, guard).wait_for_slot(9)
    spare = net.wait_ready().add_spare(net[0])
    for _ in range(12):
        net[0].wait_ready().publish(net.next_turn(net[0]), block(100_000))
        spare.start()
        assert not happens(lambda: stands_by(net[0]), 2)
        spare.stop()
        spare.disk.wipe_host()
        net[0].restart()
        time.sleep(7)


# Spares that are gone.


@pytest.mark.bug("C76")
def test_a_key_that_had_a_spare_keeps_a_slot_in_which_peers_restart(network, trigger):
    net = begin(network(4, *TOLD), slot=1)
    if trigger:
        start_spare(net[0], 1).stop()
    for slot in range(2, 10):
        net.advance(slot)
        net[0].publish(slot, block())
    net.advance(10)
    for node in net[1:3]:
        node.restart().advance(10)
        net.wait_ready()
    assert net[0].insist(10, block(), 45)


@pytest.mark.bug("C121")
def test_and_a_slot_that_begins_in_an_outage(network, trigger):
    net = begin(network(4, *TOLD), slot=5)
    if trigger:
        spare = start_spare(net[0], 5)
        time.sleep(3)
        spare.stop()
    with net.links.cut([net[0]]):
        time.sleep(45)
        net.advance(6)
    assert net[0].insist(6, block(), 60)


@pytest.mark.bug("C125")
def test_and_the_slot_after_a_clean_restart_of_all_its_peers(network, trigger):
    """In the control they are killed."""
    net = begin(network(4, *TOLD), slot=4)
    start_spare(net[0], 4).stop()
    net.advance(5)
    require(net[0].insist(5, block(), 10), "validator 0 does not sign")
    time.sleep(1)
    for node in net[1:]:
        node.stop() if trigger else node.kill()
    net.start(nodes=net[1:]).advance(6)
    assert net[0].insist(6, block(), 50)


@pytest.mark.bug("C105")
def test_a_key_that_had_a_spare_signs_with_one_of_its_two_voters_down(network, trigger):
    """Three of seven validators have addresses."""
    net = network(7, *BY_CLOCK)
    net.hide(net[3:])
    begin(net)
    if trigger:
        spare = start_spare(net[0])
        time.sleep(3)
        spare.stop()
    time.sleep(8)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    net[1].kill()
    assert any(signs_soon(net[0].restart(), 35) for _ in range(2))


def sign_on_a_new_host(network, guard, count, end_spare):
    """Three validators are up. Validator 1's spare ends, and validator 0 gets another host."""
    net = begin(network(count, "--slot-ms", 1000, "--schedule", "0,1"), guard, keys=[1])
    end_spare(start_spare(net[1]))
    for node in net[3:]:
        node.kill()
    time.sleep(4)
    require(signs_soon(net[0], 20) and signs_soon(net[1], 20), "a key does not sign")
    net[0].kill()
    change_host(net[0])
    assert signs_soon(net[0].start(), 80)
    return net


@either_guard
@pytest.mark.bug("C127")
@pytest.mark.parametrize("count", [4, 3])
def test_a_new_host_and_a_peer_whose_spare_has_died_both_sign(network, guard, trigger, count):
    """Three validators are up. In the control the spare is stopped cleanly. Among four, the new
    host's vote counts only once it is promoted: its last host could be voting beside the fourth."""
    net = sign_on_a_new_host(network, guard, count, lambda it: it.kill() if trigger else it.stop())
    if count == 4:
        require(promote(net[0]), "the promotion fails")
        # It then skips the slots that the last host may have voted on.
        net.wait_for_slot(net.slot() + 7)
    assert signs_soon(net[1], 8)


@either_guard
@pytest.mark.open
@pytest.mark.bug("C495")
def test_a_new_hosts_peer_signs_with_no_promotion(network, guard):
    net = sign_on_a_new_host(network, guard, 4, lambda it: it.kill())
    assert signs_soon(net[1], 8)


@pytest.mark.open
@pytest.mark.bug("C494")
@pytest.mark.seconds(150)
def test_a_key_signs_between_crossed_sites_with_no_promotion(network):
    net, spares = crossed_sites(network, "peers", 2)
    assert race([net[0], spares[0]], 120), "neither process signs"


@either_guard
@pytest.mark.bug("C134")
def test_so_do_a_new_host_and_restarted_keys_whose_spares_have_died(network, guard, trigger):
    """In the control those keys are killed, and not stopped."""
    net = begin(network(4, "--slot-ms", 1000, "--schedule", "0,1,3"), guard, keys=(0, 1))
    spares = [start_spare(node) for node in net[:2]]
    time.sleep(5)
    for node in (*spares, net[3]):
        node.kill()
    time.sleep(4)
    for node in net[:2]:
        node.stop() if trigger else node.kill()
    change_host(net[3])
    net[3].start()
    time.sleep(2)
    net.start(nodes=net[:2])
    assert signs_soon(net[0], 60)
    assert signs_soon(net[3], 30)
