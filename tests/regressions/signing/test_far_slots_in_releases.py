"""A release leaves out a slot that is far ahead, so nobody may inherit that slot's mark."""

import time

import pytest

from regressions.signing.twins import TOLD, begin, copy_to_new_host, start_spare, wait_standby
from regressions.steps import restart
from rig import block, require, until
from rig.disks import Fault

pytestmark = pytest.mark.bug("S70")


def sign_alone_and_crash(net, slot):
    """Validator 0 gets its votes, loses its network, signs, and crashes before it has saved the
    block. A plain kill does the same in about half of the runs."""
    net[0].advance(slot)
    time.sleep(1)
    with net.links.cut([net[0]]):
        net[0].disk.fail(Fault.FROZEN, ".custody")
        require(net[0].insist(slot, block(), 5), "validator 0 does not sign")
        net[0].kill()
    net[0].disk.mend()


def move(node, slot):
    """The node restarts in this slot, is stopped cleanly, and gets a new host."""
    node.start().advance(slot)
    time.sleep(4)
    require(node.stop() == 0, "the node does not stop cleanly")
    node.disk.wipe_host()
    node.start()


def signs(net, slot):
    net.advance(slot)
    reply = net[0].insist(slot, block(), 8)
    print(reply)
    return reply


def test_a_clean_stop_in_a_replay_frees_no_signed_slot(network, trigger):
    """All are in slot 150. Validator 0's chain replays from slot 5, or in the control from 100."""
    net = begin(network(4, *TOLD), slot=149)
    net.advance(150)
    sign_alone_and_crash(net, 150)
    move(net[0], 5 if trigger else 100)
    assert not signs(net, 150)


def test_a_clean_move_frees_no_far_slot_that_the_chain_has_walked_to(network, trigger):
    """Validator 0's chain alone passes each slot up to 150. In the control it jumps there."""
    net = begin(network(4, *TOLD), slot=4)
    for slot in range(5, 150) if trigger else ():
        net[0].advance(slot)
        time.sleep(0.15)
    sign_alone_and_crash(net, 150)
    move(net[0], 5)
    assert not signs(net, 150)


def test_a_far_slot_hides_no_nearer_one_from_a_release(network, trigger):
    """Validator 0 has signed slot 50, and then slot 1,000, which the control leaves out."""
    net = begin(network(4, *TOLD), slot=4)
    sign_alone_and_crash(net, 50)
    if trigger:
        net[0].start().advance(5)
        time.sleep(3)
        sign_alone_and_crash(net, 1000)
    move(net[0], 5)
    assert not signs(net, 50)


@pytest.mark.parametrize("kind", ["block", "stream"])
def test_a_handover_in_a_replay_frees_no_signed_slot(network, trigger, kind):
    """No file is lost. As above, but the clean stop hands the key to a hot spare."""
    net = begin(network(4, *TOLD), slot=149)
    spare = start_spare(net[0], 149)
    net.advance(150)
    if kind == "block":
        sign_alone_and_crash(net, 150)
    else:
        time.sleep(1)
        with net.links.cut([net[0]]):
            net[0].open_stream(150).write(block(1_000_000))
            time.sleep(0.5)
            require(net[0].offer(150, block()).status == 409, "the stream has not begun")
            net[0].kill()
    net[0].start().advance(5 if trigger else 100)
    time.sleep(6)
    require(net[0].stop() == 0, "the node does not stop cleanly")
    reply = spare.insist(150, block(), 8)
    print(reply)
    assert not reply


def test_a_block_for_the_next_height_hides_no_signed_round_from_a_release(network, trigger):
    """Validator 0 signs round 5 of height 5, and but for the control the next height's first
    round. After its crash, its chain begins height 5 again."""
    net = network(4, "--rounds-per-height", 1000)
    node = begin(net, slot=5000, proposer=net[1])[0]
    net.advance(5005, proposer=node)
    require(node.call("/v1/slots/6000/proposer", {"key": node.key}))
    time.sleep(1)
    with net.links.cut([node]):
        node.disk.fail(Fault.FROZEN, ".custody")
        for slot in (5005, 6000) if trigger else (5005,):
            require(node.insist(slot, block(), 5), f"validator 0 does not sign slot {slot}")
        node.kill()
    node.disk.mend()
    move(node, 5000)
    node.advance(5005, proposer=node)
    reply = node.insist(5005, block(), 8)
    print(reply)
    assert not reply


def test_a_clean_stop_under_a_slow_clock_frees_no_signed_slot(network, trigger):
    """Slots follow the clock. After the crash, validator 0's is a minute behind."""
    net = network(4, "--slot-ms", 6000, "--schedule", 0)
    net.set_genesis(100)
    net[0].clock.virtualize()
    net.up()
    spare = net.add_spare(net[0]).start()
    until(lambda: spare.status()["standby"], 20, "the spare does not stand by")
    slot = net.next_turn(net[0])
    with net.links.cut([net[0]]):
        net[0].disk.fail(Fault.FROZEN, ".custody")
        require(net[0].insist(slot, block(), 2), "validator 0 does not sign")
        net[0].kill()
    net[0].disk.mend()
    net[0].clock.skew(-60 if trigger else 0)
    net[0].start()
    time.sleep(3)
    require(net[0].stop() == 0, "the node does not stop cleanly")
    reply = spare.insist(slot, block(), 5)
    print(reply)
    assert not reply


@pytest.mark.bug("S401")
def test_a_host_that_stands_by_frees_no_round_behind_an_early_block(network, trigger):
    """Validator 0 signs round 5 of height 5, and but for the control the next height's first
    round. After its crash, its chain begins height 5 again. Its guard file then fails, so it
    yields the key to its spare."""
    net = network(4, "--rounds-per-height", 1000)
    node = begin(net, slot=5000, proposer=net[1])[0]
    spare = start_spare(node, 5000)
    net.advance(5005, proposer=node)
    require(node.call("/v1/slots/6000/proposer", {"key": node.key}))
    time.sleep(1)
    with net.links.cut([node]):
        node.disk.fail(Fault.FROZEN, ".custody")
        require(node.insist(5005, block(), 5), "validator 0 does not sign")
        if trigger:
            require(node.insist(6000, block(), 5), "validator 0 does not sign early")
        node.kill()
    node.disk.mend()
    node.start().advance(5000)
    wait_standby(spare)
    time.sleep(4)
    node.disk.fail(Fault.WRITES | Fault.SYNCS, "guard")
    require(node.call("/v1/slots/5001/proposer", {"key": node.key}))
    require(node.offer(5001, block()).error == "disk_failed", "the guard file works")
    wait_standby(node)
    time.sleep(2)
    spare.advance(5005, proposer=node)
    assert not spare.insist(5005, block(), 8)


@pytest.mark.bug("S403")
def test_a_release_covers_a_slot_that_has_left_the_guards_list(network, trigger):
    """Validator 0's chain has jumped to slot 100. It restarts, and signs 60 slots, or in the
    control 20."""
    net = begin(network(4, *TOLD), slot=4)
    sign_alone_and_crash(net, 100)
    net[0].start()
    last = 65 if trigger else 25
    for slot in range(5, last + 1):
        net.advance(slot)
        require(net[0].insist(slot, block(2000), 5), f"validator 0 does not sign slot {slot}")
    net[0].kill()
    move(net[0], last)
    time.sleep(1)
    assert not signs(net, 100)


@pytest.mark.bug("S404")
def test_a_replay_after_a_handover_frees_no_signed_slot(network, trigger):
    """All are in slot 150 until the key has moved. All then restart, and the chain replays from
    slot 5, or in the control from slot 100."""
    net = begin(network(4, *TOLD), slot=149)
    node = start_spare(net[0], 149)
    net.advance(150)
    sign_alone_and_crash(net, 150)
    net[0].start().advance(150)
    time.sleep(6)
    require(net[0].stop() == 0, "the node does not stop cleanly")
    require(not node.insist(150, block(), 3), "the slot is free before the replay")
    # Each node is told its slot before it has a link.
    with net.links.cut(net.nodes):
        restart(net)
        net.advance(5 if trigger else 100)
    node.insist(5 if trigger else 100, block(), 8)
    net.advance(150)
    assert not node.insist(150, block(), 8)


@pytest.mark.bug("S405")
@pytest.mark.parametrize("then", ["the directory moves", "the second file is lost"])
def test_a_slot_that_only_the_second_file_has_stays_refused(network, trigger, then):
    """After its crash, validator 0 starts on an empty data directory. The control keeps the old."""
    net = begin(network(4, *TOLD), slot=4)
    node = net[0]
    net.advance(5)
    sign_alone_and_crash(net, 5)
    if trigger:
        node.disk.wipe()
    node.start().advance(5)
    node.wait_ready()
    time.sleep(2)
    require(node.stop() == 0, "the node does not stop cleanly")
    if then == "the directory moves":
        node = copy_to_new_host(node)
    else:
        node.disk.wipe_beside_key()
    node.start().advance(5)
    time.sleep(1)
    assert not node.insist(5, block(), 8)
