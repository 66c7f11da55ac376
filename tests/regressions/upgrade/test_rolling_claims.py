"""A network rolls from the last release, whose voters take no claims, one node at a time."""

import pytest

from regressions.signing.twins import BY_CLOCK, TOLD, begin, race
from rig import block, require


@pytest.mark.seconds(50)
@pytest.mark.parametrize("order", [(0, 1, 2, 3), (3, 2, 1, 0)], ids=["first", "last"])
def test_a_key_keeps_its_told_slots_through_a_roll_and_back(network, swell, release, order):
    """The proposer goes first or last. At each stage it also signs while another node is down."""
    net, slot = begin(network(4, *TOLD, build=release), slot=5), 5
    for build in (swell, release):
        for node in (net[number] for number in order):
            node.stop()
            if node != net[0]:
                net.advance(slot := slot + 1)
                assert net[0].insist(slot, block(), 10, wait="dispersed")
            node.build = build
            node.start().advance(slot)
            net.wait_ready()
            net.advance(slot := slot + 1)
            assert net[0].insist(slot, block(), 10, wait="dispersed")
    assert not any(any(it.status()["counters"]["offences"].values()) for it in net)


@pytest.mark.second_signature
@pytest.mark.seconds(60)
@pytest.mark.parametrize("upgraded", ["the first host", "the second host"])
def test_hosts_of_both_releases_sign_no_slot_twice(network, swell, release, upgraded):
    """Two voters have been upgraded, and one has not. The first host is cut off."""
    net = network(4, *BY_CLOCK, build=release)
    net[1].build = net[2].build = swell
    net[0].build = swell if upgraded == "the first host" else release
    begin(net)
    second = net.add_spare(net[0])
    second.build = swell if upgraded == "the second host" else release
    require(race([net[0]], 3), "the first host does not sign")
    net.links.cut([net[0]])
    assert second.start() in race([net[0], second], 35)
