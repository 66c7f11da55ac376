"""An archive of an idle chain, which repeats one block's bytes, loses part of its disk."""

import os
import time
from collections import Counter

import pytest

from regressions.feed.test_feed import feed
from regressions.feed.test_outages import has_line
from regressions.followers.archives import ARCHIVE
from regressions.steps import DENIALS, by_clock
from rig import block, happens, require, until
from rig.disks import Fault


def answers(node, blocks):
    """Counts what each route says about these slots' blocks."""
    said = Counter()
    for slot, root in blocks.items():
        listed = node.slot_blocks(slot, timeout_ms=50)
        said["list", listed.error or ("ok" if listed["blocks"] else "empty")] += 1
        said["get", node.fetch(root, 50, slot=slot).error or "ok"] += 1
        said["header", node.header(root, slot=slot).error or "ok"] += 1
    return said


def denials(said):
    return {it: count for it, count in said.items() if it[1] in (*DENIALS, "empty")}


def archive_of(net, idle, count=20):
    """Publishes so many blocks, and returns them once the validators have deleted them."""
    blocks = {}
    for _ in range(count):
        slot = net.next_turn(net[0])
        blocks[slot] = net[0].publish(slot, idle)
    until(lambda: not any(node.disk.segments() for node in net), 60, "validators keep the blocks")
    return blocks


def judge(archive, blocks):
    time.sleep(4)
    require(happens(archive.is_ready, 20), "the archive is not ready")
    lines = feed(archive)
    require(isinstance(lines, list), f"the feed is refused: {lines}")
    holes = [slot for slot in blocks if not has_line(lines, slot)]
    said = answers(archive, blocks)
    assert not denials(said) and not holes
    require({word for _, word in said} <= {"ok", "unreadable"}, f"other answers: {said}")
    require(said["header", "unreadable"], f"the damage has taken no header: {said}")
    assert archive.slot_blocks(min(blocks) - 1).error != "unreadable", "it doubts every slot"


@pytest.mark.bug("W301")
@pytest.mark.seconds(30)
def test_a_brief_read_fault_at_the_start_hides_no_lost_header(network, trigger):
    """One file cannot be read for the first 2 s. In the control there is only the damage."""
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    blocks = archive_of(net, block(2000))
    archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    os.truncate(archive.disk.damage() / name, length * 3 // 4)
    if trigger:
        archive.disk.fail(Fault.READS, file="slots")
    archive.start()
    time.sleep(2)
    archive.disk.mend()
    judge(archive, blocks)


@pytest.mark.bug("W302")
@pytest.mark.nightly
def test_an_earlier_deletion_of_the_same_bytes_hides_no_loss(network, trigger):
    """The node was a plain follower first, and the bytes expired there. In the control that
    earlier block had other bytes."""
    net, idle = network(4, *by_clock(100, 100), "--schedule", 0), block(2000)
    archive = net.add_follower(net[:2])
    net.up(nodes=net.nodes)
    archive_of(net, idle if trigger else block(2000), 1)
    until(lambda: not archive.disk.segments(), 30, "the follower keeps the block")
    archive.stop()
    archive.flags += ARCHIVE
    archive.start().wait_ready()
    blocks = archive_of(net, idle, 5)
    archive.stop()
    require(archive.disk.segments(), "the archive has no blocks")
    for name in archive.disk.segments():
        (archive.disk.damage() / name).unlink()
    archive.start()
    judge(archive, blocks)
