"""A key whose data directory is gone must not sign a slot again."""

import threading

import pytest

from rig import block, require, until


@pytest.mark.bug("S6")
def test_an_emptied_founder_asks_its_later_peers_before_it_signs(network, trigger):
    """A chain began with validator 0 alone, and has four validators from slot 10 on. In slot 11
    validator 0 comes back with an empty disk, and its chain with a backup of slot 9. Its peers know
    its signature of slot 9, and take one second to be reached.

    In the control an earlier set, of slot 0 only, has a second validator."""
    stakes, last_slot = ([1, 0, 0, 0], 9) if trigger else ([1, 1, 0, 0], 0)
    net = network(4, "--told-slots", stakes=stakes, last_slot=last_slot)
    founder = net[0]
    if not trigger:
        net.roster.add(net.epoch(1, [founder], last_slot=9))
    net.roster.add(net.epoch(10, net, schedule=[1]))
    net.start().advance(9)
    data = block(100_000)
    root = founder.wait_ready(40).publish(9, data, wait=None)
    for slot in (10, 11):
        net.advance(slot)
        net.wait_ready(seconds=40)
        net[1].publish(slot, block(100_000))
    for peer in net[1:]:
        require(peer.get(root, 12_000) == data, f"{peer} lacks the block")
        until(lambda: peer.header(root), 10, f"{peer} has not seen the header")

    founder.kill()
    founder.disk.wipe_host()
    cut = net.links.cut([founder])
    founder.start()
    timer = threading.Timer(1, cut.heal)
    timer.start()
    founder.advance(9)
    second = founder.offer(9, block(100_000))
    timer.join()
    assert not second
