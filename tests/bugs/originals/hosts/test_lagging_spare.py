"""A spare takes over while its chain is behind, and ends its gap by its own slot."""

import os
import time

import pytest

from regressions.signing.twins import TOLD, begin, start_spare, take_over
from rig import block, happens, require


@pytest.mark.second_signature
@pytest.mark.parametrize("third", ["down", "goes later"])
@pytest.mark.parametrize("guard", ["peers", "etcd"])
def test_a_spare_whose_chain_lags_votes_in_no_slot_of_its_twin(network, trigger, guard, third):
    """In the control the spare's chain is level."""
    net = begin(network(4, *TOLD), guard, keys=(1,), slot=4)
    spare = start_spare(net[1], 4)
    net.links.cut([net[0]], [net[3]])
    net.advance(20, net[:4] if trigger else net.nodes)
    net[0].advance(22)
    time.sleep(1)
    with net.links.cut([net[0]]):
        first = require(net[0].insist(22, block(), 5), "validator 0 does not sign")
        net[0].kill()
    net.links.heal()
    net[1].kill()
    if third == "down":
        net[2].kill()
    take_over(spare)
    time.sleep(int(os.environ.get("LAG_S", 4)))
    print("SPARE", spare.readiness()["reason"] if not spare.is_ready() else "ready")
    if third != "down":
        net[2].kill()
    spare.advance(20)
    net[0].disk.wipe_host()
    net[0].start().advance(20)
    happens(net[0].is_ready, 20)
    net.advance(22)
    second = net[0].insist(22, block(), 8)
    print("RESULT", first.root, second.root if second else second.error)
    assert not second


@pytest.mark.second_signature
def test_a_wiped_voter_whose_chain_replays(network, trigger):
    """It has no spare. It comes back empty with etcd, and its chain begins further back."""
    net = begin(network(4, *TOLD), "etcd", keys=(1,), slot=4)
    net.links.cut([net[0]], [net[3]])
    net.advance(20)
    net[0].advance(22)
    time.sleep(1)
    with net.links.cut([net[0]]):
        first = require(net[0].insist(22, block(), 5), "validator 0 does not sign")
        net[0].kill()
    net.links.heal()
    net[1].kill()
    net[2].kill()
    net[1].disk.wipe_host()
    net[1].start().advance(4 if trigger else 20)
    time.sleep(8)
    net[1].advance(20)
    net[0].disk.wipe_host()
    net[0].start().advance(20)
    happens(net[0].is_ready, 20)
    net.advance(22)
    second = net[0].insist(22, block(), 8)
    print("RESULT", first.root, second.root if second else second.error)
    assert not second


@pytest.mark.second_signature
def test_a_clean_handover_to_a_spare_whose_chain_lags(network, trigger):
    net = begin(network(4, *TOLD), slot=4)
    spare = start_spare(net[1], 4)
    net.links.cut([net[0]], [net[3]])
    net.advance(20, net[:4] if trigger else net.nodes)
    net[0].advance(22)
    time.sleep(1)
    with net.links.cut([net[0]]):
        first = require(net[0].insist(22, block(), 5), "validator 0 does not sign")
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
    second = net[0].insist(22, block(), 8)
    print("RESULT", first.root, second.root if second else second.error)
    assert not second
