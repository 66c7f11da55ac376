"""A node that holds fewer than k chunks of a late block says that it is missing."""

import time

import pytest

from rig import block, happens, require


@pytest.mark.bug("W185")
@pytest.mark.seconds(40)
def test_only_a_node_with_fewer_than_k_chunks_calls_a_block_missing(network, trigger):
    """A validator on a slow link has confirmed some chunks of a certified block, and then loses
    half of its packets. In the control its link is fast, and loses none."""
    net = network(4, "--slot-ms", 2000, "--schedule", 0, hosts=True).up()
    slow, data = net[3], block(1_500_000)
    slow.host.cap(down_mbps=2 if trigger else None, queue_ms=100)
    time.sleep(3)
    published = require(net[0].offer(net.next_turn(net[0]), data, wait="dispersed"))
    time.sleep(2)
    if trigger:
        net.links.drop(f"ip daddr {slow.host.ip} numgen random mod 100 < 50")
    seen = [(slow.custody(published.root), slow.get(published.root, 1000)) for _ in range(8)]
    require(any(chunks for chunks, _ in seen), "the node confirmed no chunk")
    for chunks, answer in seen:
        assert answer != "expired"
        assert answer != "missing" or (chunks or 0) < published["k"]
    net.links.heal()
    assert happens(lambda: slow.get(published.root) == data, 60)
