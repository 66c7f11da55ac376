"""A follower with no place becomes ready by bulletins, though it starts late on a fast chain."""

import time

import pytest

from rig import happens

from .test_second_hand_holes import Told


class Fast(Told):
    pace = 0.1


@pytest.mark.parametrize("upstreams", [1, 3])
def test_a_follower_that_starts_late_is_ready_by_bulletins(network, trigger, upstreams):
    """In the control it starts with the chain."""
    flags = "--public", "--told-slots", "--slot-ms", 100, "--retained-slots", 100
    net = network(7, *flags, schedule=list(range(7)))
    follower = net.add_follower(net[-upstreams:])
    follower.flags = ["--trust-upstreams"]
    [it.configure(followers=[], other_followers=0) for it in net[-upstreams:]]
    net.start(nodes=net if trigger else net.nodes)
    Fast(net, [], list(net))
    time.sleep(18)
    follower.is_running or follower.start()
    began = time.monotonic()
    is_ready = happens(follower.is_ready, 40, pause=0.5)
    status = follower.status()
    print(f"\n{time.monotonic() - began:.0f} s; slots", status["slot"], net[0].status()["slot"])
    assert is_ready, follower.readiness()
