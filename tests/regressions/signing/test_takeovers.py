"""A spare that takes over, by a promotion or through etcd, signs no slot that its twin has."""

import time

import pytest

from regressions.signing.twins import (
    BY_CLOCK,
    GRANT_WAIT_S,
    TOLD,
    begin,
    either_guard,
    promote,
    race,
    race_and_promote,
    signs_soon,
    signs_told,
    start_spare,
    take_over,
)
from rig import block, require, until

pytestmark = either_guard


def with_long_slots(network, guard):
    """A takeover fits into a slot. Returns the network, and the spare of validator 0."""
    slot_ms = 6000 if guard == "etcd" else 1000 * GRANT_WAIT_S
    net = begin(network(4, "--slot-ms", slot_ms, "--schedule", 0), guard)
    require(signs_soon(net[0], 3 * net.slot_s), "the active process does not sign")
    spare = start_spare(net[0])
    net[0].wait_ready(3 * net.slot_s)
    return net, spare


def coming_slot(net):
    return int((time.time() + 1 - net.genesis) / net.slot_s) + 1


def assert_refuses_to_its_end(node, slot):
    net = node.network
    left = net.genesis + (slot + 1) * net.slot_s - time.time()
    require(left > 0, "the slot is over before the takeover")
    assert not node.insist(slot, block(100_000), left)
    require(signs_soon(node, 3 * net.slot_s), f"{node} signs no later slot either")


def begin_stream(net, slot):
    """Validator 0 streams a part of a block, which a reader at validator 1 gets."""
    reader, data = net[1].follow_stream(slot, timeout_ms=25_000), block(800_000)
    net[0].open_stream(slot).write(data)
    until(lambda: len(reader.body) > 100_000, 5, "no slice has come")
    return reader, data


def test_the_start_of_a_spare_costs_its_twin_no_turn(network, guard, trigger):
    net = begin(network(4, "--schedule", 0), guard)
    net[0].publish(net.next_turn(net[0]), block())
    if trigger:
        start_spare(net[0])
    assert net[0].offer(net.next_turn(net[0]), block())


@pytest.mark.bug("S1")
@pytest.mark.seconds(150)
def test_a_spare_refuses_the_slot_that_its_cut_off_twin_has_just_signed(network, guard, trigger):
    """In the control the cut comes after the block, so peers have seen its header."""
    net, spare = with_long_slots(network, guard)
    slot = coming_slot(net)
    net.wait_for_slot(slot, offset=-0.2)
    if trigger:
        net.links.cut([net[0]])
    net.wait_for_slot(slot, offset=0.02)
    net[0].publish(slot, block(100_000), wait=None)
    if not trigger:
        time.sleep(0.5)
        net.links.cut([net[0]])
    if guard == "peers":
        take_over(spare)
    assert_refuses_to_its_end(spare, slot)


@pytest.mark.bug("S1")
@pytest.mark.seconds(150)
def test_a_spare_does_not_mislead_the_readers_of_its_dead_twins_stream(network, guard, trigger):
    """In the control the same process starts again."""
    net, spare = with_long_slots(network, guard)
    if not trigger:
        spare.stop()
    net.wait_for_slot(slot := coming_slot(net))
    begin_stream(net, slot)
    net[0].kill()
    assert_refuses_to_its_end(take_over(spare) if trigger else net[0].start(), slot)


@pytest.mark.bug("S15")
def test_nor_those_of_a_stream_that_was_begun_early_before_they_met(network, guard, trigger):
    """In the control the stream's slot has begun before the takeover."""
    net = begin(network(4, *TOLD), guard, slot=5)
    begin_stream(net, 6)
    spare = start_spare(net[0], 5)
    if not trigger:
        net.advance(6)
    net[0].kill()
    take_over(spare).wait_ready()
    net.advance(6)
    assert not spare.offer(6, block(100_000))
    signs_told(spare, 8, 10)


@pytest.mark.bug("S3")
def test_a_host_that_wakes_from_a_suspend_refuses_its_spares_slot(network, guard, trigger):
    """In the control its clocks have gone on. A promoted spare skips the slots that its twin could
    have signed, so it may take a later turn."""
    net = network(4, "--told-slots", "--slot-ms", 1000, "--schedule", "0,1,2,3")
    net[0].clock.virtualize()
    begin(net, guard, slot=4)
    for slot in range(5, 8):
        net.advance(slot)
        net[slot % 4].publish(slot, block(10_000))
    spare = start_spare(net[0], 7)
    time.sleep(3)
    net[0].wait_ready()
    with net[0].clock.machine_paused(clocks_stop=trigger):
        take_over(spare).wait_ready()
        for slot in (8, 12, 16):
            net.advance(slot, [*net[1:], spare])
            if reply := spare.offer(slot, block(10_000), wait="dispersed"):
                break
        require(reply, "the spare does not sign")
    time.sleep(0.2)
    net[0].advance(slot)
    assert not net[0].offer(slot, block(10_000))


@pytest.mark.bug("S4")
def test_twins_that_a_partition_leaves_each_with_a_peer_do_not_both_sign(network, guard, trigger):
    net = begin(network(4, *BY_CLOCK, hosts=True), guard)
    spare = start_spare(net[0])
    time.sleep(3)
    if trigger:
        net.links.partition(net[:3], [spare, net[3]])
    race_and_promote(net[0], spare, 20)


@pytest.mark.parametrize(
    ("slot", "untold_s", "replays"),
    [
        pytest.param(6, 8, False, marks=pytest.mark.bug("S12"), id="told late"),
        pytest.param(6, 0, True, marks=pytest.mark.bug("S19"), id="replaying"),
        pytest.param(9, 10, True, marks=pytest.mark.bug("S29"), id="told late and replaying"),
    ],
)
def test_voters_that_restart_do_not_give_a_slot_to_both_twins(
    network, guard, trigger, slot, untold_s, replays
):
    """The active process is cut off as it signs, and the spare's chain is behind. Two peers restart
    cleanly. The control leaves out the replay of their chains, or else the restart."""
    net = begin(network(4, *TOLD), guard, slot=5)
    spare = start_spare(net[0], 5)
    time.sleep(7)
    net.advance(slot, net)
    time.sleep(0.3)
    net.links.cut([net[0]])
    net[0].publish(slot, block(), wait=None)
    restarted, first_told = net[1:3] if trigger or replays else [], 5 if trigger else slot
    for node in restarted:
        node.stop()
    for node in restarted:
        node.start()
        if not untold_s:
            node.advance(first_told)
    take_over(spare)
    time.sleep(untold_s)
    if replays:
        net.advance(first_told, restarted)
        time.sleep(8)
    # The spare gets its grants while the voters are still behind.
    assert not spare.insist(slot, block(), GRANT_WAIT_S - untold_s - 8 * replays)
    net.advance(slot)
    spare.wait_ready()
    assert not spare.offer(slot, block())
    signs_told(spare, slot + 3, 10)


@pytest.mark.bug("S16")
def test_a_spare_that_first_starts_in_a_partition_does_not_sign_beside_its_twin(
    network, guard, trigger
):
    net = begin(network(4, *BY_CLOCK), guard)
    require(signs_soon(net[0], 10), "the active process does not sign")
    spare = net.add_spare(net[0]) if trigger else start_spare(net[0])
    net.links.cut([net[0]])
    spare.start() if trigger else promote(spare)
    require(spare in race([spare, net[0]], GRANT_WAIT_S + 4), "the spare never signs")


@pytest.mark.bug("S17")
def test_a_spare_that_restarts_after_its_takeover_still_refuses_its_twins_slot(
    network, guard, trigger
):
    net = begin(network(4, *TOLD), guard, slot=5)
    spare = start_spare(net[0], 5)
    net.advance(6)
    time.sleep(0.5)
    net.links.cut([net[0]])
    net[0].publish(6, block(), wait=None)
    take_over(spare).wait_ready()
    if trigger:
        spare.restart().advance(6)
    assert not spare.insist(6, block(), 12)
    signs_told(spare, 9, 10)
