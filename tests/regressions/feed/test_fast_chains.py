"""The feed reports no outage for slots that are retained, and whose blocks it gives."""

import json
import time

import pytest

from rig import block, require


def feed(node):
    connection = node.connect(30)
    connection.request("GET", "/v1/blocks?bytes=none", None, node.authorization)
    lines = [json.loads(text) for text in connection.getresponse().read().splitlines()]
    connection.close()
    return lines


@pytest.mark.bug("W236")
@pytest.mark.seconds(25)
def test_a_restart_on_a_chain_that_outruns_its_slots_is_no_outage(network, trigger):
    # The defaults: 100 slots of 6 s, and ten minutes whatever the chain's pace.
    net = network(4, "--told-slots", "--schedule", 0).start()
    net.advance(1)
    net.wait_ready()
    node, slots = net[1], range(1, 150)
    for slot in slots:
        if trigger and slot == 10:
            node.stop()
        if trigger and slot == 140:
            node.start().advance(slot)
            node.wait_ready()
        net.advance(slot)
        net[0].publish(slot, block(3000))
        time.sleep(0.1)
    time.sleep(3)
    lines = feed(node)
    given = {it["slot"] for it in lines if it["type"] == "block"}
    require(given == set(slots), f"the feed lacks {set(slots) - given}")
    assert [it for it in lines if it["type"] == "outage"] == []
