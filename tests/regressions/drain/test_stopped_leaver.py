"""A leaver whose chain has stopped still finds out that its blocks have expired."""

import time

import pytest

from regressions.steps import change_roster
from rig import block, happens, require, until


@pytest.mark.bug("C88")
@pytest.mark.seconds(40)
def test_a_leaver_that_is_told_no_further_slot_becomes_safe_to_wipe(network, trigger):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100)
    net = network(5, *flags)
    net.start().advance(1)
    net.wait_ready()
    leaver = net[4]
    net.change_roster("--remove", leaver.key, "--at-slot", 20)
    for slot in range(2, 300):
        net.advance(slot, net[:4] if trigger and slot >= 23 else None)
        if slot == 19:
            root = net[0].publish(19, b"the last block of the first set")
        time.sleep(net.slot_s)
    require(net[0].get(root, slot=19) == "expired", "the block has not expired")
    require(leaver.begin_drain(), "the drain does not begin")
    assert happens(lambda: leaver.drain_status()["safe_to_wipe"], 40)


def reason_of(node):
    return (node.readiness().json or {}).get("reason")


@pytest.mark.bug("O45")
@pytest.mark.seconds(40)
def test_a_leaver_that_has_stayed_for_the_retention_can_be_drained(network, trigger):
    net = network(5, "--slot-ms", 200, "--retained-slots", 100, "--schedule", 0).up()
    leaver, first = net[4], net.slot() + 15
    change_roster(net, "--remove", leaver.key, "--at-slot", first)
    net.wait_for_slot(first + 90)
    data = block(3000)
    root = net[0].publish(net.next_turn(net[0]), data)
    if trigger:
        require(leaver.get(root) == data, "the leaver does not get the block")
    until(lambda: reason_of(leaver) == "left_set", 20, "its last set has not expired")
    done = leaver.swell("drain", "--timeout", 8)
    print(leaver.swell("doctor").stdout)
    assert done.returncode == 0, done.stdout


@pytest.mark.bug("O428")
@pytest.mark.nightly
@pytest.mark.seconds(40)
def test_a_leaver_that_has_fetched_a_supplied_block_can_be_drained(network, trigger):
    net = network(5, "--slot-ms", 200, "--retained-slots", 100, "--schedule", 0).up()
    leaver, first = net[4], net.slot() + 15
    change_roster(net, "--remove", leaver.key, "--at-slot", first)
    net.wait_for_slot(first + 90)
    root = net[0].supply(data := block(3000))
    if trigger:
        require(leaver.get(root) == data, "the leaver does not get the block")
    until(lambda: reason_of(leaver) == "left_set", 20, "its last set has not expired")
    done = leaver.swell("drain", "--timeout", 8)
    assert done.returncode == 0, done.stdout
