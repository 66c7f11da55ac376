"""A node that is a little behind its peers is ready, and its feed leaves no silent hole."""

import time

import pytest

from regressions.feed.test_outages import follow, has_line, silent_holes
from regressions.steps import in_a_loop
from rig import block, happens, until


@pytest.mark.bug("W243")
@pytest.mark.nightly
@pytest.mark.seconds(40)
@pytest.mark.parametrize("role", ["follower", "validator"])
@pytest.mark.parametrize("cause", ["chain", "clock"])
def test_a_lagging_node_reports_the_slots_that_its_peers_have_deleted(
    network, trigger, cause, role
):
    """The node is 2.5 s behind, which is within the live slots. It stops for over a retention."""
    told = ["--told-slots"] * (cause == "chain")
    net = network(4, *told, "--slot-ms", 100, "--schedule", 0, "--retained-slots", 100)
    node = net.add_follower(net[1:3]) if role == "follower" else net[3]
    lag, slots, certified = 25 * trigger, [30], []
    if not told:
        node.clock.skew(-lag * net.slot_s)
    net.up(nodes=net.nodes)

    def publish():
        if told:
            time.sleep(net.slot_s)
            slots.append(slots[-1] + 1)
            for it in net.running:
                it.call(f"/v1/slots/{slots[-1] - lag * (it is node)}", b"")
        else:
            slots.append(net.next_turn(net[0]))
        if net[0].offer(slots[-1], block(2000), wait="dispersed", timeout_ms=1000):
            certified.append(slots[-1])

    lines = follow(node)
    in_a_loop(net, publish, 0.001)
    until(lambda: any(it["type"] == "block" for it in lines), 15, "the node gets no block")
    node.stop()
    stopped_in = slots[-1]

    def has_missed_enough():
        """Told slots pass with each offer, even with one that gets no certificate."""
        first = slots[-1] - 150
        return first > stopped_in and (not told or sum(it > first for it in certified) > 75)

    until(has_missed_enough, 180, "the chain stands still")
    node.start().wait_ready()
    owed = list(certified)
    until(lambda: has_line(lines, owed[-1]), 30, "the node lacks the last block")
    happens(lambda: all(has_line(lines, it) for it in owed), 12)
    assert silent_holes(lines, owed) == []
