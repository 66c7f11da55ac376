"""A longer `slot_ms` takes a network that follows the clock back to slots that it has signed."""

import time

from rig import block


def test_a_chain_that_a_new_setting_has_stopped_is_not_ready(network, trigger):
    net = network(4, "--slot-ms", 250, schedule=[0, 1, 2, 3]).up()
    for slot in range(net.slot() + 1, 80):
        net.wait_for_slot(slot)
        net.proposer(slot).offer(slot, block(1000))
    net.roster.set(**({"slot_ms": 1000} if trigger else {"retained_slots": 3000}))
    net._read_clock()
    for node in net:
        node.restart()
    time.sleep(5)
    replies = [node.offer(net.next_turn(node), block()) for node in net]
    doctor = net[0].swell("doctor")
    print(replies, net[0].log(), doctor.stdout)
    assert any(replies) or doctor.returncode or not all(node.is_ready() for node in net)
