"""An archive's inventory."""

import time

import pytest

from regressions.followers.archives import ARCHIVE, archived_block
from regressions.steps import DENIALS, by_clock
from rig import block, happens
from rig.disks import Fault


def begin(network):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    return net, archive


@pytest.mark.seconds(45)
def test_an_unreadable_inventory_is_made_again_or_named(network, trigger):
    """A page of the inventory is a bad sector. In the control it is not."""
    net, archive = begin(network)
    root = net[0].publish(slot := net.next_turn(net[0]), data := block(2000))
    time.sleep(3)
    archive.stop()
    if trigger:
        archive.disk.fail(Fault.READS, "0.inventory", positioned_only=True)
    archive.start()
    is_ready = happens(archive.is_ready, 10)
    for _ in range(20):
        later = net[0].publish(fresh := net.next_turn(net[0]), block(2000))
        time.sleep(1)
    said = {
        "get": archive.get(root) == data,
        "absent root": archive.fetch("ab" * 32, 500).error,
        "old list": archive.slot_blocks(slot).error,
        "new list": archive.slot_blocks(fresh).error,
        "header": archive.header(later).error,
        "files": len(list(archive.disk.path.glob("*.inventory"))),
    }
    print(is_ready, archive.is_ready(), said, archive.log()[-1500:], archive.swell("doctor").stdout)
    assert not archive.is_ready() or (said["new list"], said["absent root"]) == (None, "missing")


@pytest.mark.seconds(45)
@pytest.mark.parametrize("how", ["no_setting", "clock_ahead", "upstreams_down", "release"])
def test_a_loss_outlasts_a_start(network, trigger, how, release):
    net, archive = begin(network)
    roots = [archive.supply(block(2000)), archived_block(net, archive, 2000)[0]]
    time.sleep(3)
    archive.kill()
    for pattern in ("*.custody", "*.feed"):
        for path in archive.disk.damage().glob(pattern):
            path.unlink()
    flags = list(archive.flags)
    if how == "no_setting":
        archive.flags = flags[:-2]
    if how == "clock_ahead":
        archive.clock.skew(20_000)
    if how == "upstreams_down":
        [it.stop() for it in net[:2]]
    archive.start(build=release if how == "release" else None)
    time.sleep(4)
    if how == "no_setting":
        print([archive.fetch(root, 200).error for root in roots])
    archive.stop()
    archive.flags = flags
    if how == "clock_ahead":
        archive.clock.skew(0)
    if how == "upstreams_down":
        [it.start() for it in net[:2]]
    archive.start(build=net.build).wait_ready()
    said = [archive.fetch(root, 200).error for root in roots]
    print(how, said)
    assert not [it for it in said if it in DENIALS]
