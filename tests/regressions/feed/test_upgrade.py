"""The log and the cursors of the last release go on working."""

import time

import pytest

from regressions.feed.test_feed import TOLD, blocks_of, feed, publish_in
from rig import happens, until


@pytest.mark.seconds(20)
def test_a_cursor_of_the_last_release_outlasts_a_rolling_upgrade(network, release, swell):
    net = network(4, *TOLD).start(build=release)
    net.advance(1)
    blocks = publish_in(net.wait_ready(), range(1, 6))
    for node in net:
        until(lambda node=node: blocks_of(feed(node)) == blocks, 10, "a node lacks blocks")
    cursors = {node: feed(node)[2]["cursor"] for node in net}
    for node in [*net[1:], net[0]]:
        node.stop()
        if node is not net[0]:
            blocks += publish_in(net, [len(blocks) + 1])
        node.start(build=swell).advance(len(blocks))
        net.wait_ready()
    blocks += publish_in(net, [len(blocks) + 1])
    time.sleep(1)
    for node, cursor in cursors.items():
        assert happens(lambda: blocks_of(feed(node, after=cursor)) == blocks[2:], 15)  # noqa: B023
        assert [it["type"] for it in feed(node)] == ["start", *["block"] * len(blocks), "end"]
