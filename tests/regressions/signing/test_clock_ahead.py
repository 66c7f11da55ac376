"""A node whose clock is ahead must sign nothing, as docs/guarantees.md says under "Catching up"."""

import pytest

from regressions.signing.twins import BY_CLOCK
from rig import block, happens, require, until


@pytest.mark.bug("W225")
def test_a_node_that_says_that_its_clock_is_ahead_signs_nothing(network, trigger):
    """In the control, the clock is behind by as much."""
    net = network(4, *BY_CLOCK)
    net.set_genesis(1000)
    node, skew = net[0], 600 if trigger else -600
    net.up()
    node.stop()
    node.clock.skew(skew)
    node.start()
    word = "ahead" if trigger else "behind"
    until(lambda: word in str(node.readiness()), 20, "the node does not notice")
    has_signed = happens(lambda: node.offer(net.slot() + skew, block()), 15)
    require(word in str(node.readiness()), "the node has changed its mind")
    assert not has_signed, node.readiness()
