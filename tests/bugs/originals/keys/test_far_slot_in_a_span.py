"""A guard keeps 48 reservations, and the farthest becomes a span. A release must still cover it."""

import time

import pytest

from regressions.signing.test_far_slots_in_releases import move, sign_alone_and_crash, signs
from regressions.signing.twins import TOLD, begin
from rig import block, require

pytestmark = pytest.mark.second_signature


def test_a_release_covers_a_slot_that_has_left_the_guards_list(network, trigger):
    """Validator 0's chain has jumped to slot 100. It restarts, and signs 60 slots, or in the
    control 20."""
    net = begin(network(4, *TOLD), slot=4)
    sign_alone_and_crash(net, 100)
    net[0].start()
    last = 65 if trigger else 25
    for slot in range(5, last + 1):
        net.advance(slot)
        require(net[0].insist(slot, block(2000), 5), f"validator 0 does not sign slot {slot}")
    net[0].kill()
    move(net[0], last)
    time.sleep(1)
    assert not signs(net, 100)
