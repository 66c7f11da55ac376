"""A validator whose downlink carries two thirds of a load that never ends."""

import pytest

from regressions.delivery.test_capped_links import publish_in_turns
from regressions.steps import on_hosts
from rig import happens, require, until


@pytest.mark.open
@pytest.mark.nightly
@pytest.mark.seconds(100)
def test_a_receiver_that_leaves_out_blocks_is_ready_again_after_a_restart(network, trigger):
    net, roots = on_hosts(network, 5, "--slot-ms", 1000, schedule=[0, 1, 2, 3]), []
    slow = net[4]
    slow.host.cap(8, 2)
    publish_in_turns(net.up(), 330_000, roots.append)
    until(lambda: len(roots) > 30 and slow.status()["leaves_out_blocks"], 120, "none is left out")
    require(slow.is_ready(), "it is not ready before the restart")
    if trigger:
        slow.restart()
    assert happens(slow.is_ready, 60, pause=0.5), slow.readiness()
