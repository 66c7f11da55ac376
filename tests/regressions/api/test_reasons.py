"""Each 503 `catching_up` has a `reason`."""

import pytest

from rig import block, happens, require


@pytest.mark.bug("W253")
def test_a_publish_that_is_refused_with_catching_up_has_a_reason(network, trigger):
    net = network(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0).start()
    net.advance(1)
    net.wait_ready()
    if trigger:
        net.advance(50, net[1:])
        require(happens(lambda: not net[0].is_ready(), 10), "the node does not fall behind")
    reply = net[0].offer(1, block())
    require(reply.error == ("catching_up" if trigger else None), f"the reply is {reply}")
    assert reply or reply.json.get("reason"), f"{reply}, while /readyz says {net[0].readiness()}"
