"""SIGTERM ends a node within 7 s."""

import time

import pytest

from regressions.signing.twins import TOLD, begin
from rig import block, require


@pytest.mark.bug("O59")
@pytest.mark.nightly
@pytest.mark.parametrize("cut", ["both ways", "loses half"])
def test_a_proposer_that_is_cut_off_stops_within_seven_seconds(network, trigger, cut):
    """It has just published. In the control it has not."""
    net = begin(network(4, *TOLD), slot=4)
    net.advance(5)
    time.sleep(1)
    with net.links.cut([net[0]]) if cut == "both ways" else net[1].paused():
        if cut != "both ways":
            net[2].pause(), net[3].pause()
        if trigger:
            require(net[0].insist(5, block(1_000_000), 5), "validator 0 does not sign")
        began = time.monotonic()
        code = net[0].stop()
        seconds = time.monotonic() - began
    print(f"<exit {code} after {seconds:.2f} s")
    assert code == 0 and seconds < 7
