"""A follower whose upstreams have left the validator set still gets the blocks."""

import pytest

from rig import block, happens, require, until


@pytest.mark.unserved
@pytest.mark.seconds(25)
def test_a_follower_of_leavers_gets_new_blocks_unasked(network, trigger):
    net = network(6, "--told-slots", stakes=[1, 1, 1, 1, 0, 0], schedule=[0])
    follower = net.add_follower(net[2:4])
    net.start(nodes=net.nodes).wait_ready([*net[:4], follower])
    net.give(net.epoch(5, [*net[:2], *net[4:]] if trigger else net[:], schedule=[0]))
    net.advance(30)
    until(lambda: all(it.is_ready() for it in net[4:]), 30, "the joiners are not ready")
    root = require(net[0].insist(30, block(), 20, wait="dispersed")).root
    assert happens(lambda: follower.custody(root), 15)
