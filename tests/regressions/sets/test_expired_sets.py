"""A set that names no last slot has expired, and a node restarts."""

import time

import pytest

from regressions.chains import first_block, paced
from regressions.steps import walk
from rig import block, require


@pytest.mark.bug("W426")
@pytest.mark.seconds(20)
def test_a_restarted_node_verifies_by_an_expired_set_that_peers_had_named(network, trigger):
    net = network(4, *paced(100, 20))
    node = net[3]
    first_block(net)
    for first_slot in (20, 40):
        net.give(net.epoch(first_slot, net[:], schedule=[1]))
    net.advance(20)
    certificate = require(net[1].insist(20, block(), 10, wait="dispersed"))["certificate"]
    walk(net, range(25, 215, 5), pause=0.1)
    time.sleep(3)
    require(node.verify(certificate), "it does not verify before the restart")
    if trigger:
        node.restart()
    net.advance(215)
    assert node.wait_ready().verify(certificate)
