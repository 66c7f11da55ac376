"""Tips after a clock has been corrected."""

import time

import pytest

from regressions.steps import in_a_loop
from rig import happens, require


def reason(node):
    return (node.readiness().json or {}).get("reason")


def run_chain(net):
    slot = [1]

    def step():
        slot[0] += 1
        for node in net:
            if node.is_running:
                node.call(f"/v1/slots/{slot[0]}", b"", seconds=1)

    in_a_loop(net, step, 0.5)
    return slot


@pytest.mark.parametrize("case", ["validators_booted_wrong", "follower_vm_paused"])
@pytest.mark.parametrize("count", [4, 12])
def test_a_follower_with_a_right_clock_gets_slots_with_an_upstream_down(
    network, trigger, case, count
):
    net = network(count, "--told-slots", "--slot-ms", 500)
    follower = net.add_follower(net[:2])
    follower.flags += ["--trust-upstreams"]
    follower.clock.virtualize()
    if trigger and case == "validators_booted_wrong":
        [it.clock.skew(-30) for it in net[2:]]
    net.start(nodes=net.nodes).advance(1, list(net))
    [it.clock.skew(0) for it in net.nodes]
    slot = run_chain(net)
    net.wait_ready(net.nodes)
    net[0].stop()
    if trigger and case == "follower_vm_paused":
        time.sleep(6)
        require(happens(follower.is_ready, 10))
        with follower.clock.machine_paused():
            time.sleep(10)
        follower.clock.skew(10)
    time.sleep(8)
    is_well = happens(lambda: follower.is_ready() and follower.status()["slot"] >= slot[0] - 2, 30)
    assert is_well, (follower.readiness(), follower.status()["slot"], slot)
