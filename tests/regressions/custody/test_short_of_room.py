"""A disk that is full, slow or exchanged, and what the node then writes and reports."""

import contextlib
import os
import resource
import time

import pytest

from regressions.steps import fail_store, told, walk
from rig import Fault, block, happens, require, until
from rig.drives import Drive

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


def is_healthy(node):
    return node.metric("swell_store_healthy") == 1


@pytest.mark.bug("O39")
def test_a_node_with_no_block_notices_that_its_disk_has_room_again(network, trigger):
    net = network(4, *told(100)).start()
    net.advance(1)
    node = net.wait_ready()[0]
    if not trigger:
        node.supply(b"first")
    node.disk.limit_files()
    require(node.offer_supply(b"second").status == 507, "the supply does not fail")
    time.sleep(3)
    node.disk.limit_files(False)
    assert happens(lambda: is_healthy(node), 65)


@pytest.mark.bug("W61")
def test_a_good_save_ends_the_fault_of_a_failed_publish(network, trigger):
    net = network(4, "--told-slots", "--slot-ms", 500, schedule=[1, 1, 0] + [1] * 197).up()
    net.advance(1)
    net[1].publish(1, block(50_000))
    net.advance(slot := 2 if trigger else 3)
    fail_store(net[0], Fault.SYNCS)
    net.proposer(slot).offer(slot, block(50_000))
    time.sleep(0.5)
    net[0].disk.mend()
    for slot in range(4, 144):
        net.advance(slot)
        root = net[1].publish(slot, block(50_000))
        until(lambda: net[0].custody(root), 10, "the node does not save again")
        if is_healthy(net[0]):
            return
        time.sleep(0.5)
    pytest.fail(str(net[0].status()["store"]["fault"]))


@pytest.mark.bug("W56")
def test_custody_names_no_slot_that_a_full_disk_does_not_keep(network, trigger):
    net = network(4, *told(100))
    node = net[0]
    node.disk.mount(16)
    net.up().advance(1)
    node.supply(block(100_000))
    time.sleep(3)
    # A supply is saved in two steps: the block, and then 8 kB with its slot.
    node.disk.fill(sum(node.disk.segments().values()) - 8192 if trigger else None)
    root, named = node.supply(block(100_000)), 0
    for slot in range(2, 195):
        walk(net, [slot])
        listing = node.call(f"/v1/blocks/{root}/custody")
        if listing and listing["chunks"]:
            named = max(named, listing["slot"] or 0)
        assert slot >= named + 100 or node.chunk(root).status != 404, (slot, named)


@pytest.mark.bug("O9")
def test_a_first_start_succeeds_on_a_full_disk(network, trigger):
    net = network(1)
    volume = net.folder / "volume"
    volume.mkdir()
    net.sandbox.mount("-t", "tmpfs", "-o", "size=1m,nr_inodes=2", "small", volume)
    (volume / ("other" if trigger else "data")).mkdir()
    assert net[0].try_start("--data-dir", volume / "data"), net[0].log()


@pytest.mark.bug("O10")
def test_a_restarted_node_with_no_descriptors_saves_in_its_open_segment(network, trigger):
    node = network(1, "--slot-ms", 1000).up()[0]
    node.supply(block(1000))
    if trigger:
        node.restart()
    with contextlib.closing(node.connect(30)) as connection:
        connection.request("GET", "/v1/status", headers=node.authorization)
        connection.getresponse().read()
        time.sleep(2)
        limits = resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        connection.request("POST", "/v1/blocks", block(1000), node.authorization)
        assert connection.getresponse().status == 200
    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, limits)


@pytest.mark.bug("O7")
def test_a_block_that_is_supplied_as_it_arrives_is_stored_once(network, trigger):
    net = network(4, "--told-slots", "--slot-ms", 1000, "--schedule", 1)
    fail_store(net[0], Fault.SLOW_SYNCS, delay_ms=300)
    net.up()
    for slot in range(2, 22, 2):
        net.advance(slot)
        net[1].publish(slot, block(100), wait=None)
        net.advance(slot + 1)
        root = net[1].publish(slot + 1, data := block(1_000_000), wait=None)
        require(net[0].get(root, 10_000) == data, "the block does not come")
        if not trigger:
            until(lambda: net[0].custody(root), 10, "the block is not saved")
        net[0].supply(data)
        time.sleep(1.5)
    # Each block, its proofs and a fifth for parity, and room for the small one, claims and padding.
    assert sum(net[0].disk.segments().values()) <= 10 * (1_000_000 * 1.2 * 1.06 + 150_000)


@pytest.mark.bug("O8")
def test_a_node_writes_nothing_into_another_keys_directory(network, trigger):
    def contents(folder):
        return {it.name: it.read_bytes() for it in folder.iterdir()}

    net = network(4, "--told-slots", "--slot-ms", 500, "--schedule", 1).up()
    net.advance(1)
    net[1].publish(1, block(50_000))
    time.sleep(1.5)
    net[3].stop()
    own, others = net[0].disk.damage("exchanged"), net[3].disk.path
    before, place = contents(others), own if trigger else own.with_name("beside")
    moves = [(own, own.with_name("aside"))] * trigger + [(others, place)]
    for slot in range(2, 7):
        for old, new in moves:
            os.rename(old, new)
        walk(net, [slot], pause=1)
        assert not {name for name, _ in contents(place).items() ^ before.items()}
        for old, new in reversed(moves):
            os.rename(new, old)
        time.sleep(1.1)


@pytest.mark.bug("O26")
def test_the_doctor_fails_a_directory_that_is_a_link_to_nowhere(network, trigger):
    node = network(1)[0]
    volume = node.network.folder / "volume"
    if not trigger:
        volume.mkdir()
    node.disk.path.symlink_to(volume)
    assert node.swell("doctor").returncode != 0 or node.try_start()


@pytest.mark.bug("M19")
def test_one_bad_sector_does_not_cost_a_block_that_has_spare_chunks(network, trigger):
    net, data = network(4, "--told-slots", schedule=[0]), block(4_000_000)
    node, drive = net[1], net.sandbox.enter_context(Drive())
    os.mkdir(f"{drive.path}/data")
    node.disk.path.symlink_to(f"{drive.path}/data")
    net.up().advance(1)
    published = net[0].offer(1, data, wait="dispersed")
    root, k = published["root"], published["k"]
    until(lambda: (node.custody(root) or 0) > 1.1 * k, 30, "the node has no spare chunks")
    # The block leaves memory.
    walk(net, [2], pause=9)
    if trigger:
        segments = node.disk.segments()
        drive.spoil(node.disk.damage(pages=1) / max(segments, key=segments.get), 1_000_000)
    for peer in (net[0], *net[2:]):
        peer.kill()
    if not happens(lambda: node.get(root, 4000) == data, 60, pause=1):
        require(sum(bool(node.chunk(root, it)) for it in range(2 * k)) >= k, "too few are sound")
        pytest.fail("it has k sound chunks, and does not give the block")
