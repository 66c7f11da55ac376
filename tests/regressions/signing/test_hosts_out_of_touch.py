"""What a host says while the other host of its key is active."""

import time

import pytest

from regressions.feed.test_outages import follow, has_line
from regressions.signing.twins import TOLD, begin, stands_by, start_spare, wait_standby
from regressions.steps import by_clock, in_a_loop, walk
from rig import block, happens, require, until


@pytest.mark.bug("W430")
@pytest.mark.seconds(30)
def test_a_cut_off_host_denies_no_block_that_its_spare_has_confirmed(network, trigger):
    """Validator 2 is down, so the certificate has validator 3's receipt. In the control the first
    host has restarted in the cut."""
    net = begin(network(4, *TOLD), slot=1)
    host, spare = net[3], start_spare(net[3], 1)
    with net.links.cut([host]):
        until(lambda: not stands_by(spare), 20, "the spare stands by")
        time.sleep(5)
        net[2].stop()
        net.advance(2)
        reply = require(net[0].insist(2, block(), 20, wait="dispersed"), "no certificate")
        require(host.key in [it["signer"] for it in reply["certificate"]["receipts"]])
        if not trigger:
            host.restart().advance(2)
        assert host.get(reply.root, 2000, slot=2) != "missing" and host.custody(reply.root) is None


@pytest.mark.bug("W431")
@pytest.mark.nightly
@pytest.mark.seconds(50)
def test_the_feed_of_a_host_that_stands_by_reports_the_slots_that_expire(network, trigger):
    """In the control it takes the key back at the end."""
    net = begin(network(4, *TOLD, "--slot-ms", 100, "--retained-slots", 100), slot=1)
    host, spare = net[3], start_spare(net[3], 1)
    host.restart().advance(1)
    until(lambda: stands_by(host), 20, "the first host does not stand by")
    for slot in range(2, 250):
        walk(net, [slot])
        net[0].offer(slot, block(2000))
    if not trigger:
        spare.stop()
    lines = follow(host)
    assert happens(lambda: any(it["type"] == "outage" for it in lines), 20)


@pytest.mark.bug("W431")
@pytest.mark.nightly
@pytest.mark.seconds(40)
def test_by_the_clock_a_spares_feed_reports_the_slots_that_expire(network):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    spare = net.add_spare(net[3])
    net.up(nodes=net[:4])
    spare.start()
    net.wait_for_slot(net.slot() + 50)
    lines = follow(spare)
    net[0].publish(slot := net.next_turn(net[0]), block(2000))
    assert happens(lambda: has_line(lines, slot), 60)


@pytest.mark.bug("W511")
@pytest.mark.seconds(20)
def test_a_host_that_yields_denies_no_block_that_its_spare_has_confirmed(network, trigger):
    """It yields since its clock has jumped."""
    net = network(4, "--slot-ms", 200, bls=False, schedule=[0, 1, 2]).up()
    host, signed, denied = net[3], [], []
    start_spare(host)

    def ask():
        denied.extend(root for root in signed[-2:] if host.custody(root) == 0)

    in_a_loop(net, ask, 0.02)
    time.sleep(2)
    if trigger:
        host.clock.skew(20)
    for slot in range(net.slot() + 1, net.slot() + 55):
        net.wait_for_slot(slot)
        reply = net.proposer(slot).offer(slot, block(1000), wait="dispersed")
        if reply and host.key in [it["signer"] for it in reply["certificate"]["receipts"]]:
            signed.append(reply.root)
    require(not trigger or "leaves its key" in host.log(), "the host keeps its key")
    assert signed and not denied


@pytest.mark.bug("W513")
@pytest.mark.open
@pytest.mark.seconds(25)
def test_a_host_with_a_quorum_denies_nothing_that_its_spare_confirms(network, trigger):
    """A partition leaves two spares with the proposer. In the control they are with their twins."""
    net = begin(network(4, "--told-slots", "--schedule", 0), slot=4)
    spares = [net.add_spare(it) for it in net[1:3]]
    for spare in spares:
        spare.configure(advertise=[spare.address])
        spare.start().advance(4)
        wait_standby(spare)
    time.sleep(2)
    net.advance(5)
    time.sleep(1)
    sides = ([net[0], *spares], net[1:4]) if trigger else ([net[0], net[3]], [*net[1:3], *spares])
    with net.links.partition(*sides):
        reply = net[0].offer(5, block(), wait="dispersed", timeout_ms=30_000 if trigger else 5000)
        signers = {it["signer"] for it in reply["certificate"]["receipts"]} if reply else ()
        assert not [it for it in net[1:3] if it.key in signers and it.custody(reply.root) == 0]
