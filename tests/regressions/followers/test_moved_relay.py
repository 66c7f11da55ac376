"""A follower of a relay finds it again, wherever the relay's own upstreams have gone."""

import pytest

from regressions.operation.test_moves import links_of, move, relocate
from rig import happens


@pytest.mark.nightly
@pytest.mark.seconds(45)
def test_a_relay_that_moves_together_with_its_upstreams_is_found(network, trigger):
    net = network(4, "--slot-ms", 300, "--schedule", 0, hosts=True)
    relay = net.add_follower(net[2:])
    follower = net.add_follower([relay])
    net.up(nodes=net.nodes)
    relay.stop()
    move(*net[2:] if trigger else net[1:2])
    relocate(relay)
    relay.start().wait_ready()
    assert happens(lambda: links_of(follower).get(relay.key) == relay.address, 30, pause=0.2)
