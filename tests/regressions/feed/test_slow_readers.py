"""A reader that the log's front could pass is told of every block."""

import contextlib
import json
import time

import pytest

from regressions.feed.test_outages import follow, has_line, is_refused
from regressions.steps import in_a_loop
from rig import block, happens, require, until
from rig.disks import Fault

SHORT = ("--slot-ms", 50, "--schedule", 0, "--retained-slots", 100)


def keep_publishing(net, size):
    """Returns the growing list of the certified slots."""
    slots = []

    def publish():
        if net[0].offer(slot := net.next_turn(net[0]), block(size), wait="dispersed"):
            slots.append(slot)

    in_a_loop(net, publish, 0.15)
    return slots


@pytest.mark.bug("C200")
@pytest.mark.nightly
@pytest.mark.seconds(35)
def test_a_reader_with_no_cursor_that_falls_behind_gets_an_outage(network, trigger):
    net = network(4, *SHORT).up()
    node, lines = net[3], []
    with contextlib.closing(node.connect(30)) as connection:
        connection.request("GET", "/v1/blocks?follow=1&bytes=raw", None, node.authorization)
        response, certified = connection.getresponse(), keep_publishing(net, 1_000_000)
        last = net.slot() + 500
        while not lines or (lines[-1].get("slot", 0) <= last and lines[-1]["type"] != "error"):
            lines.append(json.loads(response.readline()))
            response.read(lines[-1].get("block_bytes", 0))
            time.sleep(2 if trigger and net.slot() < last else 0)
    assert not is_refused(lines)
    require(any(it["type"] == "outage" for it in lines) or not trigger, "it has not fallen behind")
    assert [it for it in certified if it < last - 60 and not has_line(lines, it)] == []


@pytest.mark.bug("C200")
@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_entries_that_could_not_be_synced_wait_for_their_reader(network, trigger):
    net = network(4, *SHORT).up()
    node, certified = net[3], keep_publishing(net, 2000)
    lines = follow(node)
    until(lambda: any(it["type"] == "block" for it in lines), 10, "the feed has no block")
    if trigger:
        node.disk.fail(Fault.SYNCS, file=".feed")
    time.sleep(15)
    node.disk.mend()
    owed = {it for it in certified if it >= lines[0]["oldest_slot"]}
    assert happens(lambda: owed <= {it.get("slot") for it in list(lines)}, 15)
    assert not is_refused(lines)
