"""One bit of a supplied block flips on the disk."""

import pytest

from regressions.steps import flip_bit, gets
from rig import block


@pytest.mark.bug("L90")
def test_a_supply_outlasts_one_flipped_bit(network, trigger):
    net, data = network(4, "--told-slots").up(), block(500_000)
    net.advance(1)
    root = net[1].supply(data, slot=1)
    name, length = max(net[1].disk.segments().items(), key=lambda it: it[1])
    if trigger:
        flip_bit(net[1].disk.damage() / name, length // 2)
    net[1].restart().advance(1)
    net[1].wait_ready()
    reply = gets(net[1], root)
    assert reply, reply
