"""A supply's keepers leave the set while its owner is down, and keep running."""

import time

import pytest

from regressions.steps import gets, walk
from rig import block, happens, require


@pytest.mark.bug("K30")
@pytest.mark.seconds(30)
def test_a_new_disk_gets_its_supply_back_from_earlier_keepers(network, trigger):
    net, data = network(7, "--told-slots", stakes=[1] * 4 + [0] * 3), block(50_000)
    owner, joiners = net[0], net[4:]
    net.start().advance(1)
    net.wait_ready(net[:4])
    root = owner.supply(data, slot=1)
    require(gets(net[1], root), "no other node has a copy")
    owner.kill()
    owner.disk.wipe()
    sets = [net.epoch(it, [owner, *joiners]) for it in ((5, 8, 11) if trigger else (5, 8))]
    for it in sets:
        net.give(it)
    walk(net, range(2, 16), pause=0.3)
    owner.start().advance(15)
    for it in sets:
        owner.give(it)
    owner.wait_ready()
    time.sleep(3)
    require(net[1].custody(root), "the copy has gone")
    assert happens(lambda: owner.custody(root), 10), owner.status()["unobtainable_roots"]
