"""A validator's two disks each miss what the other saw. So neither may tell a node that has lost
its record that its key has signed nothing."""

import time

import pytest

from regressions.signing.twins import (
    TOLD,
    begin,
    either_guard,
    settle,
    signs_told,
    start_spare,
    take_over,
    wait_standby,
)
from rig import block, happens


def rich_witness(network, guard):
    """Validator 1 has half of the stake. Validator 0, which proposes, has no shared guard."""
    return begin(network(4, *TOLD, stakes=[1, 3, 1, 1]), guard, keys=[1], slot=4)


def certify_with_one_witness(net):
    net[2].kill()
    net[3].kill()
    net.advance(5)
    net[0].publish(5, block(100_000))


def lose_the_proposers_host(net):
    net[0].kill()
    net[0].disk.wipe_host()


def assert_slot_is_refused(net, returning):
    time.sleep(15)
    for node in (returning, net[0]):
        settle(node, 5)
    assert not net[0].insist(5, block(100_000), 10)
    signs_told(net[0], 20, 30)


@either_guard
@pytest.mark.bug("S7")
def test_a_spare_that_has_taken_over_is_no_complete_witness(network, guard, trigger):
    net = rich_witness(network, guard)
    spare = start_spare(net[1], 4) if trigger else None
    certify_with_one_witness(net)
    lose_the_proposers_host(net)
    net[1].stop()
    net.start(nodes=net[2:]).advance(5)
    if trigger:
        take_over(spare)
    assert_slot_is_refused(net, net[1])


@either_guard
@pytest.mark.bug("S13")
def test_nor_is_it_after_a_restart(network, guard, trigger):
    net = rich_witness(network, guard)
    spare = start_spare(net[1], 4)
    certify_with_one_witness(net)
    lose_the_proposers_host(net)
    restarted = [spare] if trigger else []
    for node in (*restarted, net[1]):
        node.stop()
    net.start(nodes=[*net[2:], *restarted]).advance(5)
    take_over(spare)
    assert_slot_is_refused(net, net[1])


@either_guard
@pytest.mark.bug("S14")
def test_nor_is_a_host_that_returns_after_its_spare(network, guard, trigger):
    """In the control it returns before the spare stops."""
    net = rich_witness(network, guard)
    spare = start_spare(net[1], 4)
    net[1].stop()
    spare.wait_ready()
    certify_with_one_witness(net)
    if not trigger:
        net[1].start().advance(5)
        wait_standby(net[1])
    lose_the_proposers_host(net)
    spare.stop()
    net.start(nodes=net[1:] if trigger else net[2:]).advance(5)
    take_over(net[1])
    assert_slot_is_refused(net, spare)


@pytest.mark.bug("S37")
def test_spares_that_start_first_at_the_upgrade_sign_no_told_slot_again(
    network, trigger, swell, format_4
):
    """Format 4 does not mark a spare's disk. Three of them come up at the roster's addresses. In
    the control the first release is the one under test."""
    flags = ("--told-slots", "--slot-ms", 1000, "--schedule", 0)
    net = network(4, *flags, build=format_4 if trigger else swell).up()
    spares = [net.add_spare(node).start() for node in net[:3]]
    time.sleep(3)
    for slot in range(1, 6):
        net.advance(slot)
        net[0].publish(slot, block())
    for node in (*spares, *net):
        node.stop()
    for spare, twin in zip(spares, net, strict=False):
        spare.start("--listen", twin.address, build=swell)
    net.advance(5)
    happens(lambda: all(spare.is_ready() for spare in spares), 30)
    assert not spares[0].offer(5, block())
