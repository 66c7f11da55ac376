"""With etcd, a block that was signed for a false, far slot must cost only that turn."""

import time

import pytest

from regressions.signing.guarded import signing
from regressions.signing.twins import BY_CLOCK, TOLD, begin, signs_soon
from regressions.steps import restart
from rig import block, happens, require, until
from rig.etcd import Etcd

A_DAY = 86_400


def sign_a_day_ahead(net, trigger, release):
    """Node 0's clock is a day ahead for a moment, and its chain goes by that clock. It runs the
    last release meanwhile, since later builds stop signing once their peers show the error."""
    node, build = net[0], net[0].build
    if trigger:
        node.build = release
        require(signs_soon(node.restart(), 40), "the last release does not sign")
        node.clock.skew(A_DAY)
        require(happens(lambda: node.offer(net.slot() + A_DAY, block()), 15), "it signs nothing")
        node.clock.skew(0)
        node.build = build
    require(signs_soon(node.restart(), 40), "the key does not go on")


def signs_two_slots(node):
    net = node.network
    if not signs_soon(node, 30):
        return False
    net.wait_for_slot(net.slot() + 2)
    return signs_soon(node, 10)


@pytest.mark.bug("C183")
@pytest.mark.nightly
@pytest.mark.seconds(90)
def test_a_key_that_once_had_a_wrong_clock_can_move_to_etcd(network, trigger, release):
    net = begin(network(4, *BY_CLOCK))
    node = net[0]
    sign_a_day_ahead(net, trigger, release)
    Etcd(net, count=1).guard(node)
    if signs_two_slots(node.restart()):
        return
    print("the fault:", signing(node)["guard_fault"])
    print("init again:", node.swell("guard", "init").stdout)
    is_mended = signs_two_slots(node.restart())
    print("init with a floor:", node.swell("guard", "init", "--floor", net.slot() + 5).stdout)
    assert is_mended, signing(node)


@pytest.mark.bug("C182")
@pytest.mark.nightly
@pytest.mark.seconds(90)
def test_a_guarded_key_that_once_had_a_wrong_clock_signs_after_its_next_init(
    network, trigger, release
):
    """The manual asks for that `init` after every restore of etcd."""
    net = network(4, *BY_CLOCK)
    node, etcd = net[0], Etcd(net, count=1).guard(net[0])
    net.up()
    until(lambda: "enrolment" in etcd.entries(node), 30, "the key is not enrolled")
    sign_a_day_ahead(net, trigger, release)
    backup = etcd.back_up()
    node.stop()
    etcd.restore(backup)
    print(f"init in slot {net.slot()}:", node.swell("guard", "init").stdout)
    if not signs_two_slots(node.start()):
        print("a publish:", node.offer(net.slot(), block()), "readiness:", node.readiness())
        print("init with a floor:", node.swell("guard", "init", "--floor", net.slot() + 5).stdout)
        assert signs_two_slots(node), signing(node)


@pytest.mark.bug("C181")
@pytest.mark.nightly
@pytest.mark.seconds(70)
@pytest.mark.parametrize("guard", ["etcd", "peers"])
def test_a_key_signs_again_after_its_chains_false_jump(network, trigger, guard):
    """The chain recovers as docs/embedding.md says: all restart, and are told the right slot. The
    case with `peers` passes."""
    net = begin(network(4, *TOLD), guard, slot=5)
    node, slot = net[0], 100_000 if trigger else 6
    net.advance(slot)
    require(node.insist(slot, block(), 10, wait="dispersed"), "no block is certified")
    time.sleep(12)
    restart(net)
    net.advance(7)
    net.wait_ready()
    replies = []
    for slot in (8, 9, 10):
        net.advance(slot)
        replies.append(node.insist(slot, block(), 5))
    print(replies[-1], node.readiness())
    if guard == "etcd" and not replies[-1]:
        print("init with a floor:", node.swell("guard", "init", "--floor", 11).stdout)
    assert replies[-1]


@pytest.mark.bug("C184")
@pytest.mark.seconds(70)
def test_a_key_signs_after_a_first_guarded_start_with_a_wrong_clock(network, trigger):
    """It signs nothing under that clock."""
    net = begin(network(4, *BY_CLOCK))
    node = net[0]
    etcd = Etcd(net, count=1).guard(node)
    node.stop()
    node.clock.skew(A_DAY * trigger)
    node.start()
    happens(lambda: "enrolment" in etcd.entries(node), 30)
    node.stop()
    node.clock.skew(0)
    assert signs_soon(node.start(), 30), node.offer(net.slot(), block())
