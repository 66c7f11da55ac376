"""A voter is restored from a backup of its stopped node, and only one peer can tell it so."""

import time

import pytest

from regressions.signing.twins import TOLD, begin
from rig import Fault, block, require


@pytest.mark.nightly
@pytest.mark.bug("S409")
@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("end", ["kill", "stop"])
def test_a_restored_voter_beside_a_peer_that_was_down(network, trigger, end, in_place):
    """Validator 3 is down from before validator 1's backup until its restore. In the control
    it goes down only after validator 1 has started again."""
    net = begin(network(4, *TOLD), slot=4)
    key, voter, absent = net[0], net[1], net[3]
    if trigger:
        absent.stop()
    voter.stop()
    backup = voter.disk.back_up()
    voter.start().advance(4)
    voter.wait_ready()
    time.sleep(1)
    absent.stop()
    net.advance(20)
    time.sleep(1.5)
    with net.links.cut([key]):
        key.disk.fail(Fault.FROZEN, ".custody")
        require(key.insist(20, block(), 5), "validator 0 does not sign")
        key.kill()
    key.disk.mend()
    key.disk.wipe_host()
    getattr(voter, end)()
    voter.disk.restore(backup, in_place=in_place)
    absent.start().advance(20)
    key.start().advance(20)
    time.sleep(2)
    voter.start().advance(20)
    assert not key.insist(20, block(), 15)
