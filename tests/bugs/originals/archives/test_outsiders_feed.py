"""The feed of a validator outside the set."""

import time

import pytest

from regressions.feed.test_outages import follow
from regressions.steps import by_clock, change_roster
from rig import block, happens, require, until


@pytest.mark.wrong_answer
@pytest.mark.seconds(90)
@pytest.mark.parametrize(("slot_ms", "hole"), [(500, 24), (6000, 4)])
def test_a_header_with_no_block_does_not_stop_a_leavers_feed(network, trigger, slot_ms, hole):
    """A proposer is killed as it publishes. In the control the reader's node stays in the set."""
    schedule = [1] * hole + [0] + [1] * 200
    net = network(6, *by_clock(600_000 // slot_ms, slot_ms), schedule=schedule, hosts=True).up()
    node = net[5]
    if trigger:
        change_roster(net, "--remove", node.key, "--at-slot", hole - 1)
    lines = follow(node)
    net[0].host.cap(4, 100)
    net.wait_for_slot(hole)
    lost = net[0].publish(hole, block(8_000_000), wait=None)
    until(lambda: net[2].header(lost), 10, "the header does not arrive")
    net[0].kill()
    began, slots = time.monotonic(), []
    while time.monotonic() < began + 45:
        if net[1].offer(slot := net.next_turn(net[1]), block(2000), wait="dispersed"):
            slots.append(slot)
    said = [(it["type"], it.get("slot")) for it in lines if it["type"] != "idle"]
    print(f"{len(slots)} certified; ready {node.is_ready()}; feed {said[:6]} ({len(said)})")
    ended = time.monotonic()
    happens(lambda: any(it.get("slot") == slots[0] for it in lines), 20)
    print(f"first block {time.monotonic() - ended:.1f} s after the chain has stopped")
    require(net[2].get(lost, 500) == "missing", "the block has got out")
    assert ("gap", hole) in said and ("block", slots[0]) in said
