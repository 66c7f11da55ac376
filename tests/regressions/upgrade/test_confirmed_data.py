"""An upgrade keeps all that the earlier release confirmed."""

import time

import pytest

from regressions.steps import DENIALS, fail_store, ready, restart, told, walk
from rig import Fault, block, require

stores_no_retention = pytest.mark.parametrize(
    "earlier", [3, 4], ids="format_{}".format, indirect=True
)


def fill(net, slots):
    """Has a block certified in each slot, no faster than the slots last. Returns their roots."""
    roots = {}
    for slot in slots:
        net.advance(slot)
        roots[slot] = net[0].publish(slot, block(2000))
        time.sleep(net.slot_s)
    return roots


def upgrade(net, retained, slot):
    for node in net:
        node.build = net.build
    restart(net, retained=retained)
    net.advance(slot)
    ready(*net)


def lacking(net, roots):
    """How many of these blocks each node lists no chunk of."""
    return [sum(node.custody(root) == 0 for root in roots) for node in net]


@pytest.mark.bug("L65")
@pytest.mark.seconds(50)
@stores_no_retention
@pytest.mark.parametrize(("retained", "last"), [(1000, 150), (250, 300), (1000, 50)])
def test_a_retention_that_is_lowered_at_the_upgrade_deletes_no_block(
    network, trigger, earlier, retained, last
):
    """The directories are half full, have deleted blocks, or look the same under either retention.
    In the control the retention stays."""
    net = network(4, *told(retained), "--schedule", 0, bls=False).up(build=earlier)
    roots = fill(net, range(1, last + 1))
    upgrade(net, 100 if trigger else retained, last)
    fill(net, range(last + 1, last + 151))
    assert not any(lacking(net, [roots[it] for it in roots if it + retained >= last + 150]))


@pytest.mark.bug("L72")
@stores_no_retention
def test_an_earlier_restart_does_not_hide_the_old_retention(network, trigger, earlier):
    """Under the earlier release all nodes are down from slot 13 to slot 19, which ends a segment.
    The upgrade lowers the retention. In the control the nodes stay up in those slots."""
    net = network(4, *told(1000, slot_ms=50), "--schedule", 0, bls=False).up(build=earlier)
    roots = fill(net, range(1, 13))
    if trigger:
        restart(net)
    net.advance(20)
    ready(*net)
    roots |= fill(net, range(20, 201))
    upgrade(net, 200, 200)
    fill(net, range(201, 471))
    assert not any(lacking(net, roots.values()))


@pytest.mark.bug("L25")
@pytest.mark.seconds(45)
def test_a_replay_after_the_upgrade_deletes_no_supply(network, trigger, format_3, swell):
    """The block is supplied in slot 300, and is owed until slot 400. The chains replay from slot
    150, and go on slowly. The control does all the same on the new release alone."""
    net = network(
        4, *told(100, slot_ms=200), "--told-proposers", build=format_3 if trigger else swell
    )
    net.up()
    for slot in range(1, 301):
        net.advance(slot, proposer=net[slot % 4])
        if slot % 10 == 0:
            net[slot % 4].publish(slot, block(2000))
    root = net[0].supply(block(50_000))
    time.sleep(2)

    for node in net:
        require(node.stop() == 0, f"{node} does not stop cleanly")
    for node in net:
        node.start(build=swell).advance(150)
    time.sleep(2)
    walk(net, range(151, 301), pause=0.01)
    net.wait_ready()
    for slot in range(301, 317):
        net.advance(slot, proposer=net[slot % 4])
        net[slot % 4].publish(slot, block(2000))
        time.sleep(2)
    assert net[0].fetch(root, 3000).error not in DENIALS


@pytest.mark.bug("L48")
def test_a_failed_write_at_the_upgrade_lets_the_old_release_delete_nothing(
    network, trigger, format_3, swell
):
    """Writes fail for the first half second. The node then confirms a supply, and the operator
    tries the earlier release, which should refuse to start. In the control every write works."""
    node = network(1, "--told-slots", bls=False)[0]
    node.start(build=format_3).advance(1)
    node.supply(block(5000))
    node.stop()

    fail_store(node, Fault.WRITES if trigger else 0)
    node.start(build=swell).advance(1)
    time.sleep(0.5)
    node.disk.mend()
    time.sleep(3)
    root = node.wait_ready(40).supply(block(5000))
    node.stop()
    if node.try_start(build=format_3):
        node.advance(1)
        time.sleep(3)
        node.stop()
    node.start(build=swell).advance(1)
    assert node.wait_ready(40).fetch(root)
