"""An archive gives its term to every block that it has saved, and its disk remembers the term."""

import time

import pytest

from regressions.followers.archives import KEEPS, archived_block
from regressions.steps import by_clock, told, walk
from rig import block, happens, require, until


@pytest.mark.bug("L73")
@pytest.mark.seconds(35)
@pytest.mark.parametrize("outage", ["restart", "cut"])
@pytest.mark.parametrize("chain", ["own", "none"])
def test_blocks_that_came_while_an_upstream_was_down_stay(network, trigger, chain, outage):
    """The chain names the proposers, and the archive misses 20 slots. One of its three upstreams
    is down. In the control all three are up."""
    net = network(4, *told(100, slot_ms=50), "--told-proposers")
    archive = net.add_follower(net[1:])
    archive.flags += [*KEEPS, *(["--trust-upstreams"] if chain == "none" else [])]
    net.start(nodes=net.nodes)
    blocks = {}

    def walk(slots, publishes=False, tells_archive=chain == "own", pause=net.slot_s):
        for slot in slots:
            nodes = [it for it in net.running if it is not archive or tells_archive]
            net.advance(slot, nodes, proposer=net[0])
            if publishes:
                data = block(3000)
                blocks[slot] = net[0].publish(slot, data), data
            time.sleep(pause)

    walk([1])
    net.wait_ready(net.nodes)
    walk(range(2, 5), publishes=True)
    if trigger:
        net[3].stop()
    if outage == "restart":
        archive.stop()
        walk(range(5, 25), publishes=True)
        archive.start()
    else:
        with net.links.cut([archive]):
            walk(range(5, 25), publishes=True, tells_archive=False, pause=0.3)
    walk(range(25, 30), publishes=True)
    archive.wait_ready()
    until(lambda: all(archive.custody(it) for it, _ in blocks.values()), 30, "it lacks a block")
    require(all(archive.get(root) == data for root, data in blocks.values()))

    walk(range(30, 260))
    time.sleep(2)
    assert [slot for slot, (root, data) in blocks.items() if archive.get(root, 200) != data] == []


@pytest.mark.bug("L73")
@pytest.mark.seconds(40)
def test_blocks_of_a_restart_stay_after_an_upstream_has_left_the_set(network, trigger):
    """The chain names the proposers, and no node fails. In the control the upstream stays in the
    set."""
    net = network(5, *told(100, slot_ms=30), "--told-proposers")
    archive = net.add_follower(net[2:])
    archive.flags += KEEPS
    net.start(nodes=net.nodes)
    blocks = {}

    def walk(slots, publishes=False):
        for slot in slots:
            net.advance(slot, proposer=net[0])
            if publishes:
                data = block(3000)
                blocks[slot] = net[0].publish(slot, data), data
            time.sleep(net.slot_s)

    walk([1])
    net.wait_ready(net.nodes)
    net.give(net.epoch(10, net[: 4 if trigger else 5], told_proposers=True))
    walk(range(2, 200))
    archive.stop()
    walk(range(200, 215), publishes=True)
    archive.start()
    walk(range(215, 220), publishes=True)
    archive.wait_ready()
    until(lambda: all(archive.custody(it) for it, _ in blocks.values()), 30, "it lacks a block")

    walk(range(220, 450))
    time.sleep(2)
    assert [slot for slot, (root, data) in blocks.items() if archive.get(root, 200) != data] == []


@pytest.mark.bug("L73")
@pytest.mark.seconds(25)
def test_blocks_that_a_client_has_fetched_or_supplied_stay(network):
    """The supplies would fill their room, which must be free after the network's retention."""
    net = network(4, *by_clock(100, 50), "--schedule", 0, "--max-block-bytes", 2000)
    archive = net.add_follower(net[1:3])
    archive.flags += KEEPS
    net.up(nodes=net.nodes)
    fetched = block(2000)
    blocks = {net[1].supply(fetched): fetched}
    require(archive.get(*blocks, 10_000) == fetched)
    for _ in range(3):
        for data in (block(2000) for _ in range(300)):
            reply = archive.offer_supply(data)
            assert reply, reply
            blocks[reply.root] = data
        time.sleep(7)
    archive.restart().wait_ready()
    assert all(archive.custody(root) and archive.get(root) == it for root, it in blocks.items())


@pytest.mark.bug("L74")
@pytest.mark.seconds(20)
def test_u2_one_start_without_keep_slots_deletes_no_archived_block(network, trigger):
    """The archive runs for 3 s without the flag. In the control it has the flag."""
    net = network(4, *by_clock(100, 50), "--schedule", 0)
    archive, keeps = net.add_follower(net[1:3]), ("--keep-slots", 100_000)
    net.up()
    archive.start(*keeps).wait_ready()
    data = block(100_000)
    root = net[0].publish(net.next_turn(net[0]), data)
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    until(lambda: not any(node.custody(root) for node in net), 30, "validators keep the block")
    archive.restart(*(() if trigger else keeps)).wait_ready()
    time.sleep(3)
    assert archive.restart(*keeps).wait_ready().get(root, 3000) == data


@pytest.mark.bug("L74")
@pytest.mark.seconds(20)
def test_only_a_lower_number_gives_up_an_archive(network):
    net = network(4, *by_clock(100, 50), "--schedule", 0)
    archive = net.add_follower(net[1:3])
    net.up()
    archive.start(*KEEPS).wait_ready()
    root, _ = archived_block(net, archive)
    archive.restart("--keep-slots", 0).wait_ready()
    assert happens(lambda: not archive.custody(root), 10)
    require(archive.restart().wait_ready().begin_drain(), "it is an archive again")


@pytest.mark.bug("L74")
@pytest.mark.seconds(25)
def test_an_upgrade_tells_an_archives_directory_from_another_followers(network, release, swell):
    """The last release left no mark of the term, and the first start of this one lacks the flag."""
    net = network(4, *by_clock(100, 50), "--schedule", 0)
    archive, plain = net.add_follower(net[1:3]), net.add_follower(net[1:3])
    net.up()
    archive.build = plain.build = release
    archive.start(*KEEPS).wait_ready()
    plain.start().wait_ready()
    root, data = archived_block(net, archive)
    time.sleep(4)  # Any follower keeps a block for some seconds after it has stopped listing it.
    young = net[0].publish(net.next_turn(net[0]), block(3000))
    until(lambda: plain.custody(young), 10, "the follower lacks the block")
    for node in (archive, plain):
        node.build = swell
        node.restart().wait_ready()
    assert happens(lambda: not plain.custody(young), 15)
    assert "seems to be an archive" in archive.log() and "seems to be" not in plain.log()
    assert archive.restart(*KEEPS).wait_ready().get(root, 3000) == data


@pytest.mark.seconds(30)
@pytest.mark.loss
@pytest.mark.parametrize("slots", ["clock", "told"])
def test_an_archive_deletes_in_the_end_with_an_upstream_gone_for_good(network, slots):
    flags = by_clock(100, 50) if slots == "clock" else told(100, slot_ms=50)
    net = network(4, *flags, "--schedule", 0)
    archive = net.add_follower(net[1:])
    archive.flags += ["--keep-slots", 200]
    net.up(nodes=net.nodes)
    net.reach(first := net.slot() + 2 if slots == "clock" else 2)
    root = require(net[0].insist(first, block(3000), 1, wait="dispersed")).root
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    net[3].stop()
    archive.restart()
    walk(net, range(first + 1, first + 150))
    assert archive.custody(root)
    for slot in range(first + 150, first + 700, 10):
        walk(net, range(slot, slot + 10))
        if not archive.custody(root):
            return
    pytest.fail("the block stays")
