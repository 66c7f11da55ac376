"""A node whose clock or chain is wrong, or that has slept, says nothing false of a block."""

import json
import time

import pytest

from regressions.answers.asking import Certified, ending
from regressions.chains import ONE_PROPOSER, header_slot, listed
from regressions.steps import DENIALS
from rig import block, require, until

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]


def assert_no_denial(node, slot, root):
    said = [listed(node, slot), ending(node, slot, 1500), header_slot(node, root)]
    assert not [it for it in said if it in (*DENIALS, "abandoned", [])], said


@pytest.mark.bug("W55")
def test_custody_outlasts_a_clock_that_has_gone_back_and_is_put_right(network, trigger):
    net = network(4, "--schedule", 0)
    net.set_genesis(1200)

    def skew(seconds):
        for node in net:
            node.clock.skew(seconds)

    skew(0 if trigger else -3600)
    net.up()
    skew(-3600)
    time.sleep(4)
    reply = net.wait_ready()[0].offer(net.slot() - 600, block(100_000), wait="dispersed")
    if reply.status in (409, 503):
        return
    root = require(reply).root
    until(lambda: all(it.custody(root) for it in net), 10, "not all have confirmed the block")
    skew(0)
    time.sleep(12)
    assert 0 not in [it.custody(root) for it in net]


@pytest.mark.bug("W40")
def test_a_clock_steps_an_hour_ahead(network, trigger):
    net = network(4, "--schedule", 0).up()
    owed = Certified(net[0], net.slot(), block(100_000))
    until(lambda: net[3].custody(owed.root), 10, "node 3 lacks the first block")
    net[3].clock.skew(3600 if trigger else 0)
    net.wait_for_slot(owed.slot + 2)
    live = Certified(net[0], net.slot(), block(100_000))
    time.sleep(10)
    assert_no_denial(net[3], live.slot, live.root)
    assert 404 not in (net[3].certificate(live.root).status, net[3].slot_blocks(owed.slot).status)


@pytest.mark.bug("W100")
def test_a_clock_steps_an_hour_ahead_behind_nat(network, trigger):
    net = network(8, "--schedule", 0, "--slot-ms", 1000, stakes=[7, 7, 7, 7, 23, 23, 22, 4])
    net.hide(net[4:] if trigger else [])
    net.up()
    time.sleep(6)
    net[7].clock.skew(3600)
    time.sleep(5)
    it = Certified(net[0], net.slot())
    time.sleep(15)
    assert_no_denial(net[7], it.slot, it.root)


@pytest.mark.bug("W97")
def test_one_node_is_told_a_slot_that_is_far_ahead(network, trigger):
    net, roots = network(4, *ONE_PROPOSER, "--slot-ms", 1000, "--retained-slots", 100).up(), {}
    for slot in range(1, 10):
        if trigger and slot == 5:
            net[3].advance(5000)
        net.advance(slot, net[:3] if trigger and slot >= 5 else None)
        roots[slot] = net[0].publish(slot, block(1000))
    time.sleep(12)
    assert_no_denial(net[3], 7, roots[7])


@pytest.mark.bug("W39")
def test_a_node_that_knows_that_it_is_behind_gives_no_older_header(network, trigger):
    net, data = network(4, "--told-slots", "--schedule", "0,1,2").up(), block(50_000)
    net.advance(4)
    root = net[1].publish(4, data)
    until(lambda: net[3].custody(root), 10, "node 3 lacks the block")
    net[3].kill()
    for slot in range(5, 42):
        net.advance(slot)
        net[slot % 3].publish(slot, data if slot == 39 else block(1000))
    require(header_slot(net[0], root) == 39)
    net[3].start().advance(5 if trigger else 41)
    if trigger:
        until(
            lambda: b"behind" in net[3].readiness().body, 20, "it does not find that it is behind"
        )
    else:
        net[3].wait_ready()
    for _ in range(3):
        header = net[3].header(root)
        assert header.status in (429, 503) or (header and header["slot"] == 39), header
        time.sleep(2)


@pytest.mark.bug("W41")
def test_paused_nodes_do_not_answer_by_the_time_before_their_pause(network, trigger):
    """The questions wait on open connections. The bug is a race, so this is tried 25 times."""
    net = network(10, *ONE_PROPOSER).up()
    paused = net[7:]
    for slot in range(1, 26):
        net.advance(slot)
        net.wait_ready()
        until(lambda: all(it.header("ab" * 32).status == 404 for it in paused), 30, "one lags")
        connections = [(it, it.connect(20)) for it in paused for _ in range(2)]
        for node, connection in connections:
            connection.request("GET", "/v1/drain", headers=node.authorization)
            connection.getresponse().read()
        for node in paused:
            node.pause()
        time.sleep(3)
        root = net[0].publish(slot, block(2000))
        time.sleep(0.8)
        for node in () if trigger else paused:
            node.resume()
            time.sleep(0.5 / len(paused))
        paths = [f"/v1/blocks/{root}/header", f"/v1/slots/{slot}/blocks"] * len(paused)
        for (node, connection), path in zip(connections, paths, strict=True):
            connection.request("GET", path, headers=node.authorization)
        time.sleep(0.1)
        for node in paused:
            node.resume()
        for node, connection in connections:
            reply = connection.getresponse()
            answer = json.loads(reply.read())
            connection.close()
            assert reply.status != 404 and answer.get("blocks") != [], (node, answer)


@pytest.mark.bug("W41")
def test_a_host_that_wakes_from_a_suspend_denies_no_block(network, trigger):
    """Its network follows 2 s later. In the control its monotonic clock has gone on."""
    net = network(4, "--slot-ms", 6000, "--schedule", 1)
    node = net[0]
    node.clock.virtualize(suspends=True)
    Certified(net.up()[1], data=block(10_000))
    time.sleep(2)
    with node.clock.machine_paused(clocks_stop=trigger):
        cut = net.links.cut([node])
        it = Certified(net[1], data=block(10_000))
        time.sleep(11)
    woke = time.monotonic()
    while (passed := time.monotonic() - woke) < 6:
        if passed > 2 and cut in net.links.faults:
            cut.heal()
        assert listed(node, it.slot) != [] and node.header(it.root).status != 404, passed
        time.sleep(0.05)
