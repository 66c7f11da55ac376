"""An archive has many supplies that the network has let go, and takes a new one."""

import time

import pytest

from regressions.followers.archives import KEEPS
from regressions.steps import by_clock, restart
from rig import block, in_parallel


@pytest.mark.bug("K32")
@pytest.mark.nightly
@pytest.mark.seconds(80)
def test_its_upstream_records_the_new_supply(network, trigger):
    """A validator has the same bytes. In the control there are ten old supplies, and not 3,900."""
    net = network(2, *by_clock(1000, 20))
    archive = net.add_follower(net[:1])
    archive.flags += KEEPS
    net.up(nodes=net.nodes)
    each = 390 if trigger else 1
    in_parallel(lambda _: [archive.supply(block(50)) for _ in range(each)], range(10))
    # The records end after 20 s, and the upstream drops them some time later.
    time.sleep(36)
    data = block()
    root = archive.supply(data)
    net[1].supply(data)
    time.sleep(8)
    restart(net, [archive], wiped=[archive])
    assert archive.wait_ready().custody(root)
