"""A host whose slots are ahead of its voters' must sign no slot of its successor."""

import time

import pytest

from regressions.signing.twins import TOLD, begin, start_spare, take_over
from rig import block, require


def successor(net, how, slot=None):
    """A spare that stands by, or a new host that has yet to start."""
    return start_spare(net[0], slot) if how == "promoted spare" else net.add_spare(net[0])


@pytest.mark.bug("S42")
@pytest.mark.parametrize("how", ["promoted spare", "new host"])
def test_a_host_with_one_peer_signs_no_told_slot_of_its_successor(network, trigger, how):
    """Nobody is paused, lies or loses a disk. The first host is off before the second takes over.
    In the control, the first host has no peer."""
    net = begin(network(4, *TOLD), slot=5)
    first, second = net[0], successor(net, how, 5)
    near = [first, net[3]] if trigger else [first]
    far = [second, net[1], net[2]]
    net.links.partition(near, far + [net[3]] * (not trigger))
    if not trigger:
        net.links.cut([net[3]])
    roots = {}
    for slot in (6, 7):
        net.advance(slot, near)
        roots[slot] = first.insist(slot, block(), 3).root
    print("the first host has signed", roots)
    first.kill()
    if how == "new host":
        second.start().advance(5)
    else:
        take_over(second)
    second.wait_ready()
    net.advance(6, far)
    net.advance(7, far)
    again = second.insist(7, block(), 5, wait="dispersed")
    print("the second host says", again)
    assert not (roots[7] and again), f"slot 7 has {roots[7]} and {again.root}"
    require(trigger or again, "the second host does not sign")


@pytest.mark.bug("S43")
@pytest.mark.seconds(70)
@pytest.mark.parametrize("how", ["promoted spare", "new host"])
def test_a_host_whose_clock_is_a_slot_ahead_signs_no_slot_of_its_successor(network, trigger, how):
    """Slots take 6 s. The first host's clock is 8 s ahead throughout, and it is ready. The chain
    offers each host the next slot's block. The first host is off before the second signs. In the
    control, the clock is right."""
    net = network(4, "--slot-ms", 6000, "--schedule", 0)
    first, ahead = net[0], 8 if trigger else 0
    first.clock.skew(ahead)
    net.up()
    second = successor(net, how)
    # The first host's lease ends just after a slot has begun on its own clock.
    net.wait_for_slot(net.slot() + 1, offset=3.5)
    require(first.is_ready(), "the first host is not ready")
    net.links.cut([first])
    if how == "new host":
        second.start()

    def sign_next_slots(node, ahead):
        signed, end = set(), time.monotonic() + 20
        while time.monotonic() < end:
            slot = 1 + int((time.time() + ahead - net.genesis) / net.slot_s)
            if slot not in signed and node.offer(slot, block()):
                signed.add(slot)
            time.sleep(0.1)
        return require(signed, f"{node} has signed nothing")

    by_first = sign_next_slots(first, ahead)
    first.kill()
    if how == "promoted spare":
        take_over(second)
    by_second = sign_next_slots(second, 0)
    assert not by_first & by_second, (by_first, by_second)
