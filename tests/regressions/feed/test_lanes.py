"""A validator's feed gives the blocks that it has missed, also in a set with three lanes."""

import io
import json
import time

import pytest

from rig import block, happens


def feed(node):
    """The slots of the feed's blocks, and those of its gaps."""
    connection = node.connect(30)
    connection.request("GET", "/v1/blocks?bytes=none", None, node.authorization)
    lines = [json.loads(text) for text in io.BytesIO(connection.getresponse().read())]
    connection.close()
    return [{it["slot"] for it in lines if it["type"] == kind} for kind in ("block", "gap")]


@pytest.mark.bug("C202")
@pytest.mark.seconds(25)
@pytest.mark.parametrize("count", [11, 12], ids=["two lanes", "three lanes"])
def test_the_feed_of_a_restarted_validator_gives_the_blocks_of_its_downtime(
    network, trigger, count
):
    net = network(count, "--told-slots", "--slot-ms", 1000, "--schedule", 0).start()
    net.advance(1)
    net.wait_ready()
    node, slots = net[5], set(range(1, 16))
    for slot in sorted(slots):
        if trigger and slot == 4:
            node.stop()
        if trigger and slot == 12:
            node.start().advance(slot)
            node.wait_ready()
        net.advance(slot)
        net[0].publish(slot, block(100_000))
        time.sleep(net.slot_s)
    has_all = happens(lambda: feed(node)[0] == slots, 40, pause=1)
    given, gaps = feed(node)
    assert has_all, f"ready: {node.is_ready()}; never given: {slots - given}; gaps: {gaps}"
