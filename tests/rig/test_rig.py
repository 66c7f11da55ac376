"""The rig's faults must really strike, or a case would pass without its trigger."""

import time

import pytest

from rig import Fault, background, block, happens
from rig.hosts import pose_as

TOLD = ("--told-slots", "--schedule", 0)


@pytest.mark.parametrize("hosts", [False, True], ids=["loopback", "hosts"])
def test_a_cut_keeps_a_block_from_a_node_until_it_heals(network, hosts):
    net, data = network(4, *TOLD, hosts=hosts).start(), block()
    net.advance(1)
    net.wait_ready()
    with net.links.partition(net[:3], net[3:]):
        root = net[0].publish(1, data)
        assert net[3].get(root, 500) != data
    assert happens(lambda: net[3].get(root) == data, 30)


def test_a_capped_link_is_slow(network):
    net, data = network(4, *TOLD, hosts=True, behind_nat=[2]).start(), block(1_000_000)
    net.advance(1)
    net.wait_ready()
    net[3].host.cap(down_mbps=4)
    began = time.monotonic()
    root = net[0].publish(1, data, wait=None)
    assert happens(lambda: net[3].get(root) == data, 30)
    assert time.monotonic() - began > 1.9


def test_a_failing_disk_confirms_nothing_and_a_frozen_one_waits(network):
    node = network(1).up()[0]
    with node.disk.frozen():
        supply = background(node.offer_supply, block())
        assert not happens(supply.done, 1)
    assert supply.result()
    node.disk.fail(Fault.WRITES)
    assert not node.offer_supply(block())


def test_a_skewed_clock_moves_the_slot_and_a_paused_machine_loses_time(network):
    net = network(1, "--slot-ms", 500)
    net.set_genesis(100)
    node = net[0]
    node.clock.virtualize()
    node.clock.skew(500)
    node.start()
    assert happens(lambda: node.status()["slot"] >= 1100, 10)
    with node.clock.machine_paused():
        time.sleep(5)
    assert 5 <= net.slot() + 1000 - node.status()["slot"] <= 15


def test_a_stream_reaches_a_follower_and_its_events(network):
    net = network(4, *TOLD)
    follower = net.add_follower(net[:2])
    net.start(nodes=net.nodes).advance(1)
    net.wait_ready(net.nodes)
    events, parts = follower.events(), [block(300_000), block(300_000)]
    root = net[0].open_stream(1).write(parts[0]).write(parts[1]).finish().root
    reply = net[1].read_stream(1)
    assert (reply.body, reply["root"]) == (b"".join(parts), root)
    assert follower.get(root, 10_000) == reply.body
    assert happens(lambda: events.of_type("available"), 10)


def test_a_backup_a_snapshot_and_a_clone_have_what_the_disk_had(network):
    net = network(1).up()
    node, root = net[0], net[0].supply(block())
    node.stop()
    backup, snapshot, clone = node.disk.back_up(), node.disk.snapshot(), net.add_clone(node)
    pose_as(clone, "6f1c2b1e-0000-4000-8000-000000000000")
    for change, has_it in [
        (node.disk.wipe, False),
        (lambda: node.disk.restore(backup), True),
        (node.disk.wipe_host, False),
        (lambda: node.disk.roll_back(snapshot), True),
    ]:
        change()
        assert bool(node.start().wait_ready().custody(root)) == has_it
        node.stop()
    assert clone.start().wait_ready().custody(root)


def test_a_joiner_proposes_in_the_next_set(network):
    net = network(3, *TOLD)
    joiner = net.add_validator()
    net.roster.add(net.epoch(5, net.nodes, schedule=[3]))
    net.start(nodes=net.nodes).advance(5)
    assert net.proposer(5) is joiner
    assert joiner.wait_ready().offer(5, block(), wait="dispersed")
