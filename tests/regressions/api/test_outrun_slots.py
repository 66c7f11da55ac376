"""What a proposer is told once the chain has left its slot behind."""

import time

import pytest

from regressions.steps import walk
from rig import block, require


@pytest.mark.bug("O77")
def test_a_retained_block_can_be_published_again(network, trigger):
    """The default retention has ten minutes, however many slots those hold."""
    net, data = network(4, "--told-slots", schedule=[0]).up(), block()
    net.advance(1)
    root = net[0].publish(1, data, wait=None)
    walk(net, range(2, 110 if trigger else 90), pause=0.02)
    require(net[1].certificate(root), "the block is not retained")
    assert net[0].offer(1, data, wait="dispersed")


@pytest.mark.bug("W255")
def test_a_stream_whose_slot_ends_is_not_called_signed(network, trigger):
    """The body ends just after the slot. Nothing is signed, so the word is `wrong_time`."""
    net = network(4, "--told-slots", schedule=[0]).up()
    net.advance(2)
    stream = net[0].open_stream(2).write(block())
    time.sleep(0.1)
    net[0].advance(4)
    time.sleep(0 if trigger else 2)
    assert stream.finish().error == "wrong_time"
