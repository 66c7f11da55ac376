"""The feed of a node that has lost its disk, and refills it over a slow link."""

import contextlib
import itertools
import json
import time

import pytest

from regressions.steps import on_hosts
from rig import block

BLOCKS, BYTES, MBPS = 160, 60_000, 2


@pytest.mark.bug("C442")
@pytest.mark.nightly
@pytest.mark.seconds(60)
@pytest.mark.parametrize(
    ("count", "role"),
    [(4, "validator"), (4, "follower"), pytest.param(12, "validator", marks=pytest.mark.open)],
)
def test_a_wiped_nodes_feed_gives_its_first_blocks_while_it_refills(network, trigger, count, role):
    """The link needs 40 s for all blocks, and 5 s for the first twenty."""
    flags = ("--told-slots", "--slot-ms", 1000, "--retained-slots", 1000, "--schedule", "0,1,2")
    net = on_hosts(network, count, *flags)
    node = net[3] if role == "validator" else net.add_follower(net[:2])
    node.flags = list(net[0].flags)
    net.start(nodes=net.nodes).advance(1, net.nodes)
    net.wait_ready(net.nodes)
    for slot in range(2, BLOCKS + 2):
        net.advance(slot, net.nodes)
        net.proposer(slot).publish(slot, block(BYTES))
    time.sleep(7)  # No proposer's cap binds any more.
    node.stop()
    if trigger:
        node.disk.wipe()
    node.host.cap(MBPS, MBPS, queue_ms=100)
    node.start().advance(slot)
    with contextlib.closing(node.connect(90)) as connection:
        connection.request("GET", "/v1/blocks?bytes=none&follow=1", None, node.authorization)
        lines, began = map(json.loads, connection.getresponse()), time.monotonic()
        in_time = itertools.takewhile(lambda _: time.monotonic() - began < 25, lines)
        slots = (it["slot"] for it in in_time if it["type"] == "block")
        assert list(itertools.islice(slots, 20)) == list(range(2, 22))
