"""A follower is not ready without the blocks that its disk has lost."""

import time

import pytest

from regressions.steps import restart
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


@pytest.mark.bug("K26")
@pytest.mark.seconds(20)
def test_u41_a_wiped_follower_is_not_ready_without_its_supply(network, trigger):
    """Its upstream has the same bytes. In the control the disk is kept."""
    net = network(4, "--slot-ms", 1000)
    follower = net.add_follower(net[:2])
    net.up(nodes=net.nodes)
    data = block(100_000)
    root = follower.supply(data)
    net[0].supply(data)
    restart(net, [follower], wiped=[follower] if trigger else [])
    follower.wait_ready()
    assert happens(lambda: follower.custody(root), 15)


@pytest.mark.bug("K26")
@pytest.mark.seconds(30)
@pytest.mark.parametrize("tier", [1, 2])
def test_a_follower_has_its_supplies_when_ready_after_a_roll_of_wipes(network, trigger, tier):
    """The holder is no upstream. The upstream's disk goes first, and then the follower's."""
    net = network(4, "--told-slots", "--schedule", 0)
    upstream = net[0] if tier == 1 else net.add_follower(net[:2])
    follower = net.add_follower([upstream])
    net.start(nodes=net.nodes).advance(1)
    net.wait_ready(net.nodes)
    blocks = [block(10_000) for _ in range(40)]
    roots = [follower.supply(data) for data in blocks]
    for data in blocks:
        net[3].supply(data)
    for node in (upstream, follower):
        node.kill()
        if trigger:
            node.disk.wipe()
        node.start().advance(1)
        net.wait_ready(net.nodes)
        if node is upstream:
            # The follower has found the new process once it gets a block, and a supply then ends
            # when that process has all records.
            data = block(10_000)
            root = net[3].supply(data)
            until(lambda it=root: follower.fetch(it), 60, "the follower has no upstream")
            roots.append(follower.supply(data))
    assert all(follower.custody(root) for root in roots)


@pytest.mark.bug("K26")
def test_a_follower_takes_supplies_beside_an_upstream_of_the_last_release(network, release):
    """That upstream keeps no record, and is not waited for."""
    net = network(4, "--slot-ms", 1000)
    follower = net.add_follower(net[:2])
    net.start(build=release, nodes=net[:1])
    net.start(nodes=[*net[1:], follower]).wait_ready(net.nodes)
    data = block(100_000)
    root = follower.supply(data)
    net[0].supply(data)
    restart(net, [follower], wiped=[follower])
    assert follower.wait_ready().custody(root)


@pytest.mark.bug("L83")
@pytest.mark.seconds(20)
@pytest.mark.parametrize("role", ["follower", "quorum", "newly started"])
def test_a_supply_in_a_cut_is_refused_or_outlasts_a_wipe(network, trigger, role):
    """Another node has the same bytes. In the control the node is not cut off."""
    net = network(4, "--slot-ms", 1000, stakes=[1, 1, 1, 9 if role == "quorum" else 1], hosts=True)
    node = net.add_follower(net[:2]) if role == "follower" else net[3]
    net.up(nodes=net.nodes)
    data = block(100_000)
    root = net[0].supply(data)
    if trigger:
        net.links.partition([node], [it for it in net.nodes if it is not node])
    if role == "newly started":
        node.restart()
    reply = node.offer_supply(data)
    require(reply or (trigger and reply["reason"] == "unrecorded"), f"another refusal: {reply}")
    node.kill()
    node.disk.wipe()
    net.links.heal()
    node.start().wait_ready()
    assert not reply or node.custody(root)


@pytest.mark.bug("K29")
@pytest.mark.loss
def test_a_follower_whose_upstreams_keep_no_records_gets_its_supply_back(network, release, trigger):
    """In the control the disk is kept."""
    net = network(2, "--slot-ms", 1000)
    follower = net.add_follower(net[:1])
    net.start(build=release)
    follower.start(build=net.build).wait_ready()
    data = block(100_000)
    root = follower.supply(data)
    net[0].wait_ready().supply(data)
    restart(net, [follower], wiped=[follower] if trigger else [])
    assert follower.wait_ready().custody(root)


@pytest.mark.bug("K40")
@pytest.mark.open
def test_a_follower_on_a_new_host_gets_a_supply_back_that_no_upstream_has_recorded(
    network, release, trigger
):
    """In the control only the data directory is lost."""
    net = network(2, "--slot-ms", 1000)
    follower = net.add_follower(net[:1])
    net.start(build=release)
    follower.start(build=net.build).wait_ready()
    data = block(100_000)
    reply = follower.offer_supply(data)
    require(reply or (trigger and reply["reason"] == "unrecorded"), f"another refusal: {reply}")
    net[0].wait_ready().supply(data)
    follower.kill()
    follower.disk.wipe_host() if trigger else follower.disk.wipe()
    assert not reply or follower.start().wait_ready().custody(reply.root)
