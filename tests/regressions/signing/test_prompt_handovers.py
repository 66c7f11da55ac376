"""After a clean stop, a spare that was standing by takes over at once."""

import time

import pytest

from regressions.signing.twins import BY_CLOCK, begin, stands_by, start_spare, wait_standby
from rig import block, require, until

HANDOVERS = 6


@pytest.mark.bug("C197")
@pytest.mark.seconds(45)
def test_a_spare_takes_over_at_once_from_an_idle_node(network, trigger):
    """The manual has a node stopped when its turn is not close. In the control it has just
    published, and its peers then read its last beacon before the end of its connection."""
    net = begin(network(4, *BY_CLOCK))
    active, spare, waits = net[0], start_spare(net[0]), []
    for _ in range(HANDOVERS):
        time.sleep(2)
        if not trigger:
            active.publish(net.slot(), block(100))
        require(active.stop() == 0)
        stopped_at = time.monotonic()
        until(lambda it=spare: not stands_by(it), 30, "the spare never takes over")
        waits.append(round(time.monotonic() - stopped_at, 1))
        active, spare = spare.wait_ready(), active
        wait_standby(spare.start())
    assert max(waits) < 1.5, waits
