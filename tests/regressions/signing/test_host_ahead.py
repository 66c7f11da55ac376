"""A host whose slots are ahead of its voters' must sign no slot of its successor."""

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
