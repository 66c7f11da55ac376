"""A roster whose new epoch has begun before any operator has installed it."""

import contextlib
import time

import pytest

from rig import block, happens, require, until
from rig.sandbox import run


def certify_and_install(net, trigger):
    """Returns the slots, roots and certificates of blocks from before the roster was replaced."""
    new, blocks = net.roster.copy(net.folder / "new.toml"), []
    run(net.build, "roster", "change", new.path, "--at-slot", net.slot() + (2 if trigger else 12))
    for slot in range(net.slot() + 1, net.slot() + 10):
        net.wait_for_slot(slot)
        root = net.proposer(slot).publish(slot, block(1000))
        blocks.append((slot, root, require(net[0].certificate(root)).json))
    new.copy(net.roster.path)
    return blocks


def denials(node, blocks):
    for slot, root, certificate in blocks:
        listed = node.slot_blocks(slot)
        is_omitted = listed and root not in [it["root"] for it in listed["blocks"]]
        if is_omitted or node.verify(certificate).error == "bad_certificate":
            yield slot


def last_epoch(node):
    return node.status()["roster"]["epochs"][-1]["first_slot"]


@pytest.mark.bug("W466")
@pytest.mark.seconds(20)
def test_a_late_reload_denies_no_certified_block_and_a_later_epoch_is_taken(network, trigger):
    net = network(4, "--slot-ms", 1000).up()
    old = net.roster.copy(net.folder / "old.toml")
    blocks = certify_and_install(net, trigger)
    for node in net:
        node.reload()
        until(lambda it=node: "too late" in it.log() or last_epoch(it), 10, "no reload")
    time.sleep(2)
    assert not list(denials(net.wait_ready()[0], blocks))
    if trigger:
        old.copy(net.roster.path)
        net.change_roster("--at-slot", first := net.slot() + 30)
        assert happens(lambda: all(last_epoch(node) == first for node in net), 10)


@pytest.mark.bug("W466")
@pytest.mark.seconds(10)
def test_a_reload_within_the_first_slot_denies_no_certified_block(network, trigger):
    net = network(4, "--told-slots", "--schedule", 0).start()
    net.advance(5)
    root = net.wait_ready()[0].publish(5, block(1000))
    blocks = [(5, root, require(net[0].certificate(root)).json)]
    for node in net:
        until(lambda it=node: it.custody(root), 10, "the block has not spread")
    net.change_roster("--at-slot", 5 if trigger else 6, "--schedule", 1)
    for node in net:
        until(lambda it=node: "too late" in it.log() or last_epoch(it), 10, "no reload")
    assert not list(denials(net.wait_ready()[0], blocks))


@pytest.mark.bug("W466")
@pytest.mark.seconds(20)
@pytest.mark.parametrize("late", [2, 4], ids=["its side", "all"])
def test_a_reload_in_a_partition_waits_for_the_peers(network, late):
    """The epoch is taken if the other side has it, and refused if not."""
    net = network(4, "--told-slots", "--schedule", 0).start()
    net.advance(1)
    net.wait_ready()
    run(net.build, "roster", "change", net.roster.path, "--at-slot", 2, "--schedule", 0)
    for node in net[late:]:
        node.reload()
        until(lambda it=node: last_epoch(it), 10, "no reload")
    with net.links.partition(net[:2], net[2:]) if late == 2 else contextlib.nullcontext():
        net.advance(2)
        root = net[0].offer(2, block(1000))
        has_block = root and happens(lambda: net[1].custody(root.root), 5)
        with net.links.partition(net[:2], net[2:]) if late == 4 else contextlib.nullcontext():
            until(lambda: not net[1].is_ready(), 30, "the node has not noticed the partition")
            net[1].reload()
            until(lambda: "tries again" in net[1].log() or last_epoch(net[1]), 10, "no reload")
    if late == 2:
        assert happens(lambda: last_epoch(net[1]), 30)
    else:
        require(has_block, "the block has not spread")
        assert happens(lambda: "too late" in net[1].log(), 30) and not last_epoch(net[1])


@pytest.mark.open
@pytest.mark.bug("W466")
@pytest.mark.nightly
@pytest.mark.seconds(25)
def test_a_restart_with_a_late_epoch_denies_no_certified_block(network, trigger):
    net = network(4, "--slot-ms", 1000).up()
    blocks = certify_and_install(net, trigger)
    for node in net:
        node.restart()
    assert not list(denials(net.wait_ready()[0], blocks))


@pytest.mark.bug("W512")
@pytest.mark.open
@pytest.mark.seconds(25)
def test_a_reload_on_the_side_of_a_partition_that_lacks_the_block(network, trigger):
    """In the control all reload after the partition."""
    net = network(7, "--told-slots", "--schedule", 0).start()
    net.advance(4)
    net.wait_ready()[0].publish(4, block(1000))
    net.advance(5)
    time.sleep(1)
    with net.links.partition(net[:4], net[4:]):
        reply = require(net[0].insist(5, block(1000), 30, wait="dispersed"), "no certificate")
        run(net.build, "roster", "change", net.roster.path, "--at-slot", 5, "--schedule", 1)
        if trigger:
            for node in net:
                node.reload()
            time.sleep(2)
    if not trigger:
        time.sleep(8)
        for node in net:
            node.reload()
    time.sleep(10)
    assert not [it for it in net if list(denials(it, [(5, reply.root, reply["certificate"])]))]
