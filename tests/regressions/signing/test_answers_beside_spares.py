"""What nodes answer, serve and drain while a key has two processes."""

import time

import pytest

from regressions.signing.twins import (
    BY_CLOCK,
    begin,
    either_guard,
    signs_soon,
    start_spare,
    take_over,
    wait_standby,
)
from regressions.steps import drains
from rig import background, block, require, until

pytestmark = pytest.mark.nightly


def verdict(node, slot, timeout_ms=2000):
    reply = node.read_stream(slot, timeout_ms=timeout_ms)
    return reply.error or reply["verdict"]


@either_guard
@pytest.mark.bug("W76")
def test_a_validator_behind_nat_gets_the_supplies_of_an_active_spare(network, guard, trigger):
    """The spare's address is not in the roster. In the control the first node starts again."""
    net = begin(network(6, "--slot-ms", 1000, behind_nat=[5]), guard)
    active, data = start_spare(net[0]) if trigger else net[0], block(100_000)
    net[0].kill()
    take_over(active) if trigger else active.start()
    time.sleep(10)
    net.wait_ready([active, net[5]])
    assert net[5].get(active.supply(data), 30_000) == data


@pytest.mark.bug("W134")
def test_no_reader_abandons_a_block_whose_proposer_is_cut_off_beside_a_spare(network, trigger):
    net = begin(network(4, *BY_CLOCK))
    spares = [start_spare(net[0])] if trigger else []
    time.sleep(8)
    net[0].publish(net.next_turn(net[0]), block())
    net.wait_for_slot(slot := net.slot() + 1, offset=0.3)
    with net.links.cut([net[0]]):
        publishing = background(net[0].publish, slot, block(2000), timeout_ms=25_000)
        readers = [background(verdict, node, slot, 20_000) for node in (*net[1:], *spares)]
        time.sleep(6)
    assert "abandoned" not in [reader.result() for reader in readers]
    publishing.result()
    require(verdict(net[1], slot, 12_000) == "available", "the block has not come")


@either_guard
@pytest.mark.bug("W171")
@pytest.mark.parametrize("have_met", [True, False], ids=["hot", "cold"])
def test_nor_one_of_a_spare_that_is_cut_off_as_the_first_host_returns(
    network, guard, trigger, have_met
):
    net = begin(network(4, *BY_CLOCK), guard)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    spare = start_spare(net[0]) if have_met else net.add_spare(net[0])
    time.sleep(4)
    first_cut = net.links.cut([net[0]])
    (take_over(spare) if have_met else spare.start()).wait_ready()
    time.sleep(3)
    spare.publish(net.next_turn(spare), block())
    slot = net.next_turn(spare)
    net.links.cut([spare])
    spare.publish(slot, block(1000), wait=None)
    time.sleep(3)
    if trigger:
        first_cut.heal()
    time.sleep(8)
    assert "abandoned" not in [verdict(node, slot, 8000) for node in net[1:]]
    net.links.heal()
    until(lambda: verdict(net[1], slot) == "available", 45, "the block has not come")


@either_guard
@pytest.mark.bug("W150")
def test_a_rich_validator_lists_the_blocks_that_its_spare_certified(network, guard, trigger):
    """It has 70% of the stake. In the control it is told the proposers while it is cut off."""
    net = network(4, "--slot-ms", 1000, "--told-slots", "--told-proposers", stakes=[7, 1, 1, 1])
    begin(net, guard, slot=1, proposer=net[1])
    spare, cut_off, roots = start_spare(net[0], 1), range(12, 30), {}
    for slot in range(2, 60):
        if slot == cut_off.start:
            net.links.cut([net[0]])
        elif slot == cut_off.stop:
            net.links.heal()
        elif slot == cut_off.stop + 8:
            spare.stop()
        is_untold = trigger and slot in cut_off
        net.advance(slot, net.running[1:] if is_untold else None, proposer=net[1])
        if slot in cut_off[-6:-3]:
            roots[slot] = net[1].publish(slot, block(2000))
        time.sleep(1)
    net[0].wait_ready()
    for slot, root in roots.items():
        listed = net[0].slot_blocks(slot)
        assert net[0].header(root).status != 404
        assert not listed or listed["blocks"]


@either_guard
@pytest.mark.bug("C65")
def test_a_spare_that_has_confirmed_nothing_is_safe_to_wipe(network, guard, trigger):
    """In the control it has taken over."""
    net = begin(network(4, "--slot-ms", 500), guard)
    spare = start_spare(net[0])
    if not trigger:
        net[0].stop()
        spare.wait_ready()
    assert drains(spare, 45)


@either_guard
@pytest.mark.bug("C81")
def test_a_process_on_standby_keeps_its_upload_ceiling(network, guard, trigger):
    """It has the only copy of 8 MB, which takes 32 s at 2 Mbps."""
    net = begin(network(4, "--slot-ms", 1000), guard, keys=[1])
    spare, data = start_spare(net[1]) if trigger else None, block(8_000_000)
    time.sleep(7)
    root = net[1].supply(data)
    net[1].stop()
    if trigger:
        spare.wait_ready()
    began = time.monotonic()
    net[1].start("--max-up-mbps", 2)
    if trigger:
        wait_standby(net[1])
    assert net[2].get(root, 24_000) != data or time.monotonic() - began > 24
