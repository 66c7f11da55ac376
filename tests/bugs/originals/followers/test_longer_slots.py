"""A longer `slot_ms` on a chain that goes by the clock and names its proposers."""

import time

from rig import block


def test_a_node_whose_named_turns_are_all_signed_is_not_ready(network, trigger):
    net = network(4, "--slot-ms", 250, "--told-proposers").up()

    def turn(slot):
        net.wait_for_slot(slot)
        proposer = net[slot % 4]
        for node in net:
            node.call(f"/v1/slots/{slot}/proposer", {"key": proposer.key})
        return proposer.offer(slot, block(1000)).error, proposer.is_ready()

    for slot in range(net.slot() + 1, 90):
        turn(slot)
    net.roster.set(**({"slot_ms": 1000} if trigger else {"retained_slots": 3000}))
    net.slot_s = net.roster["slot_ms"] / 1000
    for node in net:
        node.restart()
    time.sleep(5)
    said = [turn(slot) for slot in range(net.slot() + 1, net.slot() + 10)]
    assert ("already_signed", True) not in said
