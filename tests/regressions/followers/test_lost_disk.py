"""A follower is not ready without the blocks that its disk has lost."""

import time

import pytest

from rig import block, happens, require, until


def with_follower(network):
    net = network(4, "--told-slots", "--schedule", 0, hosts=True)
    follower = net.add_follower(net[:2])
    net.start(nodes=net.nodes).advance(1)
    return net.wait_ready(net.nodes), follower


def lacking_while_ready(node, roots, seconds):
    """The most blocks that the node has lacked between two answers that it is ready."""
    most, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        was_ready = node.is_ready()
        lacking = sum(node.custody(root) == 0 for root in roots)
        most = max(most, lacking * (was_ready and node.is_ready()))
    return most


def assert_refills_before_it_is_ready(follower, roots, trigger):
    """Its link takes seconds to bring it the blocks again."""
    follower.host.cap(10, 10)
    if trigger:
        follower.disk.wipe()
    assert lacking_while_ready(follower, roots, 8) == 0
    assert happens(follower.is_ready, 60)
    assert all(map(follower.custody, roots))


@pytest.mark.unserved
@pytest.mark.seconds(20)
def test_a_follower_whose_directory_is_deleted_waits_for_its_blocks(network, trigger):
    (net, follower), roots = with_follower(network), []
    for slot in range(1, 21):
        net.advance(slot)
        roots.append(net[0].publish(slot, block(200_000)))
    until(lambda: all(map(follower.custody, roots)), 30, "the follower lacks blocks")
    assert_refills_before_it_is_ready(follower, roots, trigger)


@pytest.mark.unserved
@pytest.mark.seconds(20)
def test_it_waits_for_its_supplies_too_if_an_upstream_has_them(network, trigger):
    net, follower = with_follower(network)
    blocks = [block(500_000) for _ in range(8)]
    roots = [follower.supply(data) for data in blocks]
    require([net[0].supply(data) for data in blocks] == roots)
    assert_refills_before_it_is_ready(follower, roots, trigger)
