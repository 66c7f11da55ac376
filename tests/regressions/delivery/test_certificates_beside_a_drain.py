"""In short slots, a proposer makes its certificates while one linked validator signs no receipt."""

import time
from collections import Counter

import pytest

from rig import background, block, require

SLOTS = 100


def publish_in_each_slot(net):
    calls, first = [], net.slot() + 2
    for slot in range(first, first + SLOTS):
        net.wait_for_slot(slot)
        calls.append(background(net[0].offer, slot, block(2000), wait="dispersed"))
    return calls


@pytest.mark.bug("C210")
@pytest.mark.seconds(40)
@pytest.mark.parametrize("cause", ["drain", "frozen disk"])
def test_blocks_are_certified_while_one_of_four_signs_no_receipt(network, trigger, cause):
    net = network(4, "--slot-ms", 100, "--schedule", 0).up()
    time.sleep(1)
    if trigger and cause == "drain":
        require(net[3].begin_drain(), "the drain does not begin")
    if trigger and cause == "frozen disk":
        frozen = net[3].disk.frozen()
        frozen.__enter__()

    # The chain goes on while the first hundred calls wait.
    calls = publish_in_each_slot(net)
    later = publish_in_each_slot(net)
    replies = [it.result() for it in calls]
    if trigger and cause == "frozen disk":
        frozen.__exit__(None, None, None)
    for call in later:
        call.result()

    outcomes = Counter(it.error or ("late" if it.seconds > 5 else "in time") for it in replies)
    require(set(outcomes) <= {"in time", "late", "not_dispersed"}, f"refused: {outcomes}")
    # Nodes 1 and 2 hold half of the stake, and have synced every block.
    for node in net[1:3]:
        listed = node.slot_blocks(net.slot() - 150)["blocks"]
        require(listed and node.custody(listed[0]["root"]), f"{node} lacks a block")
    assert outcomes == {"in time": SLOTS}, f"certificates: {dict(outcomes)}"
