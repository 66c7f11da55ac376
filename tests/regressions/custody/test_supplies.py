"""A confirmed supply can be fetched for its whole retention, and a new disk gets it back."""

import time

import pytest

from rig import Fault, block, happens, require


@pytest.mark.bug("K3")
@pytest.mark.seconds(25)
@pytest.mark.parametrize("fault", [Fault.FULL, Fault.FROZEN], ids=lambda it: it.name.lower())
def test_no_supply_is_confirmed_that_no_keeper_could_record(network, fault, trigger):
    """All other disks fail during the supply. Then all four nodes crash, and the supplied one
    loses its disk. In the control the disks work."""
    net, data = network(4, "--slot-ms", 1000).up(), block()
    net.wait_for_slot(1)
    root = net[1].supply(data)
    for keeper in net[1:]:
        keeper.disk.fail(fault if trigger else 0)
    reply = net[0].offer_supply(data)
    for node in net:
        node.kill()
        node.disk.mend()
    net[0].disk.wipe()
    net.up()
    assert reply.error == ("catching_up" if trigger else None)
    assert trigger or net[0].custody(root)
    assert net[0].supply(data) == root


@pytest.mark.bug("K18")
@pytest.mark.seconds(45)
def test_a_leaver_that_was_down_while_all_disks_were_replaced_is_admitted(network, trigger):
    """It was supplied under a retention of 1,000, and its set has published no block. In the
    control the retention is not lowered."""
    net = network(5, "--told-slots", "--slot-ms", 50, "--retained-slots", 1000)
    stayers, leaver, data, slots = net[:4], net[4], block(), iter(range(2, 1000))

    def walk(count):
        for _ in range(count):
            net.advance(next(slots))
            time.sleep(net.slot_s)

    def restart_stayers():
        for node in stayers:
            node.stop()
        net.start(nodes=stayers)
        walk(20)
        net.wait_ready(stayers)

    net.roster.add(net.epoch(20, stayers))
    net.start().advance(1)
    root = net.wait_ready()[4].supply(data)
    walk(200)
    leaver.stop()
    net.roster.set(retained_slots=100 if trigger else 1000)
    restart_stayers()
    for node in stayers:
        node.stop()
        node.disk.wipe()
        node.start()
        walk(40)
        node.wait_ready()
    restart_stayers()
    leaver.start()
    walk(60)
    require(leaver.custody(root), "the leaver has lost its supply")
    assert happens(lambda: net[0].get(root, 13_000) == data, 30)
