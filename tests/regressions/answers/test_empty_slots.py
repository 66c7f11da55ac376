"""The reader of a slot with no block is told *missing*. Only its proposer can abandon a stream."""

import time

import pytest

from regressions.answers.asking import Certified, by_clock, ending
from rig import background, block, in_parallel, until

pytestmark = pytest.mark.seconds(40)


def told(network):
    net = network(4, "--slot-ms", 2000, "--told-slots", "--schedule", 0)
    net.start().advance(1)
    return net.wait_ready()


def assert_unheard(node, slot):
    listed = node.slot_blocks(slot)
    assert listed and (listed["blocks"], listed["unheard"]) == ([], [node.network[0].key]), listed


@pytest.mark.bug("W173")
@pytest.mark.parametrize("following", ["stream", "block"])
def test_a_crash_breaks_a_stream_while_the_next_slot_is_in_use(network, following, trigger):
    net = by_clock(network, 4).up()
    Certified(net[0])
    net.wait_for_slot(slot := net.slot() + 2)
    readers = [background(ending, node, slot, 30_000) for node in net[1:3]]
    net[0].open_stream(slot).write(block(50_000))
    time.sleep(0.6)
    if trigger and following == "block":
        net[0].publish(slot + 1, block(1000))
    elif trigger:
        net[0].open_stream(slot + 1).write(block(50_000))
    time.sleep(0.4)
    net[0].kill()
    net[0].start().wait_ready()
    assert [it.result() for it in readers] + [ending(net[3], slot, 8000)] == ["missing"] * 3
    for node in net:
        assert_unheard(node, slot)

    # A proposer that stays up withdraws its stream when the writer goes away.
    slot = net.next_turn(net[0])
    reader = background(ending, net[1], slot, 30_000)
    slices = net[1].follow_stream(slot, timeout_ms=30_000)
    stream = net[0].open_stream(slot).write(block(50_000))
    until(lambda: len(slices.body) > 1000, 10, "no slice has come", pause=0.01)
    stream.abandon()
    assert reader.result() == "abandoned"


@pytest.mark.bug("W174")
def test_empty_slots_are_answered_after_a_restart_has_undone_a_false_jump(network, trigger):
    net = told(network)
    Certified(net[0], 1)
    if trigger:
        net.advance(100_000)
    time.sleep(5)
    for node in net:
        node.stop()
    net.start()
    for slot in range(2, 160):
        net.advance(slot)
        net.wait_ready()
        time.sleep(0.1)
        if slot % 8 == 0:
            certified = Certified(net[0], slot)
    certified.assert_known(net[:], 0)
    for node in net:
        assert ending(node, 150, 8000) == "missing"
        assert_unheard(node, 150)


@pytest.mark.bug("W175")
def test_many_readers_at_once_get_each_slots_own_answer(network):
    net = told(network)
    for slot in range(1, 104):
        net.advance(slot)
        if slot % 2:
            Certified(net[0], slot)
    for node in net[1:] * 6:
        began = time.monotonic()
        ends = in_parallel(lambda slot, at=node: ending(at, slot, 20_000), range(4, 100))
        assert ends == ["missing", "available"] * 48
        assert time.monotonic() - began < 5, "a reader has waited for a slot that is over"


@pytest.mark.bug("C97")
@pytest.mark.seconds(70)
def test_a_new_disk_beside_a_dead_validator_leaves_no_question_open(network, trigger):
    net = by_clock(network, 4).up()
    Certified(net[0])
    net[3].kill()
    time.sleep(3)
    net[2].kill()
    if trigger:
        net[2].disk.wipe()
    time.sleep(6)
    empty = net.slot()
    net[2].start()
    net.wait_ready(net[:3])
    time.sleep(40)
    Certified(net[0])
    for node in net[:3]:
        assert (node.header("ab" * 32).error, ending(node, empty, 12_000)) == ("missing", "missing")
        assert_unheard(node, empty)


@pytest.mark.bug("C159")
def test_empty_slots_end_while_the_proposers_live_peers_hold_under_a_third(network, trigger):
    net = by_clock(network, 4, slot_ms=200, stakes=[4, 3, 2, 1])
    net.roster.set(retained_slots=100)
    Certified(net.up()[0])
    for node in net[2:] if trigger else net[2:3]:
        node.kill()
    time.sleep(15)
    for node in net[:2]:
        node.wait_ready()
        assert ending(node, slot := net.next_turn(net[0]), 15_000) == "missing"
        assert_unheard(node, slot)
