"""Validators' wall clocks are stepped while a trusting follower goes by their tips."""

import time

import pytest


@pytest.mark.parametrize("steps", [(3600, 0), (-3600, 0), (3, 0), (-30, -30)], ids=str)
@pytest.mark.parametrize("who", ["validators", "upstream", "follower"])
def test_steps(network, trigger, who, steps):
    net = network(4, "--told-slots", "--schedule", 0)
    follower = net.add_follower(net[:3])
    far = net.add_follower([follower])
    follower.flags = far.flags = ["--trust-upstreams"]
    net.start(nodes=net.nodes)
    net.advance(1, net[:4])
    net.wait_ready(net.nodes)
    slot, lags = 1, []
    for step in steps:
        for node in {"validators": net[:4], "upstream": [follower], "follower": [far]}[who]:
            node.clock.skew(step if trigger else 0)
        for _ in range(12):
            net.advance(slot := slot + 1, net[:4])
            time.sleep(0.8)
            lags.append(tuple(slot - it.status()["slot"] for it in (follower, far)))
    print("RESULT", who, steps, *(f"{a}/{b}" for a, b in lags))
    assert lags[-1] == (0, 0)
