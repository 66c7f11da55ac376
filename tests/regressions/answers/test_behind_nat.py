"""Validators with no address answer, gather and sign as the others do."""

import time

import pytest

from regressions.answers.asking import Certified
from regressions.chains import listed
from regressions.steps import crowd
from rig import block, in_parallel, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]


@pytest.mark.bug("W96")
def test_one_liars_list_does_not_stand_for_a_quorum(network, liar, trigger):
    net = crowd(network, 7, "--slot-ms", 1000, schedule=[0])
    net.hide(net[2:])
    honest = [net[0], *net[2:]]
    net.start(nodes=honest)
    liar([net[1]], 100, victims=[net[0]])
    net.wait_ready(honest)[6].kill()
    it = Certified(net[0])
    if trigger:
        net[0].kill()
    net[6].start()
    time.sleep(15)
    assert net[6].header(it.root).status != 404
    assert listed(net[6], it.slot) != []


@pytest.mark.bug("C73")
def test_headers_and_certificates_are_given_with_30_percent_offline(network, trigger):
    net = crowd(network, 10, "--slot-ms", 1000, schedule=[5])
    net.hide(net[5:])
    net.up()
    for number in (0, 1, 2 if trigger else 9):
        net[number].kill()
    for _ in range(3):
        time.sleep(8)
        root, replies = Certified(net[5]).root, []
        for node in net[4:7]:
            require(node.fetch(root))
            replies += [node.readiness(), node.header(root), node.certificate(root)]
    assert all(replies), replies


@pytest.mark.bug("C100")
def test_a_told_chain_goes_on_with_one_of_two_addresses_down(network, trigger):
    net = crowd(network, 4, "--slot-ms", 1000, "--told-slots", schedule=[0, 2])
    net.hide(net[2:])
    net.start()
    for slot in range(1, 5):
        net.advance(slot)
        net.wait_ready().proposer(slot).publish(slot, block(2000))
    if trigger:
        net[1].kill()
    for slot in range(5, 45):
        time.sleep(1)
        net.advance(slot, [net[0], *net[2:]])
        assert net.proposer(slot).insist(slot, block(2000), 40, pause=0.5, wait="dispersed")


@pytest.mark.bug("M29")
def test_a_certificate_of_receipts_is_gathered(network, trigger):
    net = crowd(network, 20, "--slot-ms", 2000, schedule=[0], bls=not trigger)
    net.hide(net[11:])
    net.up().wait_for_slot(slot := net.slot() + 3)
    root = net[0].publish(slot, data := block())
    require(all(in_parallel(lambda it: it.get(root, 12_000) == data, net)), "some lack the block")
    time.sleep(1)
    require(net[1].certificate(root, threshold="two_thirds", timeout_ms=30_000))
    assert net[19].certificate(root, threshold="two_thirds", timeout_ms=30_000)
