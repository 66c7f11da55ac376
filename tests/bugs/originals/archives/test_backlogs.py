import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.steps import on_hosts
from rig import block


@pytest.mark.parametrize("fault", ["none", "slow_peers", "paused"])
@pytest.mark.parametrize("role", ["validator", "follower"])
def test_backlog(network, fault, role):
    net = on_hosts(
        network,
        12,
        "--told-slots",
        "--slot-ms",
        1000,
        "--retained-slots",
        1000,
        "--schedule",
        "0,1,2",
    )
    node = net[11] if role == "validator" else net.add_follower(net[3:6])
    node.flags = list(net[0].flags)
    net.start(nodes=net.nodes).advance(1, net.nodes)
    net.wait_ready(net.nodes)
    node.stop()
    up = [it for it in net.nodes if it is not node]
    roots = []
    for slot in range(2, 202):
        net.advance(slot, up)
        roots.append(net.proposer(slot).publish(slot, block(20_000)))
    rare = [net[5].supply(block(20_000)) for _ in range(3)]
    time.sleep(6.5)
    node.host.cap(10, 10, queue_ms=100)
    if fault == "slow_peers":
        for it in net[3:5] + net[6:7]:
            it.host.cap(0.1, 10, queue_ms=100)
    node.start().advance(slot)
    began = time.monotonic()

    def get(root):
        while time.monotonic() < began + 40:
            if node.fetch(root, 10_000):
                break
            time.sleep(0.05)
        return round(time.monotonic() - began, 1)

    with ThreadPoolExecutor(203) as pool:
        times = pool.map(get, rare + roots)
        if fault == "paused":
            time.sleep(1.5)
            [it.pause() for it in net[3:5] + net[6:7]]
        times = list(times)
    if fault == "paused":
        [it.resume() for it in net[3:5] + net[6:7]]
    s = sorted(times[3:])
    print(
        f"RESULT {role} {fault} rare {times[:3]} first {times[3:8]}"
        f" median {s[100]} p90 {s[180]} max {s[-1]}"
    )
