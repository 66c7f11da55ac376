"""Blocks that spread just before they expire, at other kinds of node."""

import pytest

from regressions.feed.test_outages import follow, has_line
from regressions.steps import by_clock
from rig import background, block, happens, require


@pytest.mark.wrong_answer
@pytest.mark.seconds(40)
@pytest.mark.parametrize("run", range(4))
@pytest.mark.parametrize("role", ["joiner", "spare", "many"])
def test_other_nodes_hear_of_stragglers(network, trigger, role, run):
    """The proposer is cut off for a retention, or in the control for 4 s."""
    net = network(16 if role == "many" else 4, *by_clock(100, 100), "--schedule", 0)
    validators, others = list(net), []
    if role == "spare":
        others = [net.add_spare(net[3])]
    if role == "joiner":
        others = [net.add_validator()]
    net.up(nodes=validators)
    if role == "joiner":
        epoch = net.epoch(net.slot() + 5000, validators + others, schedule=[0])
        net.give(epoch, validators)
        net.roster.add(epoch)
    net.start(nodes=others) if others else None
    net.wait_for_slot(net.slot() + 50)
    feeds, first = {it: follow(it) for it in validators[1:] + others}, net.slot() + 10
    print("readiness", [it.readiness() for it in others])
    net.wait_for_slot(first)
    with net.links.cut([net[0]]):
        offers = {}
        for slot in range(first + 1, first + 40):
            net.wait_for_slot(slot)
            offers[slot] = background(
                net[0].offer, slot, block(2000), wait="dispersed", timeout_ms=15_000
            )
        net.wait_for_slot(first + (110 if trigger else 40))
    certified = [slot for slot, offer in offers.items() if offer.result()]
    require(certified, "no block of the cut is certified")

    def holes():
        return {
            node: [it for it in certified if not has_line(lines, it)]
            for node, lines in feeds.items()
        }

    happens(lambda: not any(holes().values()), 15)
    print(f"certified {certified}; holes {holes()}")
    print(
        [[(it["type"], it.get("slot") or it.get("first_slot")) for it in feeds[n]] for n in others]
    )
    assert not any(holes().values())
