"""Directories of earlier formats keep what they confirmed, whatever retention the upgrade sets."""

import re
import time

import pytest

from regressions.steps import drains, replace_disk, told
from rig import block, happens, require, until


def publish_in(net, slots):
    """Has a block certified in each slot. Returns the blocks by their roots."""
    blocks = {}
    for slot in slots:
        net.advance(slot)
        data = block(2000)
        blocks[net[0].publish(slot, data)] = data
    return blocks


def walk(net, slots):
    """Tells these slots at the chain's own pace."""
    for slot in slots:
        net.advance(slot)
        time.sleep(net.slot_s)


def on_earlier_release(network, build, retained):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", retained)
    net = network(4, *flags, bls=False)
    for node in net:
        node.configure(read_token_file=None)
    net.start(build=build).advance(1)
    return net.wait_ready()


def upgrade(net, swell, slot, retained):
    for node in net:
        node.stop()
    net.roster.set(retained_slots=retained)
    net.start(build=swell).advance(slot)
    net.wait_ready()


@pytest.mark.bug("L65")
@pytest.mark.seconds(30)
def test_a_few_blocks_outlast_a_retention_that_the_upgrade_lowers(network, earlier, swell, trigger):
    """So young a directory is the same under any retention. In the control the retention stays."""
    net = on_earlier_release(network, earlier, 1000)
    blocks = publish_in(net, range(1, 4))
    supplied = block()
    supplied_root = net[1].supply(supplied)
    require(happens(lambda: all(node.custody(it) for node in net for it in blocks), 10))
    upgrade(net, swell, 4, 100 if trigger else 1000)
    walk(net, range(5, 150))
    for node in net:
        node.restart().advance(150)
    walk(net, range(150, 300))

    for node in net:
        assert all(node.custody(root) and node.get(root) == it for root, it in blocks.items())
    assert net[1].custody(supplied_root)
    assert [node.get(supplied_root, 10_000) for node in net] == [supplied] * 4


@pytest.mark.bug("C154")
@pytest.mark.seconds(30)
def test_old_blocks_hold_up_no_drain_and_keep_no_new_ones(network, format_4, swell):
    """One wide segment shows only that the retention was longer, and not by how much."""
    net = on_earlier_release(network, format_4, 200)
    old = publish_in(net, range(1, 15))
    net[3].supply(block())
    upgrade(net, swell, 15, 100)
    new = publish_in(net, range(16, 18))
    assert net[3].swell("drain", "--timeout", 20).returncode == 0
    walk(net, range(18, 200))
    assert happens(lambda: not any(net[1].custody(root) for root in new), 10)
    assert all(net[1].custody(root) for root in old)


@pytest.mark.bug("C129")
@pytest.mark.seconds(40)
def test_a_validator_that_was_down_before_a_plain_upgrade_drains(network, format_3, swell, trigger):
    """It was down for 80 slots, so it has blocks that have expired at all its peers. The retention
    stays 100. In the control it was not down."""
    net = on_earlier_release(network, format_3, 100)
    publish_in(net, range(1, 61))
    if trigger:
        net[3].stop()
    publish_in(net, range(61, 141))
    if trigger:
        net[3].start()
    publish_in(net, range(141, 161))
    upgrade(net, swell, 161, 100)
    new = publish_in(net, range(162, 170))
    walk(net, range(170, 330))
    assert net[3].swell("drain", "--timeout", 10).returncode == 0
    assert happens(lambda: not any(node.custody(root) for node in net for root in new), 10)
    assert [node.slot_blocks(150).error for node in net[:3]] == ["expired"] * 3


@pytest.mark.bug("W155")
@pytest.mark.seconds(30)
def test_a_retention_that_the_upgrade_raises_denies_no_deleted_block(network, format_3, swell):
    """Nothing shows that the earlier release has deleted the block, so the slot is retained again.
    A node may say only that it has not heard of the block."""
    net = on_earlier_release(network, format_3, 100)
    root = list(publish_in(net, range(1, 181)))[9]
    require(happens(lambda: net[1].custody(root) == 0, 30), "the block was not deleted")
    upgrade(net, swell, 181, 1000)
    publish_in(net, range(182, 190))
    listed = net[1].slot_blocks(10)
    assert listed.error == "expired" or listed["unheard"] == [net[0].key]
    read = net[1].read_stream(10, timeout_ms=2000)
    assert (read.error or read["verdict"]) in ("missing", "expired")


def test_an_earlier_release_refuses_a_migrated_directory(network, earlier, swell):
    net = on_earlier_release(network, earlier, 100)
    blocks = publish_in(net, range(1, 3))
    upgrade(net, swell, 3, 100)
    node = net[0]
    node.stop()
    files = {path: path.read_bytes() for path in node.disk.path.iterdir()}
    node.spawn(build=earlier)
    assert node.process.wait(20) != 0
    assert re.search(r"has format 6, and this release reads format [345]", node.log())
    assert files == {path: path.read_bytes() for path in node.disk.path.iterdir()}
    node.start(build=swell).advance(3)
    assert all(node.get(root) == data for root, data in blocks.items())


@pytest.mark.bug("L80")
@pytest.mark.seconds(30)
@pytest.mark.parametrize("old", [3, 4])
def test_u1_drained_disks_keep_blocks_from_before_an_upgrade(
    format_3, format_4, network, swell, trigger, old
):
    """The upgrade lowers the retention from 1,000 to 100. In the control it stays."""
    net = network(4, *told(1000, slot_ms=50), "--schedule", 0, bls=False)
    for node in net:
        node.configure(read_token_file=None)
    net.start(build=format_3 if old == 3 else format_4).advance(1)
    data = block(50_000)
    root = net.wait_ready()[0].publish(1, data)
    until(lambda: all(node.custody(root) for node in net), 10, "a node lacks the block")
    for node in net:
        node.stop()
    net.roster.set(retained_slots=100 if trigger else 1000)
    net.start(build=swell).advance(2)
    net.wait_ready()
    walk(net, range(3, 160))
    for node in net:
        require(node.custody(root), "the block has gone already")
        require(drains(node, 30), f"{node} cannot be drained")
        replace_disk(node)
        net.advance(160)
        node.wait_ready()
    assert net[0].get(root, 13_000) == data


@pytest.mark.bug("L80")
@pytest.mark.seconds(30)
def test_an_old_supply_on_an_idle_chain_is_handed_over(network, earlier, swell, trigger):
    """No peer has a block from before the upgrade. In the control the retention stays."""
    net, data = on_earlier_release(network, earlier, 1000), block()
    root = net[3].supply(data)
    upgrade(net, swell, 2, 100 if trigger else 1000)
    walk(net, range(3, 160))
    assert drains(net[3], 20)
    replace_disk(net[3])
    walk(net, range(160, 300))
    assert [node.get(root, 13_000) for node in net] == [data] * 4
