"""A node has missed several sets, of which the first has expired and the second has not."""

import time

import pytest

from regressions.chains import first_block, paced
from regressions.steps import walk
from rig import block, require


@pytest.mark.bug("W258")
@pytest.mark.parametrize("disk", ["kept", "wiped"])
def test_a_node_that_lacks_a_retained_set_calls_no_older_certificate_forged(network, trigger, disk):
    """Its chain has so far given it only the set in force, or in the control each retained one."""
    net = network(4, *paced(100, 20))
    node = net[3]
    first_block(net)
    node.stop()
    if disk == "wiped":
        node.disk.wipe()
    expired, retained, in_force = (net.epoch(it, net[:], schedule=[1]) for it in (20, 60, 200))
    for epoch in (expired, retained, in_force):
        net.give(epoch)
    net.advance(20)
    certificate = require(net[1].insist(20, block(), 10, wait="dispersed"))["certificate"]
    walk(net, range(25, 215, 5), pause=0.1)
    node.start()
    for epoch in [in_force] if trigger else [retained, in_force]:
        node.give(epoch)
    net.advance(210)
    node.wait_ready()
    time.sleep(2)
    require(net[0].verify(certificate))
    reply = node.verify(certificate)
    assert reply.status in (200, 409, 503), reply
