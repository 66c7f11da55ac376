"""A voter takes its key while its chain is behind."""

import time

import pytest

from regressions.signing.twins import TOLD, begin, start_spare
from rig import block, happens, require


@pytest.mark.bug("S511")
@pytest.mark.open
@pytest.mark.second_signature
@pytest.mark.seconds(30)
def test_a_spare_whose_chain_lags_votes_in_no_slot_of_its_twin(network, trigger):
    """In the control the spare's chain is level."""
    net = begin(network(4, *TOLD), slot=4)
    spare = start_spare(net[1], 4)
    net.links.cut([net[0]], [net[3]])
    net.advance(20, net[:4] if trigger else net.nodes)
    net[0].advance(22)
    time.sleep(1)
    with net.links.cut([net[0]]):
        require(net[0].insist(22, block(), 5), "validator 0 does not sign")
        net[0].kill()
    net.links.heal()
    net[2].kill()
    net[1].stop()
    time.sleep(4)
    spare.advance(20)
    net[0].disk.wipe_host()
    net[0].start().advance(20)
    happens(net[0].is_ready, 20)
    net.advance(22)
    assert not net[0].insist(22, block(), 8)
