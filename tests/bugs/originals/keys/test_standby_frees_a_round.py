"""A host that stands by tells its twin what it has signed. That must not leave out a round."""

import time

import pytest

from regressions.signing.twins import begin, start_spare, wait_standby
from rig import block, require
from rig.disks import Fault

pytestmark = pytest.mark.second_signature


def test_a_host_that_stands_by_frees_no_round_behind_an_early_block(network, trigger):
    """Validator 0 signs round 5 of height 5, and but for the control the next height's first
    round. After its crash, its chain begins height 5 again. Its guard file then fails, so it
    yields the key to its spare."""
    net = network(4, "--rounds-per-height", 1000)
    node = begin(net, slot=5000, proposer=net[1])[0]
    spare = start_spare(node, 5000)
    net.advance(5005, proposer=node)
    require(node.call("/v1/slots/6000/proposer", {"key": node.key}))
    time.sleep(1)
    with net.links.cut([node]):
        node.disk.fail(Fault.FROZEN, ".custody")
        first = require(node.insist(5005, block(), 5), "validator 0 does not sign")
        if trigger:
            require(node.insist(6000, block(), 5), "validator 0 does not sign early")
        node.kill()
    node.disk.mend()
    node.start().advance(5000)
    wait_standby(spare)
    time.sleep(4)
    node.disk.fail(Fault.WRITES | Fault.SYNCS, "guard")
    require(node.call("/v1/slots/5001/proposer", {"key": node.key}))
    require(node.offer(5001, block()).error == "disk_failed", "the guard file works")
    wait_standby(node)
    time.sleep(2)
    spare.advance(5005, proposer=node)
    second = spare.insist(5005, block(), 8)
    print(first, second)
    assert not second
