"""A leaver whose chain has stopped still finds out that its blocks have expired."""

import time

import pytest

from rig import happens, require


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
