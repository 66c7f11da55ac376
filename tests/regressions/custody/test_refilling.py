"""A node on a new, old or damaged disk takes back its custody, and is not ready before."""

import os
import signal
import time

import pytest

from regressions.steps import (
    begun,
    by_clock,
    drain_by_api,
    fail_store,
    gets,
    on_hosts,
    ready,
    replace_disk,
    restart,
    told,
    walk,
)
from rig import Fault, block, happens, in_parallel, require, until

SLOW_UPLINK = ["--max-up-mbps", 10]


def is_refilled(node):
    """The manual lets the next disk be wiped once this holds."""
    return node.is_ready() and not node.status()["unobtainable_roots"]


def supplied_at_two(network, size):
    """Validators 0 and 2 have a block. All uplinks are slow."""
    net, data = network(4, "--slot-ms", 1000), block(size)
    for node in net:
        node.flags = SLOW_UPLINK
    root = begun(net.up())[0].supply(data)
    net[2].supply(data)
    return net, root


@pytest.mark.bug("L35")
def test_a_node_that_kept_a_pin_and_lost_its_chunks_is_not_ready_without_them(network, trigger):
    """In the control the whole segment is lost, pin and all, which is more damage."""
    net, root = supplied_at_two(network, 8_000_000)
    node = net[0]
    node.stop()
    os.truncate(node.disk.damage("cut") / min(node.disk.segments()), 1_000_000 if trigger else 0)
    node.start()
    if happens(lambda: is_refilled(node), 90, pause=0.1):
        replace_disk(net[2])
        assert node.fetch(root, 20_000)


@pytest.mark.bug("L35")
def test_a_restart_during_a_refill_makes_no_node_ready_without_its_supply(network, trigger):
    """A node with a new disk has fetched a part of a supplied block when the holder crashes.
    In the control the node is not restarted."""
    net, root = supplied_at_two(network, 16_000_000)
    node, holder = net[0], net[2]
    replace_disk(node)
    time.sleep(5)
    holder.kill()
    happens(lambda: node.custody(root), 25, pause=0.1)
    holder.start()
    time.sleep(2)
    if trigger:
        node.restart()
    if happens(lambda: is_refilled(node), 90, pause=0.1):
        replace_disk(holder)
        assert node.fetch(root, 20_000)


@pytest.mark.bug("L59")
def test_a_node_on_a_slow_new_disk_is_not_ready_without_its_supplies(network, trigger):
    """Its syncs take a second, so blocks arrive faster than it saves them. In the control the new
    disk is fast."""
    net = network(4, "--told-slots", "--max-block-bytes", 400_000).up()
    node, other = net[1], net[2]
    net.advance(3)
    for _ in range(150):
        node.supply(data := block(300_000))
        other.supply(data)

    def lose_disk(it):
        it.kill()
        it.disk.wipe()
        it.start().advance(3)

    if trigger:
        fail_store(node, Fault.SLOW_SYNCS, "custody", delay_ms=1000)
    lose_disk(node)
    until(lambda: is_refilled(node), 150, "the node is not ready")
    lose_disk(other)
    node.disk.mend()
    assert happens(lambda: node.status()["store"]["archive_blocks"] == 150, 15)


@pytest.mark.bug("K3")
def test_a_keeper_that_cannot_read_its_pins_does_not_say_that_it_has_none(network, trigger):
    """A node with a new disk asks for the records of its supplies while its keeper's file of pins
    does not read. In the control the file always reads."""
    net, data = begun(network(2, "--slot-ms", 1000).up()), block(200_000)
    node, keeper = net
    root = node.supply(data)
    keeper.supply(data)
    time.sleep(3)
    node.kill()
    node.disk.wipe()
    keeper.stop()
    fail_store(keeper, Fault.READS if trigger else 0, ".pins")
    net.start(nodes=[keeper, node])
    time.sleep(4)
    keeper.disk.mend()
    assert happens(lambda: node.chunk(root), 70, pause=1)


@pytest.mark.bug("K3")
@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_keepers_acknowledge_no_pin_that_they_have_not_written(network, trigger, end):
    """All four end just after a supply has returned, and its node gets a new disk. In the control
    they end three seconds later."""
    net = begun(network(4, "--slot-ms", 1000).up())
    node, blocks = net[0], [block(50_000) for _ in range(3)]
    roots = [net[1].supply(data) for data in blocks]
    time.sleep(2.3)
    for data in blocks:
        node.supply(data)
    if not node.is_ready():
        return
    time.sleep(0 if trigger else 3)
    node.kill()
    in_parallel(lambda keeper: keeper.kill(end), net[1:])
    node.disk.wipe()
    net.start(nodes=[*net[1:], node])
    assert happens(lambda: all(map(node.custody, roots)), 30) or not node.is_ready()


@pytest.mark.bug("L66")
def test_a_supply_in_a_cut_is_not_forgotten_with_the_disk(network, trigger):
    """The node loses its disk before the cut ends, and a peer has the block. In the control the
    node is not cut off."""
    net, data = network(4, "--slot-ms", 1000).up(), block(50_000)
    node, root = net[0], net[1].supply(data)
    if trigger:
        net.links.cut([node])
    supplied = node.offer_supply(data)
    node.kill()
    node.disk.wipe()
    net.links.heal()
    node.start().wait_ready()
    time.sleep(2)
    assert (trigger and supplied.status == 503) or node.custody(root)


@pytest.mark.bug("L69")
def test_a_disk_that_is_lost_just_after_a_supply_keeps_its_named_slot(network, trigger):
    """The chain is in slot 90, and has told its nodes only slot 1. Its supply names slot 90, so the
    block is owed until slot 190. In the control the node crashes 3 s later."""
    net, data = network(4, *told(100, slot_ms=50)).up(), block(50_000)
    node = net[1]
    net.advance(1)
    time.sleep(2)
    root = node.supply(data, slot=90)
    require(net[2].get(root, 5000) == data, "a peer does not get the block")
    time.sleep(0 if trigger else 3)
    node.kill()
    node.disk.wipe()
    node.start()
    net.advance(1)
    require(node.wait_ready().custody(root), "the supply has not come back")
    time.sleep(3)
    walk(net, range(2, 161))
    assert gets(node, root)


@pytest.mark.bug("L33")
@pytest.mark.seconds(60)
def test_a_wiped_rich_node_is_not_ready_without_a_fast_chains_blocks(network, trigger):
    """Two validators hold 70% and 30%, with the default retention. The chain outruns its `slot_ms`
    with 1,400 small blocks. In the control the stakes are 60% and 40%."""
    net = network(2, "--told-slots", "--schedule", 0, stakes=[7, 3] if trigger else [6, 4]).up()
    (rich, peer), roots = net, []
    for slot in range(1, 1401):
        net.advance(slot)
        roots.append(rich.publish(slot, block(200), wait=None))
        require(peer.fetch(roots[-1], 12_000), "a block did not arrive")

    def lacking(node):
        return sum(not node.custody(root) for root in roots)

    until(lambda: not lacking(rich) and not lacking(peer), 30, "not all blocks are confirmed")
    drain_by_api(rich, 60)
    rich.kill()
    rich.disk.wipe()
    rich.start().advance(1400)
    if happens(rich.is_ready, 90):
        time.sleep(5)
        absent = lacking(rich)
        require(not lacking(peer), "the peer no longer owes the blocks")
        assert not absent


@pytest.mark.bug("L45")
def test_a_restored_node_deletes_nothing_before_it_has_asked_its_keepers(network, trigger):
    """A block is supplied in slot 1, the directory is backed up, and the block is supplied again in
    slot 94. In slot 110 the backup is restored, and the node cannot reach its peers for three
    seconds. In the control it hears them before it is told the slot."""
    net, data = network(4, *told(100), "--schedule", 0).up(), block(100_000)
    node, away = net[3], net[:3] if trigger else []

    def play(slots):
        for slot in slots:
            net.advance(slot)
            net[0].publish(slot, block(100))
            time.sleep(0.2)

    play([1])
    root = node.supply(data)
    play(range(2, 92))
    node.stop()
    backup = node.disk.back_up()
    node.start()
    play(range(92, 95))
    node.wait_ready().supply(data)
    play(range(95, 111))

    node.kill()
    node.disk.restore(backup)
    for peer in away:
        peer.pause()
    node.start()
    net.advance(110, [node] if trigger else [])
    time.sleep(3)
    for peer in away:
        peer.resume()
    net.advance(110)
    assert gets(node.wait_ready(), root)


@pytest.mark.bug("K4")
@pytest.mark.seconds(70)
def test_a_restored_node_fetches_bytes_that_it_once_deleted(network, trigger):
    """A block's bytes expire, and are published again after the backup. The network stops for a
    retention, and its peers still owe the block. In the control other bytes expire first."""
    net, retention_s = begun(network(4, *by_clock(100, 250), "--schedule", 1).up()), 25
    node, data = net[0], block(50_000)

    def publish(data):
        time.sleep(0.3)
        root = net[1].publish(net.slot(), data)
        until(lambda: node.custody(root), 10, "the block is not saved")
        return root

    first = publish(data if trigger else block(50_000))
    until(lambda: not node.chunk(first), 3 * retention_s, "the block did not expire")
    time.sleep(1)
    backup, repeated = node.disk.back_up(), publish(data)
    publish(block(50_000))
    for it in net:
        it.stop()
    node.disk.restore(backup)
    time.sleep(retention_s + 5)
    net.start()
    if not happens(lambda: node.chunk(repeated), 15, pause=1):
        require(net[2].chunk(repeated), "the machine was too slow")
        assert not node.is_ready()


@pytest.mark.bug("K4")
@pytest.mark.seconds(660)
def test_a_backup_takes_back_deleted_bytes_under_the_default_retention(network, trigger):
    """A published and a supplied block expire, which takes ten minutes, and the node is backed up.
    It confirms the same bytes again, is drained, and is restored. In the control it starts on an
    empty directory."""
    net = network(4, "--told-slots", "--schedule", "1,2,3").up()
    node, published, supplied = net[0], block(50_000), block(50_000)

    def use_both(first):
        net.advance(first)
        roots = [net[1 + first % 3].publish(first, published), node.supply(supplied)]
        until(lambda: all(map(node.custody, roots)), 10, "the node has not confirmed both")
        time.sleep(3)
        for slot in range(first + 1, first + 121):
            net.advance(slot)
            net[1 + slot % 3].publish(slot, block(1000))
        return roots

    roots = use_both(1)
    time.sleep(600)
    until(lambda: all(node.chunk(it).status == 404 for it in roots), 60, "they are not deleted")
    time.sleep(10)
    node.stop()
    backup = node.disk.back_up()
    node.start().advance(121)
    node.wait_ready()
    use_both(122)

    drain_by_api(node, 60)
    node.kill()
    node.disk.restore(backup) if trigger else node.disk.wipe()
    node.start().advance(242)
    if happens(node.is_ready, 60):
        time.sleep(15)
        assert 0 not in map(node.custody, roots)


@pytest.mark.bug("K10")
def test_a_wiped_node_that_gets_its_set_by_the_api_is_not_ready_without_its_custody(
    network, trigger
):
    """The node joined through `POST /v1/epochs`, and its chain gives it the set again 2 s after the
    start. In the control the set is in its roster file."""
    net = on_hosts(network, 5, "--slot-ms", 500, "--schedule", 0, stakes=[1, 1, 1, 1, 0])
    node = net[4]
    net.up(nodes=net[:4])
    joined = net.epoch(net.slot() + 8, net, schedule=[0], seed="7" * 64)
    node.start()
    net.give(joined)
    net.reach(joined["first_slot"] + 4)
    roots = [net[0].publish(net.next_turn(net[0]), block(1_000_000)) for _ in range(20)]
    time.sleep(5)
    require(all(map(node.custody, roots)), "the node has not confirmed the blocks")

    node.kill()
    node.disk.wipe()
    node.host.cap(down_mbps=20, queue_ms=100)
    roster = net.roster.copy(net.folder / "its-own.toml")
    if not trigger:
        roster.add(joined)
    node.start("--roster", roster.path)
    time.sleep(2)
    node.give(joined)
    assert all(map(node.wait_ready(90).custody, roots))


@pytest.mark.bug("K13")
def test_a_wiped_leaver_takes_back_a_block_that_the_next_set_published_again(network, trigger):
    """In the control the next set publishes other bytes."""
    net, data = on_hosts(network, 5, "--slot-ms", 1000, "--schedule", 0), block(100_000)
    leaver, first = net.up()[4], net.slot() + 8
    four = net.epoch(first, net[:4], schedule=[0], seed="7" * 64)
    net.give(four)
    net.reach(first - 3)
    root = net[0].publish(first - 3, data)
    net.reach(first + 1)
    net[0].publish(first + 1, data if trigger else block(100_000))
    net.reach(first + 6)
    require(leaver.custody(root), "the leaver has not confirmed the block")

    leaver.kill()
    leaver.disk.wipe()
    net.roster.add(four)
    leaver.start().wait_ready(40)
    time.sleep(15)
    assert leaver.custody(root)


@pytest.mark.bug("K22")
def test_a_new_follower_takes_a_block_from_before_the_size_limit_was_lowered(network, trigger):
    """In the control the limit stays."""
    net = network(4, "--told-slots", "--schedule", 0, "--max-block-bytes", 2_000_000).up()
    net.advance(1)
    root = net[0].publish(1, block(1_500_000))
    walk(net, range(2, 15), pause=0)
    net.roster.set(max_block_bytes=500_000 if trigger else 2_000_000)
    follower = net.add_follower(net[:3])
    net[3].flags = ["--other-followers", 1]
    restart(net)
    follower.start()
    net.advance(14)
    ready(*net.nodes)

    def lists_it(node):
        return (listed := node.slot_blocks(1)) and [it["root"] for it in listed["blocks"]] == [root]

    def has_header():
        return (header := follower.header(root)) and header["slot"] == 1

    require(all(map(lists_it, net)), "a validator does not list the block")
    assert happens(lambda: lists_it(follower) and has_header(), 30)
    assert follower.custody(root) != 0
