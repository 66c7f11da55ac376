"""A chain passes three slots while a block with items is still on its way."""

import time

import pytest

from rig import background, block, require


@pytest.mark.bug("C220")
@pytest.mark.nightly
def test_a_block_with_items_is_no_later_than_a_plain_one(network, trigger):
    """The links carry the whole block in 1.5 s, and in the control it is a plain one."""
    net, data = network(4, "--told-slots", schedule=[0]), block(3_400_000)
    net.up("--max-up-mbps", 20, "--max-down-mbps", 20).advance(2)
    time.sleep(3)
    if trigger:
        require(net[0].ahead(2, [data[at : at + 5000] for at in range(0, 850_000, 5000)]))
    time.sleep(2)
    root = net[0].publish(2, data, wait=None)
    replies = [background(it.fetch, root, 10_000) for it in net[1:]]
    time.sleep(0.9)
    net.advance(5)
    assert max(require(it.result()).seconds for it in replies) < 2
