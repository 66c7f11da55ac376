"""A node that has missed a slot, a name or part of a block gives no false answer about it."""

import subprocess
import time

import pytest

from regressions.answers.asking import Certified, cut_off
from regressions.chains import ONE_PROPOSER, denials, header_slot, listed, paced
from regressions.steps import on_hosts, patiently, walk
from rig import block, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]


@pytest.mark.bug("W68")
def test_a_restarted_node_calls_none_of_its_oldest_slots_empty(network, trigger):
    net, last = on_hosts(network, 4, *paced(100, 100)).up(), 104 if trigger else 100
    net.advance(1)
    net[0].publish(1, block(100_000))
    net[3].kill()
    net.advance(2)
    root = net[0].publish(2, block(100_000))
    walk(net, range(3, last + 1))
    net[3].start().advance(last)
    net.wait_ready()
    time.sleep(5)
    require(not denials(net[2], 2, root), "its peers deny the block")
    assert listed(net[3], 2) != []


@pytest.mark.bug("W72")
def test_a_node_that_has_only_its_lane_does_not_call_the_block_missing(network, trigger):
    net = on_hosts(network, 16, "--slot-ms", 1000, "--schedule", 0).up()
    if trigger:
        net[-1].kill()
    root = Certified(net[0], data=block(100_000)).root
    time.sleep(7)
    net[-1].kill()
    require(net[-1].start().wait_ready().custody(root), "it has no chunk")
    cut_off(net, net[-1:])
    assert net[-1].fetch(root, None).status != 404


@pytest.mark.bug("W114")
def test_a_node_that_missed_a_name_gives_no_older_header_and_denies_none(network, trigger):
    net = network(4, "--told-slots", "--told-proposers", "--slot-ms", 1500).start()
    net.advance(1, proposer=net[0])
    net.wait_ready()[0].publish(1, b"repeated")
    for missed in range(5, 65, 10):
        time.sleep(1)
        for slot in range(missed - 3, missed + 7):
            net.advance(slot, net[:3], net[0])
            net[3].advance(slot, None if trigger and slot == missed else net[0])
            if slot == missed:
                root = net[0].publish(slot, b"repeated" if missed % 20 == 5 else block(3000))
            time.sleep(0.5)
        assert header_slot(net[3], root) in (missed, "catching_up")


@pytest.mark.bug("W51")
def test_a_node_whose_chain_stalls_raises_available_for_every_certified_block(network, trigger):
    net, roots = network(12, "--told-slots", "--slot-ms", 500, "--schedule", "0,1").up(), set()
    net.advance(1)
    victim, events = net[5], net[5].events(0)
    for slot in range(2, 92):
        net.advance(slot, [it for it in net if not (trigger and it == victim and 6 <= slot <= 26)])
        if trigger and slot == 26:
            walk(net, range(6, 27), [victim], pause=0)
        if slot < 32:
            data = block(100_000)
            roots.add(patiently(lambda: net[slot % 2].offer(slot, data, wait="dispersed")).root)
        time.sleep(0.5)
    victim.wait_ready()
    has_lagged = any(it["type"] == "lagged" for it in events[1:])
    assert has_lagged or roots <= {it["root"] for it in events.of_type("available")}


@pytest.mark.bug("W35")
def test_the_commands_call_no_young_slot_of_a_fast_chain_expired(network, trigger):
    net, last, data = network(4, *ONE_PROPOSER).up(), 130 if trigger else 90, block(100_000)
    net.advance(1)
    net[3].kill()
    roots = [
        walk(net, [it], pause=0.05) or net[0].publish(it, data if it == 2 else block(100))
        for it in range(2, last + 1)
    ]
    net[3].start().advance(last)
    for node in (net[1], net[3].wait_ready()):
        require(node.get(roots[0], 12_000) == data and node.custody(roots[0]), "it is not retained")
        for words in (["blocks", "2"], ["read", "2", "--timeout-ms", "15000"]):
            done = subprocess.run([net.build, *words, "--config", node.config], capture_output=True)
            assert b"past retention" not in done.stderr
            assert node.slot_blocks(2).status != 404
