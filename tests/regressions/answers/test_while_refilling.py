"""A node with an emptied, restored or damaged disk denies no block that it has confirmed."""

import os
import time

import pytest

from regressions.steps import restart
from rig import block, happens, in_parallel, require, until


def refilling(network, trigger, how):
    """A validator that has just come back, and the roots of the blocks that it had confirmed."""
    net = network(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0).start()
    net.advance(1)
    net.wait_ready()
    node, roots = net[1], []
    node.stop()
    backup = node.disk.back_up()
    node.start().advance(1)
    node.wait_ready()
    for slot in range(1, 13):
        net.advance(slot)
        roots.append(net[0].publish(slot, block(2_000_000)))
        until(lambda: node.custody(roots[-1]), 10, "the node does not confirm the block")
    node.stop()
    if trigger:
        node.disk.wipe() if how == "emptied" else node.disk.restore(backup)
    # The brief's scale: 2 MB on 10 Mbps.
    node.start("--max-down-mbps", 10).advance(12)
    until(
        lambda: (reply := node.readiness()) or reply["reason"] == "refilling",
        30,
        "the node does not hear its peers",
    )
    return node, roots


def is_refilling(node):
    return (node.readiness().json or {}).get("reason") == "refilling"


@pytest.mark.bug("W250")
@pytest.mark.parametrize("how", ["emptied", "restored"])
def test_a_refilling_validator_does_not_call_its_confirmed_blocks_missing(network, trigger, how):
    node, roots = refilling(network, trigger, how)
    words = in_parallel(lambda root: node.fetch(root, None).error, roots[:3])
    require(not trigger or is_refilling(node), "the refill is over")
    assert "missing" not in words


@pytest.mark.bug("W250")
def test_a_refilling_validator_gives_no_empty_list_of_custody(network, trigger):
    node, roots = refilling(network, trigger, "emptied")
    counts = [node.custody(root) for root in roots]
    require(not trigger or is_refilling(node), "the refill is over")
    assert 0 not in counts


def with_blocks(network, count, size):
    """Four validators, which all hold so many blocks. Returns the network and the roots."""
    net = network(4, "--slot-ms", 1000, "--schedule", 0).up()
    roots = [net[0].publish(net.next_turn(net[0]), block(size)) for _ in range(count)]
    until(lambda: all(it.custody(root) for it in net for root in roots), 10, "a node lacks one")
    return net, roots


@pytest.mark.bug("W250")
@pytest.mark.parametrize("timeout_ms", [0, 300])
def test_u39_a_wiped_node_does_not_call_its_confirmed_block_missing(network, trigger, timeout_ms):
    """All peers are up, and have the blocks. In the control the disk is kept."""
    (net, roots), said = with_blocks(network, 5, 300_000), set()
    for _ in range(4):
        restart(net, [net[3]], wiped=[net[3]] if trigger else [])
        end = time.monotonic() + 30
        while not net[3].is_ready() and time.monotonic() < end:
            said |= {net[3].fetch(root, timeout_ms).error for root in roots}
    assert "missing" not in said


@pytest.mark.bug("W250")
def test_u39_two_wiped_nodes_in_a_partition_call_no_confirmed_block_missing(network, trigger):
    """They reach only each other. In the control they have their disks."""
    net, (root,) = with_blocks(network, 1, 300_000)
    net.links.partition(net[:2], net[2:])
    restart(net, net[2:], wiped=net[2:] if trigger else [])
    assert "missing" not in [net[3].fetch(root).error for _ in range(5)]


@pytest.mark.bug("W251")
def test_u40_a_damaged_block_that_is_owed_is_not_called_missing(network, trigger):
    """Half of the block's pages are zeroed at one node, and all peers are up. In the control the
    disk is sound."""
    net, (root,) = with_blocks(network, 1, 3_000_000)
    node = net[3]
    time.sleep(1)
    node.stop()
    name, length = max(node.disk.segments().items(), key=lambda it: it[1])
    if trigger:
        with open(node.disk.damage() / name, "r+b") as file:
            os.pwrite(file.fileno(), bytes(length // 2), length // 4)
    node.start()
    said, end = set(), time.monotonic() + 3
    while time.monotonic() < end:
        said.add(node.fetch(root, 0).error)
    assert "missing" not in said


@pytest.mark.bug("W250")
@pytest.mark.parametrize("slot_ms", [100, 6000])
def test_a_wiped_validator_of_twelve_denies_nothing_and_then_answers(network, trigger, slot_ms):
    """A refill among twelve brings only a lane of each block. Three validators are offline."""
    net = network(12, "--told-slots", "--slot-ms", slot_ms, "--schedule", 0).start()
    net.advance(1)
    node, roots = net.wait_ready()[1], []
    for slot in range(1, 6):
        net.advance(slot)
        roots.append(net[0].publish(slot, block(300_000)))
    until(lambda: all(node.custody(root) for root in roots), 10, "the node lacks a block")
    for other in net[9:]:
        other.stop()
    node.stop()
    if trigger:
        node.disk.wipe()
    node.start()
    net.advance(50, net[:9])
    lists = set()

    def is_ready():
        lists.update(node.custody(root) for root in roots)
        return node.is_ready()

    until(is_ready, 60, "the node is not ready")
    assert 0 not in lists
    assert "missing" not in [node.fetch(root, 0).error for root in roots]
    assert all(node.get(root, 12_000) for root in roots)
    assert happens(lambda: node.fetch("ab" * 32, 300).error == "missing", 10)
    assert node.custody("ab" * 32) == 0


@pytest.mark.bug("W250")
def test_a_wiped_validator_denies_no_chunk_that_it_has_confirmed(network, trigger):
    net, (root,) = with_blocks(network, 1, 300_000)
    net.links.partition(net[:3], net[3:])
    restart(net, [net[3]], wiped=[net[3]] if trigger else [])
    path = f"/v1/blocks/{root}/chunks/0"
    assert net[3].call(path).error != "missing"
    net.links.heal()
    assert happens(lambda: net[3].call(path), 20)
