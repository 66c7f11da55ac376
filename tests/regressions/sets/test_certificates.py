"""A node gives and judges certificates only by a set that it knows to be the slot's."""

import time

import pytest

from regressions.chains import ONE_PROPOSER, first_block
from regressions.steps import by_clock, drain_by_api, patiently, restart, start_together, walk
from rig import background, block, happens, in_parallel, require, until

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]
EVERYBODY = ("--proposers-per-slot", "all")


@pytest.mark.bug("W180")
def test_an_outvoted_node_calls_no_true_certificate_forged(network, trigger):
    """Its peers are given a further set, which is not why it is outvoted."""
    net = network(4, *ONE_PROPOSER)

    def give(nodes, first, proposer):
        terms = {"first_slot": first, "last_slot": first + 9, "schedule": [proposer]}
        net.give(net.roster["epoch"][0] | terms, nodes)

    first_block(net)
    give(net[:3], 10, proposer=0)
    give(net[3:], 10, proposer=1)
    walk(net, range(2, 13), pause=0)
    until(lambda: b"differs" in net[3].readiness().body, 20, "it is not outvoted")
    certificate = net[0].certificate(net[0].publish(12, b"second")).json
    require(net[1].verify(certificate))
    give(net[:3] if trigger else [], 20, proposer=0)
    time.sleep(4)
    assert net[3].verify(certificate).status != 422


@pytest.mark.bug("W45")
def test_an_emptied_node_that_has_heard_nobody_judges_by_no_old_set(network, trigger):
    net = network(5, "--told-slots", stakes=[1, 1, 1, 1, 0], schedule=[0]).start()
    net.give(net.epoch(10, dict.fromkeys(net, 1) | {net[4]: 8}, schedule=[0]))
    net.advance(10)
    events = [it.events() for it in net.wait_ready()[1:4]]
    published = require(net[0].offer(10, block(100_000), wait="dispersed"))
    true = require(net[0].certificate(published.root, threshold="two_thirds")).json
    time.sleep(1)
    # The three small validators have 3 of the 12 stake.
    receipts = [it.of_type("custody")[-1]["receipt"] for it in events]
    short = {"header": published["certificate"]["header"], "margin": 0, "receipts": receipts}
    require(net[3].verify(true) and net[3].verify(short).status == 422)
    net[3].kill()
    if trigger:
        net[3].disk.wipe_host()
    net.links.cut([net[3]])
    net[3].start().advance(10)
    time.sleep(1)
    assert net[3].verify(true).status != 422
    assert not net[3].verify(short)


@pytest.mark.bug("W46")
def test_a_node_still_knows_that_it_lacks_a_set_once_the_next_begins(network, trigger):
    net = network(4, "--told-slots", schedule=[0]).start()
    net.advance(9)
    missed = net.wait_ready().epoch(10, net[:], schedule=[1])
    net[3].stop()
    net.give(missed)
    net[3].start()
    if not trigger:
        net[3].give(missed)
    net.advance(10)
    published = require(net[1].offer(10, block(100_000), wait="dispersed"))
    time.sleep(4)
    net.give(net.epoch(20, net[:], schedule=[2]))
    walk(net, range(11, 21), pause=0.2)
    happens(net[3].is_ready, 15)
    time.sleep(2)
    assert net[3].verify(published["certificate"]).status != 422
    assert net[3].header(published.root).status != 404


@pytest.mark.bug("W47")
def test_a_node_gives_no_certificate_that_a_late_set_refuses(network, trigger):
    net = network(4, "--told-slots", schedule=[0], bls=False).start()
    net.advance(9)
    net.wait_ready()

    def give_without(leaver, rich):
        net.give(net.epoch(10, dict.fromkeys(net, 1) | {leaver: 0, rich: 2}, schedule=[0]))

    if not trigger:
        give_without(net[3], net[1])
    net.advance(10)
    published = require(net[0].offer(10, block(100_000), wait="dispersed"))
    by_key = {it.key: it for it in net}
    if trigger:
        give_without(*[by_key[it["signer"]] for it in published["certificate"]["receipts"][:2]])
    time.sleep(5)
    net[0].wait_ready()
    for node in net:
        if certificate := node.certificate(published.root):
            assert node.verify(certificate.json).status != 422, node


@pytest.mark.bug("C30")
def test_a_node_outlasts_a_wait_for_a_certificate_whose_set_expires(network, trigger):
    net = network(4, *by_clock(100, 100), schedule=[1]).up()
    last = net.slot() + 30
    net.give(net.epoch(last + 1, net[:]))
    net.wait_for_slot(last, 0)
    root = net[1].publish(last, block(100_000))
    net.wait_for_slot(last + (120 if trigger else 45), 0)
    # The peers are held for a round trip, so their answers come during the pause.
    with net[1].paused(), net[2].paused(), net[3].paused():
        answer = background(net[0].certificate, root, threshold="two_thirds")
        time.sleep(0.1)
        net[0].pause()
    time.sleep(2.2)
    net[0].resume()
    answer.result()
    time.sleep(1)
    assert net[0].is_running


@pytest.mark.bug("M25")
def test_a_certificate_is_gathered_once_all_disks_have_been_replaced(network, trigger):
    net, data = network(16, "--slot-ms", 1000, schedule=[0]).up(), block(1_000_000)
    root = net[0].publish(net.slot(), data)
    time.sleep(5)
    for node in net:
        node.stop()
        if trigger:
            node.disk.wipe_host()
        node.start().wait_ready()
    net.wait_ready()
    time.sleep(5)
    for node in net[:2]:
        assert node.certificate(root, timeout_ms=20_000)
    require(net[15].get(root, 12_000) == data, "the block cannot be had")


@pytest.mark.bug("M25")
def test_rich_validators_that_fetched_only_their_lanes_sign(network, trigger):
    net = network(20, "--schedule", 5, stakes=[15, 13, 12] + [4] * 9 + [3] * 8).up()
    for node in net[:3] if trigger else ():
        node.kill()
    slot = net.next_turn(net[5])
    roots = [net[5].publish(it, block(200_000)) for it in (slot - 1, slot, slot + 1)]
    net.wait_for_slot(slot + 4)
    for node in net[:3]:
        node.kill()
        node.start().wait_ready()
    net.wait_ready()
    # At times repair happens to fetch a whole block.
    root = min(roots, key=lambda it: sum(node.custody(it) or 0 for node in net[:3]))
    assert any(
        net[it].certificate(root, threshold="two_thirds", timeout_ms=15_000) for it in (5, 0, 9)
    )


@pytest.mark.bug("M25")
def test_validators_sign_for_a_block_of_their_downtime(network, trigger):
    net = network(16, *EVERYBODY, "--slot-ms", 1000).up()
    away = net[10:] if trigger else []
    time.sleep(3)
    net[0].publish(net.slot(), block(2000))
    in_parallel(lambda it: it.kill(), away)
    time.sleep(1)
    root = net[0].publish(net.slot(), block(200_000))
    time.sleep(5)
    start_together(away)
    net.wait_ready()
    asked = {"threshold": "two_thirds", "timeout_ms": 40_000}
    assert all(in_parallel(lambda it: net[it].certificate(root, **asked), (0, 1, 15)))


@pytest.mark.bug("M26")
def test_validators_that_fetched_a_named_block_again_sign_for_it(network, trigger):
    net = network(4, *EVERYBODY, "--told-slots", "--told-proposers", "--slot-ms", 1000).up()

    def certify(slot):
        net.advance(slot, proposer=net[0])
        data = block(2000)
        return patiently(lambda: net[0].offer(slot, data, wait="dispersed")).root

    root = [certify(it) for it in range(1, 6)][0]
    require(net[0].certificate(root, threshold="two_thirds"))
    for node in net[1:]:
        if trigger:
            drain_by_api(node, 60)
        restart(net, [node], wiped=[node] * trigger)
        certify(5 + node.number)
        node.wait_ready()
    time.sleep(12)
    assert net[0].certificate(root, threshold="one_third", timeout_ms=20_000)


@pytest.mark.bug("W47")
def test_a_proposer_gives_no_stored_certificate_that_a_late_set_has_made_void(network, trigger):
    net = network(
        4, *EVERYBODY, "--told-slots", "--slot-ms", 1000, stakes=[10, 10, 10, 1], bls=False
    )
    late = net.epoch(5, dict.fromkeys(net[:3], 10), proposers_per_slot="all")
    first_block(net)
    if not trigger:
        net.give(late)
    for slot in range(5, 60):
        net.advance(slot)
        published = require(net[0].offer(slot, block(2000), wait="dispersed"))
        if not trigger or net[3].key in str(published["certificate"]["receipts"]):
            break
    else:
        require(False, "the small validator never signed first")
    if trigger:
        net.give(late)
    time.sleep(8)
    for node in net.wait_ready(net[:3])[:3]:
        if certificate := node.certificate(published.root, slot=slot):
            assert node.verify(certificate.json).status != 422, node


@pytest.mark.bug("W45")
def test_a_wiped_node_calls_no_certificate_forged_while_it_starts(network, trigger):
    net = network(4, *EVERYBODY, "--slot-ms", 500).up()
    net.give(net.epoch(net.slot() + 4, net[:], proposers_per_slot="all"))
    time.sleep(4)
    root = net[0].publish(net.slot(), block(2000))
    certificate = require(net[0].certificate(root, threshold="two_thirds")).json
    require(net[3].verify(certificate))
    for is_cut in (False, True):
        net[3].kill()
        if trigger:
            net[3].disk.wipe()
        if is_cut:
            net.links.cut([net[3]])
        net[3].start()
        assert not happens(lambda: net[3].verify(certificate).status == 422, 6, pause=0.01)
