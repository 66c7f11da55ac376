"""A disk that fails for a while must cost no confirmed data."""

import os
import threading
import time

import pytest

from regressions.steps import DENIALS, begun, by_clock, cut_tail, fail_store, flip_bit, ready, told
from rig import Fault, block, happens, require, until


@pytest.mark.bug("L37")
@pytest.mark.seconds(70)
def test_one_failed_read_at_a_start_deletes_no_supply(network, trigger):
    """An expired block is supplied again, twice. A compaction then moves its chunks to a later
    segment than the one with its pin. The node restarts, and the pin's segment fails to read for
    half a second. In the control it reads well."""
    net, retention_s = network(4, "--slot-ms", 300, "--retained-slots", 100).up(), 30
    node, data = net[0], block(100_000)
    net.wait_for_slot(0, offset=1)
    root = node.supply(data)
    until(lambda: node.chunk(root).status == 404, 3 * retention_s, "the block did not expire")

    # The chain supplies the old block beside a larger one, and once more before both expire.
    node.supply(block(600_000))
    node.supply(data)
    time.sleep(retention_s - 2)
    owed_until = time.monotonic() + retention_s
    node.supply(data)
    with_pin = max(node.disk.segments())
    node.restart()
    while sum(node.disk.segments().values()) > 400_000 and time.monotonic() < owed_until - 15:
        time.sleep(0.1)
    require(node.get(root) == data, "the block is gone before the fault")

    node.stop()
    fail_store(node, Fault.READS if trigger else 0, with_pin)
    node.start()
    time.sleep(0.5)
    node.disk.mend()
    time.sleep(2)
    chunk, answer = node.chunk(root), node.get(root)
    require(time.monotonic() < owed_until, "the machine was too slow")
    assert chunk.status != 404
    assert answer not in DENIALS


@pytest.mark.bug("L39")
@pytest.mark.seconds(55)
def test_a_compaction_keeps_the_good_copy_of_a_repaired_chunk(network, trigger):
    """A bit flips in a supplied block. The chain supplies it again, which repairs it. A compaction
    follows a clean restart. In the control the node is not restarted."""
    net, retention_s = begun(network(4, *by_clock(100, 400)).up()), 40
    node, data = net[0], block(2_000_000)
    root = node.supply(data)
    node.supply(block(1000))
    flip_bit(node.disk.damage(pages=1) / min(node.disk.segments()), 1_000_000)
    time.sleep(4)
    repaired_at = time.monotonic()
    node.supply(data)
    node.supply(block(100_000))
    time.sleep(retention_s - 15)
    # A start checks only the newest 128 MiB.
    for _ in range(9):
        node.supply(block(16_000_000))
    owed_until = time.monotonic() + retention_s
    node.supply(data)
    if trigger:
        node.restart()
    require(time.monotonic() < repaired_at + retention_s, "the machine was too slow")

    time.sleep(repaired_at + retention_s + 8 - time.monotonic())
    answer = node.fetch(root, 4000)
    require(time.monotonic() < owed_until, "the machine was too slow")
    assert answer.error not in DENIALS


@pytest.mark.bug("L41")
def test_a_cut_tail_with_no_chunks_costs_no_block(network, trigger):
    """The last 8 kB of a segment held only a renewed pin, which the node's keepers give back a
    moment after its start. In the control nothing is cut."""
    net = begun(network(4, *by_clock(100, 200), "--schedule", 1).up())
    node, data = net[0], block(500_000)
    root = node.supply(data)
    time.sleep(20)
    node.supply(data)
    confirmed_at = time.monotonic()
    time.sleep(6)
    node.stop()
    cut_tail(node, 8192 if trigger else 0)
    node.start()
    assert happens(lambda: node.get(root) == data, confirmed_at + 16 - time.monotonic(), pause=0)


@pytest.mark.bug("L41")
def test_a_cut_tail_costs_a_node_with_no_keepers_no_block(network, trigger):
    """A sole validator and its follower have each renewed a supply, and lose the last 8 kB, which
    held only that renewal. In the control nothing is cut."""
    net = network(1, *by_clock(100, 200))
    blocks = {node: block(500_000) for node in (net[0], net.add_follower(net[:1]))}
    net.start("--other-followers", 1, nodes=blocks)
    ready(*blocks)
    net.reach(5)
    for pause in (20, 6):
        roots = {node: node.supply(data) for node, data in blocks.items()}
        time.sleep(pause)
    for node in blocks:
        node.stop()
        cut_tail(node, 8192 if trigger else 0)
        node.start()
    time.sleep(7)
    assert all(node.custody(root) for node, root in roots.items())


@pytest.mark.bug("K6")
@pytest.mark.parametrize("file", ["guard", ".custody"])
def test_a_node_that_cannot_read_its_disk_is_not_ready(network, trigger, file):
    """In the control every read works."""
    net = network(4, "--told-slots", "--slot-ms", 500, "--schedule", 0).up()
    node, lies = net[0], 0
    net.advance(1)
    root = node.supply(block(50_000))
    node.stop()
    fail_store(node, Fault.READS if trigger else 0, file)
    node.start()
    for slot in range(2, 22):
        net.advance(slot)
        time.sleep(0.5)
        works = all([node.offer(slot, block(1000)), node.chunk(root)])
        fault = node.status()["store"]["fault"]
        lies = lies + 1 if node.is_ready() and fault and not works else 0
    assert lies < 6


@pytest.mark.bug("L40")
def test_a_probe_of_the_disk_replaces_no_pin_with_an_older_one(network, trigger):
    """A block is supplied in slots 1 and 80. After a restart the second pin's segment does not read
    for 3.5 s. One save fails meanwhile, so the node probes its disk by saving a pin again.
    In the control no save fails."""
    net, data = network(1, *told(100, slot_ms=50)).up(), block(200_000)
    node = net[0]
    net.advance(1)
    root = node.supply(data)
    time.sleep(1)
    for slot in range(2, 81):
        net.advance(slot)
        time.sleep(0.02)
    node.restart().advance(80)
    node.supply(data)
    time.sleep(1.5)
    fail_store(node, Fault.READS, max(node.disk.segments()))
    node.restart().advance(80)
    time.sleep(2)
    if trigger:
        node.disk.limit_files()
        node.offer_supply(block(100))
        node.disk.limit_files(False)
    time.sleep(1.5)
    node.disk.mend()
    time.sleep(2)
    for slot in range(81, 180):
        net.advance(slot)
        time.sleep(0.15)
        assert node.chunk(root).status != 404, f"the block is gone in slot {slot}"


@pytest.mark.bug("L26")
def test_a_restart_takes_no_stalled_sync_off_a_supplys_retention(network, trigger):
    """The retention is 20 s, and the stall 15 s. In the control the node is not restarted."""
    net = begun(network(4, *by_clock(100, 200), "--schedule", 1).up())
    node = net[0]
    fail_store(node, Fault.SLOW_SYNCS, ".custody", delay_ms=15_000)
    threading.Timer(2, node.disk.mend).start()
    root = node.supply(block(100_000))
    confirmed_at = time.monotonic()
    for _ in range(15):
        net[1].offer(net.slot(), block(1000))
        time.sleep(0.2)
    if trigger:
        node.restart()
    while time.monotonic() - confirmed_at < 18:
        assert node.chunk(root).status != 404
        time.sleep(0.2)


@pytest.mark.bug("L38")
@pytest.mark.seconds(45)
def test_an_unsynced_pin_does_not_replace_the_confirmed_one(network, trigger):
    """A supply is repeated, and the node is killed before that sync. The next start cannot sync the
    segment. Then the power is cut, which takes only the bytes that were never synced.
    In the control the power is cut right after the kill."""
    net, retention_s = begun(network(4, *by_clock(100, 300)).up()), 30
    node, data = net[0], block(500_000)
    root = node.supply(data)
    time.sleep(retention_s)
    owed_until = time.monotonic() + retention_s
    node.supply(data)
    time.sleep(5)
    synced = node.disk.segments()

    fail_store(node, Fault.SLOW_SYNCS, ".custody", delay_ms=10_000)
    killer = threading.Timer(1, node.kill)
    killer.start()
    require(not node.offer_supply(data), "the supply did not wait for its sync")
    killer.join()
    unsynced = {name for name, length in node.disk.segments().items() if length != synced.get(name)}
    if trigger:
        fail_store(node, Fault.SYNCS, max(unsynced, default="none"))
        node.start()
        time.sleep(2)
        node.kill()
    node.disk.mend()
    # A power cut excuses nothing that was confirmed, so the checker is not told of damage.
    for name in unsynced & set(node.disk.segments()):
        os.truncate(node.disk.path / name, synced.get(name, 0))
    node.start()
    time.sleep(3)
    chunk, answer = node.chunk(root), node.fetch(root)
    require(time.monotonic() < owed_until, "the machine was too slow")
    assert chunk.status != 404
    assert answer.error not in DENIALS


@pytest.mark.bug("L42")
@pytest.mark.seconds(45)
def test_a_failed_read_of_the_slots_file_does_not_end_a_supply_early(network, trigger):
    """A sole validator has reached slot 300. At a restart its file `slots` does not read for a
    second. Its chain replays from slot 150, and supplies a block, which is owed until slot 400.
    In the control the file reads."""
    node = network(1, *told(100)).start()[0]
    for slot in range(1, 301):
        node.advance(slot)
        if slot % 10 == 0:
            node.publish(slot, block(2000), wait=None)
    time.sleep(2)
    node.stop()
    fail_store(node, Fault.READS if trigger else 0, "slots")
    is_up = node.try_start()
    time.sleep(1)
    node.disk.mend()
    if not is_up:
        node.start()
    time.sleep(3)

    node.advance(150)
    if not (supplied := node.offer_supply(block(50_000))):
        require(trigger, f"the supply gives {supplied}")
        return
    time.sleep(2)
    for slot in range(151, 301):
        node.advance(slot)
        time.sleep(0.01)
    for slot in range(301, 311):
        node.advance(slot)
        node.publish(slot, block(2000), wait=None)
        time.sleep(3)
    assert node.fetch(supplied.root).error not in DENIALS
