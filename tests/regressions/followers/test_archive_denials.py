"""An archive denies no block of its term that its disk has lost."""

import os
import time

import pytest

from regressions.feed.test_outages import follow, has_line
from regressions.followers.archives import ARCHIVE, archived_block
from regressions.steps import DENIALS, by_clock
from rig import Fault, block, happens, require, until


@pytest.mark.bug("W217")
@pytest.mark.nightly
@pytest.mark.seconds(25)
def test_an_archive_denies_no_small_block_that_damage_has_taken_whole(network, trigger):
    """Eight pages are damaged, and in the control one. The feed's log still names each block."""
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    blocks = {}
    for _ in range(20):
        slot = net.next_turn(net[0])
        blocks[slot] = net[0].publish(slot, block(2000))
    until(lambda: not any(node.disk.segments() for node in net), 60, "validators keep the blocks")
    archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    pages = 8 if trigger else 1
    with open(archive.disk.damage(pages=pages) / name, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096 * pages), length // 8192 * 4096)
    lines = follow(archive.start().wait_ready())
    happens(lambda: all(has_line(lines, it) for it in blocks), 20)
    said = [archive.fetch(root, 200, slot=slot).error for slot, root in blocks.items()]
    said += [it["reason"] for it in lines if it["type"] == "gap"]
    assert not [it for it in said if it in DENIALS]


@pytest.mark.bug("W422")
@pytest.mark.seconds(35)
def test_an_archive_denies_no_lost_block_that_its_feed_does_not_name(network, trigger):
    """One block was supplied, and the other's entry is lost with the feed's log. In the control the
    disk is intact."""
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    roots = [archive.supply(block(2000)), archived_block(net, archive, 2000)[0]]
    time.sleep(3)
    archive.kill()
    for pattern in ("*.custody", "*.feed") if trigger else ():
        for path in archive.disk.damage().glob(pattern):
            path.unlink()
    for _ in range(2):
        archive.start().wait_ready()
        said = [archive.fetch(root, 200).error for root in roots]
        assert not [it for it in said if it in DENIALS] and 0 not in map(archive.custody, roots)
        require(said == ["unreadable" if trigger else None] * 2, f"other answers: {said}")
        assert archive.fetch("ab" * 32, 500).error == "missing"
        archive.stop()


@pytest.mark.bug("W422")
def test_an_archive_that_cannot_read_its_inventory_says_so(network, trigger):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    archive.supply(block(2000))
    archive.stop()
    if trigger:
        archive.disk.fail(Fault.READS, ".inventory", positioned_only=True)
    archive.start()
    if trigger:
        assert happens(lambda: (archive.readiness().json or {}).get("reason") == "file_fault", 10)
    archive.disk.mend()
    archive.wait_ready()
    assert happens(lambda: archive.fetch("ab" * 32, 500).error == "missing", 10)


@pytest.mark.bug("W435")
@pytest.mark.open
@pytest.mark.nightly
@pytest.mark.seconds(35)
def test_an_archive_that_is_emptied_while_it_runs_denies_no_supply(network, trigger):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    root = archive.supply(block(2000))
    archived_block(net, archive, 2000)
    time.sleep(3)
    if trigger:
        archive.disk.wipe()
    for _ in range(4):
        net[0].publish(net.next_turn(net[0]), block(2000))
        time.sleep(1)
    assert archive.restart().wait_ready().fetch(root, 200).error not in DENIALS
