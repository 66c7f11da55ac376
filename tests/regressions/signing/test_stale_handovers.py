"""A handover that a spare has missed must not count later, against another process."""

import time

import pytest

from regressions.signing.twins import BY_CLOCK, begin, is_active, stands_by, start_spare
from regressions.steps import replace_disk
from rig import block, happens, require


@pytest.mark.bug("W226")
@pytest.mark.nightly
@pytest.mark.seconds(50)
def test_a_spare_waits_for_promotion_after_its_twins_disk_was_replaced(network, trigger):
    net = begin(network(4, *BY_CLOCK))
    active, spare = net[0], start_spare(net[0])
    for _ in range(6 if trigger else 0):
        time.sleep(2)
        replace_disk(active)
        time.sleep(3)
        if stands_by(spare):
            break
        active, spare = spare, active
    time.sleep(2)
    require(stands_by(spare) and active.wait_ready().offer(net.slot() + 1, block()))
    active.kill()
    began = time.monotonic()
    took_over = happens(lambda: is_active(spare), 10)
    signs = took_over and happens(lambda: spare.offer(net.slot(), block()), 28, pause=0.3)
    print(f"active: {took_over}; signs: {signs}, after {time.monotonic() - began:.0f} s")
    assert not signs, "the spare has signed with no promotion"
