"""Blocks that a drain has handed over outlast a rolling wipe of those that took them."""

import time

import pytest

from regressions.steps import drain_by_api
from rig import block, in_parallel, require


def walk(net, slots):
    for slot in slots:
        net.advance(slot)
        time.sleep(0.1)


@pytest.mark.bug("L82")
@pytest.mark.seconds(40)
def test_a_rolling_wipe_of_leavers_keeps_the_blocks_that_they_took_over(network, trigger):
    net = network(12, "--told-slots", "--slot-ms", 1000, stakes=[1] * 4 + [0] * 8, schedule=[0])
    first, second, third = net[:4], net[4:8], net[8:]
    net.roster.add(net.epoch(10, second, schedule=[0]))
    net.roster.add(net.epoch(30, third, schedule=[0]))
    net.start().advance(1)
    net.wait_ready(first)
    roots = []
    for slot in range(1, 4):
        net.advance(slot)
        roots.append(first[0].publish(slot, block(100_000)))
    walk(net, range(4, 20))
    net.wait_ready(second)
    for node in first:
        drain_by_api(node, 60)
        node.stop()
    walk(net, range(20, 40))
    net.wait_ready(second + third)
    for node in second:
        node.stop()
        if trigger:
            node.disk.wipe()
        node.start().advance(39)
        net.wait_ready(second + third)
        time.sleep(3)
        require(not node.status()["unobtainable_roots"], "the node names a block that it lacks")
        print({it: it.custody(roots[0]) for it in net.running})
    errors = in_parallel(lambda root: third[0].fetch(root, 13_000).error, roots)
    assert errors == [None] * len(roots)


@pytest.mark.bug("L82")
@pytest.mark.seconds(40)
def test_a_wiped_confirmer_fetches_from_a_holder_that_comes_back_later(network, trigger):
    net = network(5, "--told-slots", "--slot-ms", 1000, stakes=[1, 0, 0, 0, 0], schedule=[0])
    leaver, members = net[0], net[1:5]
    net.roster.add(net.epoch(10, members, schedule=[0]))
    net.start().advance(1)
    root = leaver.wait_ready().publish(1, block(100_000), wait=None)
    walk(net, range(2, 20))
    net.wait_ready(members)
    drain_by_api(leaver, 60)
    leaver.stop()
    holders = [node for node in members if node.custody(root)]
    require(len(holders) == 2, f"the drain has had other confirmers than two: {holders}")
    one, other = holders
    one.stop()
    one.disk.wipe()
    if trigger:
        other.stop()
    one.start().advance(19)
    one.wait_ready()
    if trigger:
        other.start().advance(19)
    net.wait_ready(members)
    time.sleep(20)
    require(not one.status()["unobtainable_roots"], "the node names a block that it lacks")
    other.stop()
    other.disk.wipe()
    other.start().advance(19)
    net.wait_ready(members)
    assert members[0].fetch(root, 13_000).error is None
