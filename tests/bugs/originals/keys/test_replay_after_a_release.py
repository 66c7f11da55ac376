"""A successor that cuts a release's slots back must not go on inheriting their marks."""

import time

import pytest

from regressions.signing.test_far_slots_in_releases import sign_alone_and_crash
from regressions.signing.twins import TOLD, begin, start_spare
from regressions.steps import restart
from rig import block, require

pytestmark = pytest.mark.second_signature


def test_a_replay_after_a_handover_frees_no_signed_slot(network, trigger):
    """All are in slot 150 until the key has moved. All then restart, and the chain replays from
    slot 5, or in the control from slot 100."""
    net = begin(network(4, *TOLD), slot=149)
    node = start_spare(net[0], 149)
    net.advance(150)
    sign_alone_and_crash(net, 150)
    net[0].start().advance(150)
    time.sleep(6)
    require(net[0].stop() == 0, "the node does not stop cleanly")
    require(not node.insist(150, block(), 3), "the slot is free before the replay")
    # Each node is told its slot before it has a link.
    with net.links.cut(net.nodes):
        restart(net)
        net.advance(5 if trigger else 100)
    node.insist(5 if trigger else 100, block(), 8)
    net.advance(150)
    reply = node.insist(150, block(), 8)
    print(reply)
    assert not reply
