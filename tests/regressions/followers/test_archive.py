"""A follower with `--keep-slots` keeps, lists and serves blocks that the network has let go."""

import time

import pytest

from rig import block, happens, require, until

SHORT = ("--slot-ms", 50, "--schedule", 0, "--retained-slots", 100)


def has_deleted(node, root):
    return node.custody(root) == 0 and node.get(root, 0) == "missing"


@pytest.mark.loss
@pytest.mark.seconds(45)
def test_an_archive_outlasts_the_retention_and_a_crash_and_others_fetch_from_it(network):
    net = network(4, *SHORT)
    archive = net.add_follower(net[1:3])
    child = net.add_follower([archive])
    archive.flags += ["--keep-slots", 600]
    net.up(nodes=[*net, archive])
    net.give(net.epoch(net.slot() + 60, list(net), schedule=[0]))
    slot, data = net.next_turn(net[0]), block(300_000)
    root = net[0].publish(slot, data)
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    until(lambda: all(has_deleted(node, root) for node in net), 30, "validators keep the block")
    archive.kill()
    archive.start().wait_ready()
    assert [it["root"] for it in archive.slot_blocks(slot)["blocks"]] == [root]
    assert archive.slot_blocks(slot + 1)["unheard"] == [net[0].key]
    assert archive.slot_blocks(slot - 1).error == "expired"
    assert archive.get(root, slot=slot) == data
    assert root in archive.swell("follow", "--once").stdout
    assert archive.call("/v1/epochs", from_slot=slot).json[0]["first_slot"] == 0

    # A child copies only what the network retains, and can ask for the rest.
    child.start("--trust-upstreams").wait_ready()
    assert not happens(lambda: child.custody(root), 1)
    assert child.get(root, 5000, slot=slot) == data
    require(net.slot() < slot + 600, "the case was too slow")

    net.wait_for_slot(slot + 610)
    assert happens(lambda: archive.custody(root) == 0, 10)
    assert archive.slot_blocks(slot).error == "expired"
    time.sleep(0.5)
    assert archive.is_ready()


@pytest.mark.parametrize("flags", [["--keep-slots", 1000], ["--trust-upstreams"]])
def test_a_validator_refuses_a_followers_setting(network, flags):
    node = network(1)[0]
    assert not node.try_start(*flags)
    assert "is for followers" in node.log()
