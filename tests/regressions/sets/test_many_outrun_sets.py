"""A chain that outruns its slots goes through over 256 validator sets within the ten minutes."""

import time

import pytest

from regressions.steps import gets, walk
from rig import block, require

pytestmark = [pytest.mark.seconds(45)]


def change_sets(net, members, slots, every):
    """The same validators begin a set in every so many slots, as when their stakes move."""
    for slot in slots:
        if slot % every == 0:
            net.give(net.epoch(slot + 3, members))
        net.advance(slot)
        time.sleep(0.02)
    net.wait_ready(members)


@pytest.mark.bug("K28")
def test_a_leavers_supply_can_be_fetched_for_ten_minutes(network, trigger):
    net, data = network(4, "--told-slots").up(), block(50_000)
    net.advance(1)
    root = net[3].supply(data, slot=1)
    net.give(net.epoch(5, net[:3]))
    walk(net, range(2, 8), pause=0.2)
    change_sets(net, net[:3], range(8, 390), every=1 if trigger else 3)
    require(net[3].custody(root), "the leaver no longer lists its supply")
    reply = gets(net[0], root)
    assert reply.body == data, reply


@pytest.mark.bug("K28")
def test_a_retained_block_gets_a_certificate(network, trigger):
    net = network(4, "--told-slots", schedule=[0]).up()
    net.advance(1)
    root = net[0].publish(1, block())
    change_sets(net, net[:], range(2, 390), every=1 if trigger else 3)
    require(all(it.custody(root) for it in net), "the block is not retained")
    assert net[1].certificate(root)
