"""A block that an archive cannot mend holds up no later block of its feed."""

import os
import time

import pytest

from regressions.feed.test_holes import archive_with_a_sole_copy
from regressions.feed.test_outages import follow, has_line
from regressions.followers.archives import ARCHIVE
from regressions.steps import by_clock
from rig import block, happens, until
from rig.disks import Fault


@pytest.mark.bug("C206")
@pytest.mark.seconds(80)
def test_an_archives_feed_passes_a_block_that_it_cannot_mend(network, trigger):
    """Eight pages of one block are damaged, and in the control one."""
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    blocks = {}
    for _ in range(5):
        slot = net.next_turn(net[0])
        blocks[slot] = net[0].publish(slot, block(200_000))
    until(lambda: not any(node.disk.segments() for node in net), 60, "validators keep the blocks")
    archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    pages = 8 if trigger else 1
    with open(archive.disk.damage(pages=pages) / name, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096 * pages), length // 8192 * 4096)
    archive.start().wait_ready()
    slot = net.next_turn(net[0])
    blocks[slot] = net[0].publish(slot, block())
    began, lines = time.monotonic(), follow(archive)
    happens(lambda: all(has_line(lines, it) for it in blocks), 60)
    said = [(it["type"], it.get("slot"), it.get("reason") or it.get("error")) for it in lines]
    print(f"{time.monotonic() - began:.0f} s, ready: {archive.is_ready()}, {list(blocks)}: {said}")
    assert all(has_line(lines, it) for it in blocks)


@pytest.mark.bug("C206")
@pytest.mark.nightly
@pytest.mark.seconds(45)
def test_an_archives_feed_waits_for_a_block_whose_reads_fail(network, trigger):
    archive, slot, *_ = archive_with_a_sole_copy(network)
    archive.restart().wait_ready()
    if trigger:
        archive.disk.fail(Fault.READS, file=".custody")
    lines = follow(archive)
    time.sleep(18)
    archive.disk.mend()
    assert happens(lambda: any(it.get("slot") == slot for it in lines), 20)
    assert [it["type"] for it in lines if it.get("slot") == slot] == ["block"]
