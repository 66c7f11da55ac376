"""An archive of an idle chain, which repeats one block's bytes, loses part of its disk."""

import os
import time

import pytest

from bugs.denials.test_repeated_bytes import answers, denials
from regressions.feed.test_feed import feed
from regressions.feed.test_outages import has_line
from regressions.followers.archives import ARCHIVE
from regressions.steps import by_clock
from rig import block, happens, require, until
from rig.disks import Fault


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
    holes = [slot for slot in blocks if not has_line(lines, slot)]
    print("SAID", dict(said := answers(archive, blocks)), "holes in the feed", holes)
    assert not denials(said) and not holes


@pytest.mark.parametrize("file", ["ages", "slots", "deleted", ".custody"])
def test_a_brief_read_fault_at_the_start_hides_no_lost_header(network, trigger, file):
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
        archive.disk.fail(Fault.READS, file=file)
    archive.start()
    time.sleep(2)
    archive.disk.mend()
    judge(archive, blocks)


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
