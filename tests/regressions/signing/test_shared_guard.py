"""With etcd as its guard a key signs each slot once, whatever befalls its processes or etcd."""

import itertools
import random
import threading
import time

import pytest

from regressions.signing.guarded import (
    guarded,
    seconds_until_certified,
    signing,
    standing_by,
    wait_for_a_slice,
)
from rig import background, block, happens, in_parallel, require, until

pytestmark = pytest.mark.second_signature

CLOCK = ("--slot-ms", 250)


def takeover_s(network, successor, count, offline):
    net, _ = guarded(network, count, *CLOCK)
    heir = net.add_spare(net[0])
    if successor == "spare":
        standing_by(heir)
    for node in net[count - offline :]:
        node.kill()
    require(seconds_until_certified(net, net[0], time.monotonic()) < 30)
    began = time.monotonic()
    net[0].kill()
    if successor == "new_host":
        heir.start()
    took = seconds_until_certified(net, heir, began)
    print(f"the {successor} had a block certified {took:.2f} s after the crash")
    return took


SLOW = [pytest.mark.open, pytest.mark.nightly, pytest.mark.bug("C179")]


@pytest.mark.parametrize(
    ("count", "offline"), [(4, 0), pytest.param(10, 3, marks=SLOW), pytest.param(20, 6, marks=SLOW)]
)
@pytest.mark.parametrize("successor", ["spare", "new_host"])
def test_a_crashed_node_is_replaced_within_five_seconds(network, successor, count, offline):
    assert takeover_s(network, successor, count, offline) < 5


@pytest.mark.parametrize(("count", "offline"), [(10, 3), (20, 6)])
@pytest.mark.parametrize("successor", ["spare", "new_host"])
def test_one_that_must_dial_many_voters_takes_under_ten(network, successor, count, offline):
    """The cap of the last host's block allows about three handshakes a second."""
    assert takeover_s(network, successor, count, offline) < 10


def test_a_clean_stop_hands_the_lease_over_at_once(network):
    net, _ = guarded(network, 4, *CLOCK)
    spare = standing_by(net.add_spare(net[0]))
    assert not signing(spare)["needs_promotion"] and spare.swell("promote").returncode == 1
    net[0].stop()
    assert seconds_until_certified(net, spare, time.monotonic()) < 2.5


@pytest.mark.parametrize("is_stream", [False, True], ids=["block", "open_stream"])
def test_a_paused_machine_refuses_the_slot_that_its_clone_has_signed(network, is_stream):
    """The original's clocks stand still, so it still has its lease, its evidence and its votes when
    it wakes. It hears no peer then. The clone leaves it the slot that it has claimed, and signs a
    later one."""
    net, _ = guarded(network)
    original = net[0]
    original.publish(1, block())
    net.advance(2)
    clone = net.add_clone(original)
    if is_stream:
        stream = original.open_stream(2).write(block(300_000))
        wait_for_a_slice(net[1], 2)
    with original.clock.machine_paused():
        clone.start().advance(2)
        first = clone.wait_ready().offer(2, block())
        net.advance(4, [clone, *net[1:]])
        later = clone.insist(4, block(), 10)
        net.links.cut([original])
    stream.finish() if is_stream else original.offer(2, block())
    original.advance(4)
    assert not first and "an earlier process may have signed" in first["message"]
    assert later and not original.offer(4, block())


def test_a_clone_of_an_open_stream_leaves_the_slot_to_its_original(network):
    net, _ = guarded(network)
    original = net[0]
    stream = original.open_stream(1).write(block(300_000))
    wait_for_a_slice(net[1], 1)
    clone = net.add_clone(original)
    clone.start().advance(1)
    replies = in_parallel(lambda call: call(), [stream.finish, lambda: clone.offer(1, block())])
    assert [bool(reply) for reply in replies] == [True, False]


def test_a_restored_node_refuses_what_no_peer_has_seen(network):
    net, _ = guarded(network)
    node = net[0]
    backup = node.disk.back_up()
    with net.links.cut([node]):
        node.publish(1, block(), wait=None)
        node.kill()
    node.disk.restore(backup)
    node.start().advance(1)
    assert "an earlier process may have signed" in node.wait_ready().offer(1, block())["message"]
    net.advance(3)
    assert node.offer(3, block())


def test_a_node_that_has_its_votes_refuses_what_only_etcd_has(network):
    """A clone of the process's memory has its votes too, and may publish first."""
    net, etcd = guarded(network)
    net[0].publish(1, block())
    names = etcd.must("get", "--prefix", "--keys-only", "/swell/").split()
    etcd.must("put", next(name for name in names if "/slots/" in name)[:-1] + "2", "00" * 32)
    net.advance(2)
    assert "given slot 2 to another block" in net[0].offer(2, block())["message"]


def test_a_node_that_is_cut_off_from_etcd_skips_its_turns_and_does_all_else(network):
    net, etcd = guarded(network)
    net.give(net.epoch(3, net, schedule=[1]))
    node, data = net[0], block()
    etcd.cut([node])
    first = node.offer(1, data)
    assert first.error == "guard_unavailable" and first.seconds < 6
    assert "out of reach" in first["message"] and "out of reach" in signing(node)["guard_fault"]
    assert node.open_stream(2).write(data).finish().error == "guard_unavailable"
    etcd.heal()
    until(lambda: not signing(node)["guard_fault"], 10, "etcd is not back")
    assert node.offer(1, block()).error == "already_signed" and node.offer(1, data)

    etcd.cut([node])
    net[3].kill()
    for slot in (3, 4):
        node.restart()
        net.advance(slot)
        data = block(200_000)
        # Without node 0's receipt there is no certificate.
        reply = net[1].insist(slot, data, 20, wait="dispersed")
        assert reply and node.get(reply.root) == data


@pytest.mark.parametrize("fault", ["hang", "kill", "isolate"])
def test_one_member_of_etcd_costs_no_turn(network, fault):
    net, etcd = guarded(network)
    slots = itertools.count(1)
    for member in etcd.members:
        is_leader = member is etcd.leader()
        etcd.isolate(member) if fault == "isolate" else getattr(member, fault)()
        for _ in range(3):
            net.advance(slot := next(slots))
            reply = net[0].offer(slot, block())
            assert reply and (is_leader or reply.seconds < 1), (member.name, is_leader, reply)
        {"hang": member.resume, "kill": member.start, "isolate": etcd.heal}[fault]()
        until(
            lambda it=member: not etcd.ctl("get", "a", member=it).returncode, 20, "it is not back"
        )
        time.sleep(2)


def test_the_side_of_a_partition_that_has_most_of_etcd_signs(network):
    net, etcd = guarded(network, 7)
    active, spare = net[0], standing_by(net.add_spare(net[0]), 1)
    minority = etcd.leader()
    etcd.isolate(minority)
    etcd.cut([active], [member for member in etcd.members if member is not minority])
    etcd.cut([spare], [minority])
    net.links.partition([active, net[1]], [spare, *net[2:]])
    assert not active.offer(1, block())
    net.advance(2)
    assert not active.offer(2, block())
    # The active node had claimed the first two slots.
    net.advance(3)
    assert spare.insist(3, block(), 20) and not active.offer(3, block())


@pytest.mark.seconds(70)
def test_three_processes_of_a_key_race_for_every_slot_through_faults(network):
    net, etcd = guarded(network, 4, *CLOCK)
    twins = [net[0], *(net.add_spare(net[0]) for _ in range(2))]
    for twin in twins[1:]:
        twin.clock.virtualize()
        standing_by(twin)
    draw, is_over, signed = random.Random(1), threading.Event(), {}

    def offer(twin, slot):
        if root := twin.offer(slot, block(), seconds=8).root:
            signed.setdefault(slot, set()).add(root)

    def race():
        while not is_over.wait(net.slot_s):
            offers.extend(background(offer, twin, net.slot()) for twin in twins)

    def roll_back(twin):
        snapshot = twin.disk.snapshot()
        time.sleep(1)
        twin.kill()
        twin.disk.roll_back(snapshot)
        twin.start()

    def split(twin):
        net.links.partition([twin, net[1]], [*(it for it in twins if it is not twin), *net[2:]])

    def pause(twin):
        with twin.paused():
            time.sleep(4)

    faults = [
        lambda twin: etcd.cut([twin]),
        split,
        lambda _: etcd.isolate(etcd.leader()),
        roll_back,
        pause,
    ]
    offers, racing = [], background(race)
    for fault in draw.sample(faults * 2, 10):
        fault(next((it for it in twins if signing(it)["role"] == "active"), twins[0]))
        time.sleep(4)
        etcd.heal()
        net.links.heal()
    healed_in = net.slot()
    recovers = happens(lambda: max(signed, default=0) > healed_in + 8, 20)
    is_over.set()
    for call in [racing, *offers]:
        call.result()
    assert not {slot: roots for slot, roots in signed.items() if len(roots) > 1}
    assert recovers and len(signed) > 40


def test_a_stream_is_not_signed_once_its_mark_has_been_replaced(network):
    """A clone of the process's memory has the stream's mark, and may end the stream first."""
    net, etcd = guarded(network)
    stream = net[0].open_stream(1).write(block(300_000))
    wait_for_a_slice(net[1], 1)
    names = etcd.must("get", "--prefix", "--keys-only", "/swell/").split()
    etcd.must("put", next(name for name in names if "/slots/" in name), "00" * 32)
    assert "to another block" in stream.finish()["message"]
