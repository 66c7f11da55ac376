"""Streams that are long, late or many, and items that are sent ahead."""

import time

import pytest

from regressions.answers.asking import ending
from regressions.chains import ONE_PROPOSER
from regressions.steps import in_a_loop, walk
from rig import block, require

pytestmark = pytest.mark.nightly
EVERYBODY = ("--told-slots", "--proposers-per-slot", "all")


def begin(net, slot, *flags):
    net.start("--other-followers", 8, *flags, nodes=net.nodes).advance(slot)
    return net.wait_ready(net.nodes)


@pytest.mark.bug("C29")
@pytest.mark.seconds(660)
def test_more_slices_in_the_live_slots_than_aliases_abort_no_node(network, trigger):
    """The chain is far slower than its estimate. Each validator streams four slots at a time."""
    net = network(6, *EVERYBODY, "--slot-ms", 50 if trigger else 1000)
    begin(net, 1, "--coding-threads", 1, "--tick-us", 10_000).advance(59 if trigger else 1)
    for first in range(1, 117, 4):
        if not trigger:
            net.advance(first + 1)
        writers = [node.open_stream(first + it) for node in net for it in range(4)]
        net[1].follow_stream(first, proposer=net[0].key, timeout_ms=15_000)
        end = time.monotonic() + 22
        while time.monotonic() < end:
            for writer in writers:
                writer.write(block(20))
            time.sleep(0.02)
        for writer in writers:
            writer.finish()
        assert net.running == net[:]


@pytest.mark.bug("C35")
@pytest.mark.seconds(120)
def test_items_that_are_sent_ahead_while_the_chain_waits_silence_no_validator(network, trigger):
    net = begin(network(24, "--told-slots", "--schedule", "1,0"), 2)
    net[1].publish(2, block(100_000))
    walk(net, [4], pause=2)
    if trigger:
        in_a_loop(net, lambda: net[0].ahead(5, [block(100)]), 0.5)
    time.sleep(100)

    def assert_comes(node, root, data, seconds):
        reply = node.fetch(root, 13_000)
        assert reply.body == data and reply.seconds < seconds, (node, reply, reply.seconds)

    for holder, asker in ((net[2], net[0]), (net[0], net[2])):
        if reply := holder.offer_supply(data := block(5000)):
            assert_comes(asker, reply.root, data, 12)
    assert_comes(net[0], net[1].publish(4, data := block(1_000_000)), data, 4)


@pytest.mark.bug("O5")
def test_items_that_are_sent_ahead_again_count_once(network, trigger):
    net = begin(network(4, *ONE_PROPOSER, "--max-block-bytes", 2_000_000), 1)
    items = [block(1000) for _ in range(1100 if trigger else 900)]
    require(net[0].ahead(2, items))
    time.sleep(2)
    assert net[0].ahead(2, items).status != 413


@pytest.mark.bug("O4")
def test_a_stream_that_is_50_short_slots_late_does_not_blame_the_disk(network, trigger):
    net = begin(network(4, *EVERYBODY, "--slot-ms", 50), 1)
    walk(net, [100], pause=1)
    writer = net[0].open_stream(100, wait="dispersed").write(block(100_000))
    time.sleep(0.5)
    for slot in range(101, 151 if trigger else 141):
        net.advance(slot)
        net[0].publish(slot, block(100), wait=None)
        time.sleep(0.04)
    assert writer.finish().status in (200, 409, 429, 503)


@pytest.mark.bug("W43")
def test_a_node_that_is_two_slots_ahead_abandons_no_stream_that_ends_in_time(network, trigger):
    net = begin(network(4, *ONE_PROPOSER), 10)
    reader = net[3].follow_stream(10, timeout_ms=15_000)
    writer = net[0].open_stream(10, wait="dispersed")
    for slot, nodes in ((10, None), (11, None), (12, net[3:]), (13 if trigger else 12, net[3:])):
        net.advance(slot, nodes)
        writer.write(block(100_000))
        time.sleep(0.7)
    assert not writer.finish() or reader.wait()["verdict"] != "abandoned"


@pytest.mark.bug("W42")
def test_a_leavers_restarted_follower_abandons_no_certified_block(network, trigger):
    net = network(5, *ONE_PROPOSER)
    follower = net.add_follower(net[4:])
    begin(net, 1).give(net.epoch(3, net[: 4 if trigger else 5], schedule=[0]))
    time.sleep(3)
    for slot in range(2, 16):
        if slot in (6, 12):
            follower.kill() if slot == 6 else follower.start()
        net.advance(slot)
        net[0].publish(slot, block(200_000))
        time.sleep(0.5)
    time.sleep(15)
    assert "abandoned" not in [ending(follower, it, 3000) for it in range(2, 13)]
