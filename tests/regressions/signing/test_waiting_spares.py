"""With no shared guard, a spare gets its key only by a handover or a promotion."""

import time

import pytest

from rig import block, happens, require, until

pytestmark = pytest.mark.second_signature


def with_spare(network):
    """Validator 0 has every slot, and has signed slot 1. Its spare stands by."""
    net = network(4, "--told-slots", "--schedule", 0).start()
    net.advance(1)
    net.wait_ready()
    spare = net.add_spare(net[0]).start()
    spare.advance(1)
    until(lambda: spare.offer(1, block()).error == "standby", 20, "the spare does not stand by")
    net[0].publish(1, block())
    time.sleep(2)
    return net, spare


def test_after_a_crash_a_spare_gives_receipts_and_signs_only_once_it_is_promoted(network):
    net, spare = with_spare(network)
    net[0].kill()
    time.sleep(26)
    net.advance(10, [*net[1:], spare])
    refusal = spare.offer(10, block())
    assert not refusal
    assert "swell promote" in refusal["message"]
    require(spare.call("/v1/promote", b""), "the spare is not promoted")
    spare.wait_ready()
    net.advance(12, [*net[1:], spare])
    assert spare.offer(12, block(), wait="dispersed")


def test_a_rolling_update_moves_the_key_there_and_back_and_loses_no_slot(network):
    net, spare = with_spare(network)
    for slot, (active, waiting) in enumerate([(net[0], spare), (spare, net[0])], start=2):
        active.stop()
        net.advance(slot, [*net[1:], waiting])
        assert waiting.insist(slot, block(), 15, wait="dispersed")
        active.start().advance(slot)
        assert happens(lambda: active.offer(slot, block()).error == "standby", 20)
        time.sleep(2)
