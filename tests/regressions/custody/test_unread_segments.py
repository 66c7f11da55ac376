"""A segment that cannot be read hides custody for as long as that custody is owed.

Each case takes 21 minutes, since a node once forgot an unread file after 20.
"""

import time

import pytest

from regressions.steps import by_clock, drains, fail_store, restart
from rig import Fault, block, require, until

OVER_THE_LIMIT_S = 1215


def restart_with_unread_segments(node):
    node.stop()
    (name,) = node.disk.segments()
    fail_store(node, Fault.READS, name)
    node.start()


@pytest.mark.long
@pytest.mark.bug("L81")
@pytest.mark.seconds(1300)
def test_an_archive_does_not_deny_a_block_that_it_cannot_read(network, trigger):
    """In the control the fault lasts for 15 s."""
    net = network(2, *by_clock(100, 500), "--schedule", 0)
    archive = net.add_follower(list(net))
    archive.flags += ["--keep-slots", 100_000]
    net.up(nodes=net.nodes)
    slot, data = net.next_turn(net[0]), block(100_000)
    root = net[0].publish(slot, data)
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    until(lambda: not any(node.custody(root) for node in net), 90, "validators keep the block")
    restart_with_unread_segments(archive)
    time.sleep(OVER_THE_LIMIT_S if trigger else 15)
    said = [archive.fetch(root), archive.fetch(root, slot=slot), archive.slot_blocks(slot)]
    said += [archive.call(f"/v1/blocks/{root}/custody")]
    print(said, archive.readiness())
    archive.disk.mend()
    until(lambda: archive.get(root) == data, 15, "the block was not on the disk")
    assert [it.status for it in said] == [503] * 4


@pytest.mark.long
@pytest.mark.bug("L81")
@pytest.mark.seconds(1300)
def test_a_drain_waits_for_an_unread_supply_of_a_longer_retention(network, trigger):
    """The supply is owed for 10,000 s. In the control the fault lasts for 15 s."""
    net = network(4, *by_clock(20_000, 500)).up()
    node, data = net[3], block(100_000)
    root = node.supply(data)
    restart(net, retained=100)
    net.wait_ready()
    restart_with_unread_segments(node)
    time.sleep(OVER_THE_LIMIT_S if trigger else 15)
    said = [node.fetch(root), node.call(f"/v1/blocks/{root}/custody")]
    is_safe = drains(node, 20)
    print(said, node.readiness(), [it.custody(root) for it in net])
    require(not any(it.custody(root) for it in net[:3]), "a peer has the block")
    node.disk.mend()
    until(lambda: node.get(root) == data, 15, "the block was not on the disk")
    assert not is_safe and [it.status for it in said] == [503] * 2
