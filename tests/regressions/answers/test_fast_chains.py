"""A chain that tells its slots faster than `slot_ms` still has a retention of ten minutes."""

import time

import pytest

from regressions.answers.asking import ending
from regressions.chains import ONE_PROPOSER, denials, listed
from regressions.steps import on_hosts, patiently, walk
from rig import block, happens, in_parallel, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(40)]
EVERYBODY = ("--told-slots", "--proposers-per-slot", "all")


def run_to(net, last, slot=10, proposer=0):
    """Tells ten slots a second. Only one has a block, whose root it returns."""
    walk(net, range(1, slot + 1), pause=0.1)
    root = net[proposer].publish(slot, block(100_000))
    walk(net, range(slot + 1, last + 1), pause=0.1)
    return root


def settle(net):
    net.advance(150)
    net.wait_ready()
    time.sleep(5)


def restart_in_slot_150(net, trigger):
    if trigger:
        net[3].kill()
        net[3].start()
    settle(net)


@pytest.mark.bug("W119")
def test_a_restarted_node_calls_no_young_empty_slot_expired(network, trigger):
    net = on_hosts(network, 4, *ONE_PROPOSER).up()
    root = run_to(net, 150)
    restart_in_slot_150(net, trigger)
    require(listed(net[3], 10) == [root] and net[1].slot_blocks(11))
    assert net[3].slot_blocks(11).status != 404


@pytest.mark.bug("W118")
def test_a_restarted_node_verifies_a_certificate_of_an_earlier_set(network, trigger):
    net = on_hosts(network, 4, *ONE_PROPOSER).up()
    net.give(net.epoch(20, net[:], schedule=[0]))
    root = run_to(net, 150)
    restart_in_slot_150(net, trigger)
    certificate = require(net[3].certificate(root)).json
    require(net[1].verify(certificate))
    assert net[3].verify(certificate)


@pytest.mark.bug("W124")
def test_a_wiped_node_judges_no_retained_block_by_an_older_set(network, trigger):
    net = on_hosts(network, 4, *ONE_PROPOSER).up()
    sets = [net.epoch(10, net[:], schedule=[1]), net.epoch(30, net[:], schedule=[2])]
    for it in sets:
        net.give(it)
    root = run_to(net, 150, slot=20, proposer=1)
    net[3].kill()
    net[3].disk.wipe_host()
    net[3].start()
    for it in sets[1:] if trigger else sets:
        net[3].give(it)
    settle(net)
    require(not denials(net[0], 20, root), "its peers deny the block")
    assert not denials(net[3], 20, root)


@pytest.mark.bug("W109")
def test_a_joiner_denies_no_young_block_of_the_set_before(network, trigger):
    net = on_hosts(network, 5, *ONE_PROPOSER, stakes=[1, 1, 1, 1, 0])
    five = net.epoch(150, net[:], schedule=[0])
    net.up(nodes=net[:4]).start(nodes=[] if trigger else net[4:]).give(five)
    root = run_to(net, 149)
    if trigger:
        net[4].start().give(five)
    settle(net)
    require(not denials(net[1], 10, root), "its peers deny the block")
    assert not denials(net[4], 10, root)


def race(net, slots, size=1000, wait="dispersed"):
    """Each slot's proposer publishes as soon as it can. Returns the roots."""
    roots = {}
    for slot in slots:
        net.advance(slot)
        data, proposer = block(size), net.proposer(slot)
        roots[slot] = patiently(lambda: proposer.offer(slot, data, wait=wait)).root
    return roots


def race_all(net, slots):
    """All validators have a block certified in each slot. Returns node 0's root of slot 5."""
    began, roots = time.monotonic(), {}

    def propose(node, slot):
        data = block(2000)
        return patiently(lambda: node.offer(slot, data, wait="dispersed")).root

    for slot in slots:
        net.advance(slot)
        roots[slot] = in_parallel(lambda it: propose(it, slot), net)
    require(time.monotonic() - began < 500, "the chain was too slow")
    return roots[5][0]


@pytest.mark.bug("W35")
def test_no_slot_is_called_expired_while_its_block_is_owed(network, trigger):
    net, data = network(4, "--told-slots", "--schedule", "0,1,2,3").up(), block(100_000)
    net.advance(4)
    root = net[0].publish(4, data)
    race(net, range(5, 125 if trigger else 95))
    for node in net:
        said = node.slot_blocks(4)
        require(node.custody(root) and node.get(root, slot=4) == data, "it is not retained")
        assert said.status in (429, 503) or root in str(said.json), said


@pytest.mark.bug("W35")
def test_no_slot_of_several_proposers_is_called_expired(network, trigger):
    net = network(4, *EVERYBODY, "--slot-ms", 1000).up()
    race_all(net, range(1, 700 if trigger else 500))
    for said in (it.slot_blocks(5) for it in net):
        assert said.status in (429, 503) or (said and len(said["blocks"]) == 4), said


@pytest.mark.bug("W35")
def test_a_node_that_was_away_calls_no_young_slot_expired(network, trigger):
    net, last = network(4, *ONE_PROPOSER).start(), 112 if trigger else 52
    net.advance(1)
    net.wait_ready()[3].kill()
    race(net, [2], 300_000)
    walk(net, range(3, last + 1), pause=0.1)
    net[3].start().advance(last)
    net[3].wait_ready()
    time.sleep(3)
    for node in (net[1], net[3]):
        assert "expired" not in (ending(node, 2, 15_000), listed(node, 2))


@pytest.mark.bug("W36")
def test_a_rich_node_that_was_away_signs_for_the_blocks_that_it_missed(network, trigger):
    net = network(4, "--told-slots", "--schedule", "0,1,2", stakes=[2, 2, 2, 4]).up()
    race(net, range(1, 5), 5000)
    net[3].kill()
    roots = race(net, range(5, 125 if trigger else 85), 5000)
    net[3].start().advance(max(roots))
    require(net.wait_ready()[3].fetch(roots[6], 12_000))
    assert net[0].certificate(roots[6], threshold="two_thirds", timeout_ms=25_000)
    assert net[3].certificate(roots[6], slot=6).status != 404
    assert ending(net[3], 6, 2000) != "expired"


@pytest.mark.bug("M27")
def test_every_node_gathers_receipts_for_a_young_block(network, trigger):
    net = network(4, *EVERYBODY, "--slot-ms", 1000, bls=False).up()
    began, root = time.monotonic(), race_all(net, range(1, 700 if trigger else 500))
    # A node has a block's live record for 30 s.
    time.sleep(max(0, began + 40 - time.monotonic()))
    assert all(in_parallel(lambda it: it.certificate(root, slot=5, timeout_ms=15_000), net))


@pytest.mark.bug("W102")
def test_a_node_whose_chain_stalled_raises_available_for_certified_blocks(network, trigger):
    net, roots = network(4, *ONE_PROPOSER).up(), {}
    walk(net, [1], pause=3)
    events, slots = net[3].events(), range(2, 150 if trigger else 50)
    for slot in slots:
        net.advance(slot, net[:3])
        data, wait = block(1000), "dispersed" if slot < 8 else None
        roots[slot] = patiently(lambda: net[0].offer(slot, data, wait=wait)).root
    time.sleep(10)
    walk(net, slots, net[3:], pause=0)

    def are_raised():
        return {roots[it] for it in range(2, 8)} <= {
            it["root"] for it in events.of_type("available")
        }

    assert happens(are_raised, 40) or events.of_type("lagged")


@pytest.mark.bug("O6")
def test_supplies_of_live_blocks_take_no_room_after_a_restart(network, trigger):
    net = network(4, *EVERYBODY).up()

    def propose(node, slot):
        data = block(300)
        require(net[0].get(node.publish(slot, data), 12_000) == data, "the block does not come")
        net[0].supply(data)

    for slot in range(1, 140):
        net.advance(slot)
        in_parallel(lambda it: propose(it, slot), net)
    net[0].supply(b"the first old block")
    time.sleep(3)
    if trigger:
        net[0].restart().advance(139)
    assert net[0].wait_ready().offer_supply(b"the second old block").status != 409
