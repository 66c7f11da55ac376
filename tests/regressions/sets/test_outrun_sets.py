"""A fast chain retains blocks of sets that are over 100 slots old, which a new disk may lack."""

import time

import pytest

from regressions.chains import ONE_PROPOSER, denials, header_slot
from regressions.steps import change_roster, walk
from rig import block, happens, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


def hurry(net, slots, nodes=None):
    walk(net, slots, nodes, pause=0.05)


def certify(node, slot):
    return require(node.offer(slot, block(100_000), wait="dispersed"))


def give_all(nodes, sets):
    for node in nodes:
        for it in sets:
            node.give(it)


def return_on_a_new_disk(node, sets, slot):
    node.stop()
    node.disk.wipe()
    give_all([node.start()], sets)
    node.advance(slot)
    return node.wait_ready()


@pytest.mark.bug("W140")
def test_joiners_call_no_true_certificate_forged(network, trigger):
    net = network(4, *ONE_PROPOSER).up()
    poor, rich = net.add_validator(), net.add_validator()
    sets = [net.epoch(it, net[:], schedule=[1]) for it in (10, 30)]
    sets.append(net.epoch(160, dict.fromkeys([*net, poor], 1) | {rich: 3 if trigger else 2}))
    give_all(net, sets)
    hurry(net, [1, 2])
    certify(net[0], 2)
    hurry(net, range(3, 21))
    certificate = certify(net[1], 20)["certificate"]
    hurry(net, range(21, 151))
    for node in (poor, rich):
        give_all([node.start()], sets[1:])
        net.advance(150)
    walk(net, range(151, 180), pause=0.3)
    require(net.wait_ready([poor, rich])[0].verify(certificate))
    assert poor.verify(certificate).status != 422


@pytest.mark.bug("W140")
@pytest.mark.parametrize("stakes", [[2, 2, 2, 4], [1, 9, 1, 1]], ids=["it", "the_proposer"])
def test_a_wiped_node_certifies_nothing_by_a_set_in_which_one_was_rich(network, trigger, stakes):
    net = network(4, *ONE_PROPOSER, stakes=stakes).up()
    give_all(net, sets := [net.epoch(it, net[:], schedule=[1]) for it in (10, 30)])
    hurry(net, range(1, 21))
    root = certify(net[1], 20).root
    hurry(net, range(21, 151))
    return_on_a_new_disk(net[3], sets[1:] if trigger else sets, 150)
    time.sleep(5)
    reply = net[3].certificate(root)
    assert reply.error != "cannot_disperse"
    assert not reply or "bad_certificate" not in [it.verify(reply.json).error for it in net[:3]]


@pytest.mark.bug("W143")
def test_a_wiped_node_does_not_call_a_leavers_supply_missing(network, trigger):
    net, data = network(4, *ONE_PROPOSER).up(), block(50_000)
    leaver = net.add_validator()
    give_all(net, sets := [net.epoch(10, net.nodes, schedule=[0]), net.epoch(30, net[:])])
    give_all([leaver.start()], sets)
    walk(net, range(1, 21), pause=0.3)
    leaver.wait_ready()
    certify(net[0], 20)
    root = leaver.supply(data)
    hurry(net, range(21, 151))
    got = return_on_a_new_disk(net[3], sets[1:] if trigger else sets, 150).get(root, 20_000)
    require(net[0].get(root, 13_000) == data, "its peers do not get the block")
    assert got != "missing"


@pytest.mark.bug("W144")
def test_a_restarted_rich_validator_verifies_an_earlier_sets_certificate(network, trigger):
    net = network(4, *ONE_PROPOSER, stakes=[2, 2, 2, 14 if trigger else 9]).up()
    hurry(net, range(1, 11))
    certificate = certify(net[0], 10)["certificate"]
    change_roster(net, "--schedule", 1, "--at-slot", 30)
    hurry(net, range(11, 151))
    require(net[3].verify(certificate))
    net[3].restart().advance(150)
    net[3].wait_ready()
    time.sleep(10)
    assert net[3].verify(certificate)


@pytest.mark.bug("W145")
def test_beyond_200_sets_a_wiped_node_denies_no_retained_block(network, trigger):
    net, sets, last = network(4, *ONE_PROPOSER).up(), [], 10 + 2 * (230 if trigger else 150)
    for slot in range(2, last + 1, 2):
        sets.append(net.epoch(slot + 8, net[:], schedule=[1]))
        net.give(sets[-1])
        walk(net, [slot - 1, slot], pause=0.03)
        if slot == 20:
            root = certify(net[1], slot).root
    net[3].stop()
    net[3].disk.wipe()
    net[3].start().advance(last)
    give_all([net[3]], sets[-60:])
    net[3].wait_ready()
    time.sleep(5)
    require(header_slot(net[0], root) == 20, "its peers lack the header")
    assert not denials(net[3], 20, root)


@pytest.mark.bug("W123")
def test_a_node_that_was_cut_off_goes_on_verifying_an_earlier_sets_certificate(network, trigger):
    net = network(4, *ONE_PROPOSER).up()
    net.give(net.epoch(5, net[:], schedule=[0]))

    def play(slots, pause, nodes=None):
        return [walk(net, [it], nodes, pause) or certify(net[0], it) for it in slots]

    second = play(range(1, 8), 0.3)[1]
    require(net[3].verify(certificate := second["certificate"]))
    if trigger:
        net.links.cut([net[3]])
    play(range(8, 168), 0.05, net[:3] if trigger else None)
    net.links.heal()
    play(range(168, 175), 0.3)
    net[3].wait_ready()
    time.sleep(1)
    require(net[3].fetch(second.root, 12_000) and net[0].verify(certificate))
    assert happens(lambda: net[3].verify(certificate), 10)
