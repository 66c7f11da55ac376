"""A follower with no chain fetches the validator sets that it has missed, and guesses at none."""

import contextlib
import json
import time

import pytest

from regressions.followers.archives import ARCHIVE, SHORT, lacked
from rig import block, happens, require, until


def stop_among_many_sets(network, trigger):
    """The stakes change in each slot, and the archive is stopped for 85. No upstream fails. The
    control changes them in every other slot, which makes under 64 sets."""
    net = network(4, "--told-slots", "--schedule", 0, *SHORT)
    archive = net.add_follower(net[1:])
    archive.flags += ARCHIVE
    net.start(nodes=net.nodes).advance(1, list(net))
    net.wait_ready(net.nodes)
    blocks = {}

    def run_chain(slots):
        for slot in slots:
            if trigger or slot % 2:
                stakes = {node: 100 + (slot + node.number) % 7 for node in net}
                net.give(net.epoch(slot + 2, stakes, schedule=[slot % 4]), list(net))
            net.advance(slot, list(net))
            replies = (node.offer(slot, block(), wait="dispersed") for node in net)
            if reply := next(filter(None, replies), None):
                blocks[slot] = reply.root
            time.sleep(0.03)

    run_chain(range(2, 10))
    until(lambda: not lacked(archive, blocks), 20, "the archive gets no live blocks")
    archive.stop()
    run_chain(range(10, 95))
    archive.start().wait_ready()
    require(len(blocks) > 80, "too few blocks were certified")
    until(lambda: not lacked(archive, blocks), 20, "the archive does not fetch what it has missed")
    return net, archive, blocks


@pytest.mark.bug("L77")
@pytest.mark.seconds(40)
def test_an_archive_keeps_the_blocks_of_a_short_stop_if_each_slot_has_a_new_set(network, trigger):
    net, archive, blocks = stop_among_many_sets(network, trigger)
    for slot in range(95, 300):
        net.advance(slot, list(net))
        time.sleep(0.1)
    assert not happens(lambda: lacked(archive, blocks), 3), f"gone: {lacked(archive, blocks)}"


@pytest.mark.bug("W211")
@pytest.mark.seconds(35)
def test_the_feed_skips_no_slot_in_silence_if_each_slot_has_a_new_set(network, trigger):
    _, follower, blocks = stop_among_many_sets(network, trigger)
    time.sleep(13)  # The feed waits 10 s at most before it reports a gap or an outage.
    with contextlib.closing(follower.connect(30)) as connection:
        connection.request("GET", "/v1/blocks?from_slot=0&bytes=none", None, follower.authorization)
        lines = [json.loads(it) for it in connection.getresponse().read().splitlines()]
    told = {it["slot"] for it in lines if it["type"] in ("block", "gap")}
    for outage in (it for it in lines if it["type"] == "outage"):
        told |= set(range(outage["first_slot"], outage["last_slot"] + 1))
    require(max(blocks) in told and lines[-1]["type"] == "end", "the feed is not at its end")
    assert not sorted(blocks.keys() - told)


@pytest.mark.bug("W211")
@pytest.mark.seconds(20)
def test_a_follower_that_is_ready_has_every_retained_set(network, trigger):
    net, follower, blocks = stop_among_many_sets(network, trigger)
    both = net[1], follower
    sets = [[it["first_slot"] for it in node.call("/v1/epochs").json] for node in both]
    assert sets[0] == sets[1]
    assert follower.fetch("ab" * 32, 500).error == "missing"
    for slot, root in blocks.items():
        assert [it["root"] for it in follower.slot_blocks(slot)["blocks"]] == [root]


@pytest.mark.bug("W212")
@pytest.mark.seconds(25)
def test_an_archive_names_no_false_proposer_for_a_set_that_it_has_missed(network, trigger):
    """A set begins and expires while the archive is stopped. In the control it stays up."""
    net = network(4, "--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 100)
    archive = net.add_follower(net[1:])
    archive.flags += ARCHIVE
    net.start(nodes=net.nodes).advance(1, list(net))
    net.wait_ready(net.nodes)
    root = require(net[0].insist(1, block(), 10, wait="dispersed")).root
    until(lambda: archive.custody(root), 10, "the archive gets no live block")
    if trigger:
        archive.stop()
    for first_slot, proposer in ((20, 1), (60, 2)):
        net.give(net.epoch(first_slot, list(net), schedule=[proposer]), list(net))
    for slot in range(2, 300):
        net.advance(slot, list(net))
        time.sleep(0.05)
    (archive.start() if trigger else archive).wait_ready()
    time.sleep(2)
    listed = archive.slot_blocks(30)
    assert not listed or listed["proposers"] in ([], [net[1].key]), listed


@pytest.mark.bug("W212")
@pytest.mark.seconds(30)
@pytest.mark.parametrize("upstreams", ["know", "have restarted"])
def test_an_archive_fetches_an_expired_set_if_its_upstreams_are_sure_of_it(network, upstreams):
    """A validator that has restarted cannot know that it has all sets of the expired slots."""
    net = network(4, "--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 100)
    archive = net.add_follower(net[1:])
    archive.flags += ARCHIVE
    net.start(nodes=net.nodes).advance(1, list(net))
    net.wait_ready(net.nodes)
    root = require(net[0].insist(1, block(), 10, wait="dispersed")).root
    until(lambda: archive.custody(root), 10, "the archive gets no live block")

    def run_chain(slots):
        for slot in slots:
            net.advance(slot, list(net))
            time.sleep(0.04)

    def proposers():
        return [archive.slot_blocks(slot).json.get("proposers") for slot in (1, 50, 70, 90, 299)]

    run_chain(range(2, 40))
    time.sleep(1)
    archive.stop()
    for first_slot, proposer in ((45, 1), (60, 3), (80, 2)):
        net.give(net.epoch(first_slot, list(net), schedule=[proposer]), list(net))
    run_chain(range(40, 300))
    expected = [[net[it].key] for it in (0, 1, 3, 2, 2)]
    if upstreams == "have restarted":
        expected[1:3] = [], []
        for node in net[1:]:
            node.restart().advance(299)
            node.wait_ready()
    archive.start().wait_ready()
    assert happens(lambda: proposers() == expected, 10), proposers()
    time.sleep(1.5)
    for node in net[1:]:
        node.restart().advance(299)
        node.wait_ready()
    archive.restart().wait_ready()
    assert happens(lambda: proposers() == expected, 10), proposers()
