"""An archive's feed goes by the archive's own term."""

import os
import shutil
import time

import pytest

from regressions.steps import by_clock
from rig import block, require, until

KEEPS = ("--keep-slots", 100_000)


def archived_block(net, archive):
    """Publishes a block, and waits until only the archive has it."""
    data = block(50_000)
    root = net[0].publish(net.next_turn(net[0]), data)
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    until(lambda: not any(node.custody(root) for node in net), 30, "validators keep the block")
    time.sleep(2)
    return root, data


@pytest.mark.bug("W238")
@pytest.mark.seconds(25)
def test_the_feed_has_the_blocks_of_a_directory_that_was_away(network, trigger):
    """The directory is moved away for 3 s, and moved back. In the control it stays."""
    net = network(4, *by_clock(100, 50), "--schedule", 0)
    archive = net.add_follower(net[1:])
    archive.flags += KEEPS
    net.up(nodes=net.nodes)
    root, data = archived_block(net, archive)
    require(root in archive.swell("follow", "--once").stdout, "the feed lacks the block already")
    if trigger:
        path, aside = archive.disk.damage("moved"), archive.home / "aside"
        os.rename(path, aside)
        time.sleep(3)
        shutil.rmtree(path, ignore_errors=True)
        os.rename(aside, path)
    time.sleep(3)
    require(archive.restart().wait_ready().get(root) == data, "the block has gone")
    assert root in archive.swell("follow", "--once").stdout
