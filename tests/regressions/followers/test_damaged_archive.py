"""The disk damages a block that only an archive still has."""

import os

import pytest

from regressions.followers.archives import ARCHIVE, archived_block
from regressions.steps import DENIALS, by_clock, flip_bit
from rig import block, until


@pytest.mark.bug("W216")
@pytest.mark.seconds(20)
def test_an_archive_does_not_deny_a_damaged_block_within_its_term(network, trigger):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    slot = net.next_turn(net[0])
    root = net[0].publish(slot, block(200_000))
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    net.wait_for_slot(slot + 130)
    archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    if trigger:
        flip_bit(archive.disk.damage(pages=1) / name, length // 2)
    archive.start().wait_ready()
    said = [archive.fetch(root).error, archive.fetch(root, slot=slot).error]
    assert not set(said) & set(DENIALS), (said, archive.status()["custody"])


@pytest.mark.bug("L100")
@pytest.mark.seconds(20)
@pytest.mark.parametrize("pages", [1, 8])
def test_an_archive_mends_a_damaged_page_and_denies_no_block_that_it_cannot_mend(network, pages):
    net = network(4, *by_clock(100, 50), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    root, data = archived_block(net, archive, 200_000)
    until(lambda: not any(node.disk.segments() for node in net), 30, "validators have the block")
    archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    with open(archive.disk.damage(pages=pages) / name, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096 * pages), length // 8192 * 4096)
    archive.start().wait_ready()
    if pages == 1:
        assert archive.get(root, 10_000) == data
    else:
        assert {archive.fetch(root).status, archive.fetch(root, slot=1).status} == {503}
        assert archive.custody(root) is None
