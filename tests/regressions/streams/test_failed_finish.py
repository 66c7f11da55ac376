"""A stream that is given up while it is being finished."""

import time

import pytest

from regressions.chains import ONE_PROPOSER
from rig import Fault, block, require, until


@pytest.mark.bug("C217")
@pytest.mark.parametrize(
    "cause",
    [
        "the_client_leaves",
        pytest.param("the_disk_fails", marks=[pytest.mark.open, pytest.mark.nightly]),
    ],
)
def test_readers_are_told_of_a_stream_that_fails_at_its_end(network, trigger, cause):
    """In the control, the client leaves just before the end of its body."""
    net = network(4, *ONE_PROPOSER).up()
    net.advance(1)
    reader, stream = net[1].follow_stream(1, timeout_ms=6000), net[0].open_stream(1)
    stream.write(block(100_000))
    until(lambda: reader.body == stream.written, 10, "the slices do not come")
    if cause == "the_client_leaves":
        net[0].disk.fail(Fault.SLOW_SYNCS, delay_ms=2000)
        if trigger:
            stream.write(b"")
        time.sleep(0.2)
        stream.abandon()
    else:
        net[0].disk.fail(Fault.WRITES | Fault.SYNCS)
        require(stream.finish().error == "disk_failed") if trigger else stream.abandon()
    assert reader.wait()["verdict"] in ("abandoned", "available")
