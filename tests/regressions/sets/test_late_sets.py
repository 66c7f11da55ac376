"""Some nodes are given a set late, or long before it begins."""

import time

import pytest

from regressions.answers.asking import Certified, cut_off, ending
from regressions.chains import ONE_PROPOSER, denials, paced
from regressions.steps import by_clock, is_safe_to_wipe, on_hosts, patiently, told, walk
from rig import background, block, happens, in_parallel, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]
BY_CLOCK = ("--slot-ms", 1000, "--schedule", 0)


def founded_by(network, members, count, *flags):
    """The first so many are the first set, and are ready."""
    net = on_hosts(network, count, *flags, stakes=[1] * members + [0] * (count - members))
    return net.up(nodes=net[:members])


def led_by_first(net, first_slot, members):
    return net.epoch(first_slot, members, schedule=[0])


@pytest.mark.bug("W74")
def test_a_late_node_certifies_nothing_once_a_peer_that_named_the_set_dies(network, trigger):
    net, data = on_hosts(network, 5, *ONE_PROPOSER, "--slot-ms", 1000).up(), block(100_000)
    net.give(new := led_by_first(net, 5, net[::-1]), net[3:])
    walk(net, range(6), pause=0.3)
    require(not net[0].offer(5, data, wait="dispersed", timeout_ms=4000), "it certifies at once")
    if trigger:
        net[3].kill()
    if reply := net[0].offer(5, data, wait="dispersed", timeout_ms=30_000):
        net.give(new, net[:3])
        assert net[4].wait_ready().verify(reply["certificate"]).status != 422


@pytest.mark.bug("W74")
def test_a_node_that_knows_that_it_lacks_a_set_denies_none_of_its_blocks(network, trigger):
    net = on_hosts(network, 4, *BY_CLOCK).up()
    slot, stakes = net.slot() + 4, dict(zip(net[::-1], [10, 16, 10, 10], strict=True))
    net.give(led_by_first(net, slot, stakes), net[2 if trigger else 1 :])
    net.reach(slot)
    published = require(net[3].offer(slot, block(100_000), wait="dispersed"))
    net.reach(slot + 8)
    require(net[0].verify(published["certificate"]).status == 503, "it does not know of the set")
    assert not denials(net[0], slot, published.root)


@pytest.mark.bug("W73")
def test_no_certificate_is_gathered_for_a_proposer_that_a_late_set_removed(network, trigger):
    net = on_hosts(network, 5, "--told-slots", "--told-proposers").up()
    net.advance(1, proposer=net[4])
    root = net[4].publish(1, block(100_000))
    net.give(net.epoch(1, net[: 4 if trigger else 5], told_proposers=True))
    time.sleep(3)
    if certificate := net[0].certificate(root):
        assert net[0].verify(certificate.json).status != 422


@pytest.mark.bug("W75")
def test_a_joiner_gets_a_block_whose_signers_were_told_late(network, trigger):
    net, data = founded_by(network, 3, 4, *BY_CLOCK), block(100_000)
    proposer, joiner, new = net[0], net[3].start(), led_by_first(net, net.slot() + 6, net[:])
    net.give(new, [proposer, joiner] if trigger else None)
    net.reach(new["first_slot"] + 1)
    joiner.kill()
    if not proposer.offer(slot := net.slot(), data, wait="dispersed"):
        net.give(new, net[1:3])
    root = proposer.publish(slot, data)
    proposer.kill()
    joiner.start()
    assert happens(lambda: joiner.fetch(root, None), 20)


@pytest.mark.bug("W69")
@pytest.mark.seconds(180)
@pytest.mark.parametrize("restarts", [False, True], ids=["two_minutes_late", "after_a_restart"])
def test_a_node_that_is_told_late_then_knows_the_sets_blocks(network, trigger, restarts):
    net = on_hosts(network, 4, *BY_CLOCK).up()
    late, slot = net[1], net.slot() + 3
    net.give(new := led_by_first(net, slot, net[::-1]), [it for it in net if it != late])
    net.reach(slot)
    root = net[3].publish(slot, block(100_000))
    time.sleep(150 if trigger and not restarts else 20)
    if trigger and restarts:
        late.restart()
    late.give(new)
    net.wait_ready()
    time.sleep(15)
    require(not denials(net[0], slot, root), "its peers deny the block")
    assert not denials(late, slot, root)


@pytest.mark.bug("W77")
def test_a_new_disk_calls_no_expired_sets_certificate_forged(network, trigger):
    net = on_hosts(network, 4, *by_clock(100, 100), "--schedule", 0).up()
    node, slot = net[1], net.slot() + 20
    net.give(led_by_first(net, slot, net[::-1]))
    net.give(third := led_by_first(net, slot + 20, net[:]))
    net.reach(slot)
    certificate = net[3].offer(slot, block(100_000), wait="dispersed")["certificate"]
    net.reach(slot + 270)
    node.kill()
    if trigger:
        node.disk.wipe_host()
    node.start().give(third)
    assert net.wait_ready()[1].verify(certificate).status != 422


@pytest.mark.bug("W76")
def test_a_coming_address_hides_no_supply_behind_a_real_nat(network, trigger):
    net = on_hosts(network, 6, *BY_CLOCK, behind_nat=(3, 4, 5)).up()
    new = led_by_first(net, 10_000, net[:])
    if trigger:
        new["validators"][3]["address"] = f"{net[3].host.ip}:7500"
    net.give(new)
    time.sleep(3)
    root = net[3].supply(block(100_000))
    reply = net[4].fetch(root, 30_000)
    require(net[0].fetch(root, None))
    assert reply


@pytest.mark.bug("C64")
def test_a_far_set_whose_members_are_down_stalls_no_drain(network, trigger):
    net = founded_by(network, 4, 7, *paced(100, 100))
    net.advance(1)
    if trigger:
        net.give(led_by_first(net, 10_000, net[3:]))
    time.sleep(1)
    net[1].supply(block(1000))
    require(net[1].begin_drain())
    assert any(walk(net, [it]) or is_safe_to_wipe(net[1]) for it in range(2, 400))


@pytest.mark.bug("W63")
@pytest.mark.parametrize("role", ["joiners", "leavers"])
def test_two_outsiders_that_are_cut_off_together_deny_nothing(network, trigger, role):
    net = founded_by(network, 4 if role == "joiners" else 6, 6, *BY_CLOCK)
    if role == "joiners":
        net.start(nodes=net[4:]).give(led_by_first(net, net.slot() + 60, net[:]))
    else:
        net.give(led_by_first(net, net.slot() + 4, net[:4]))
    time.sleep(6)
    cut_off(net, net[4 if trigger else 5 :])
    net.reach(slot := net.slot() + 3)
    root = net[0].publish(slot, block(100_000))
    net.reach(slot + 10)
    assert not denials(net[5], slot, root)


@pytest.mark.bug("W63")
def test_a_joiners_empty_list_makes_no_restarted_validator_abandon_a_block(network, trigger):
    """The bug is a race, so this is tried eight times."""
    net = founded_by(network, 4, 5, "--slot-ms", 200, "--schedule", 0)
    net.start(nodes=net[4:] * trigger).give(led_by_first(net, 10_000, net[:]))
    for _ in range(8):
        net[3].kill()
        blocks = [Certified(net[0], data=block(1000)) for _ in range(30)]
        time.sleep(3.5)
        net[3].start()
        assert "abandoned" not in in_parallel(lambda it: ending(net[3], it.slot, 15_000), blocks)
        net[3].wait_ready()


@pytest.mark.bug("W64")
def test_one_of_four_joiners_abandons_no_certified_block(network, trigger):
    net, readers = founded_by(network, 4, 8, *BY_CLOCK), []
    net.start(nodes=net[4:]).give(led_by_first(net, net.slot() + (200 if trigger else 4), net[:]))
    first = net.wait_ready().slot() + 6
    for slot in range(first, first + 80):
        net.reach(slot)
        # Only one reads, since a joiner that has read a block lists it.
        readers.append(background(ending, net[7], slot, 15_000))
        net[0].publish(slot, block(100_000))
    assert "abandoned" not in [it.result() for it in readers]


@pytest.mark.bug("W77")
def test_a_node_that_missed_a_whole_set_calls_none_of_its_certificates_forged(network, trigger):
    net = network(4, *by_clock(100, 200), schedule=[0]).up()

    def certify(node, slot):
        net.reach(slot)
        return node.offer(slot, block(10_000), wait="dispersed")["certificate"]

    certify(net[0], net.slot() + 20)
    time.sleep(1)
    net[3].stop()
    first = net.slot() + 10
    sets = [net.epoch(first, net[:], schedule=[1]), net.epoch(first + 40, net[:], schedule=[2])]
    for it in sets:
        net.give(it)
    certificate = certify(net[1], first + 25)
    net.reach(first + 190)
    net[3].start()
    for it in sets[trigger:]:
        net[3].give(it)
    net[3].wait_ready()
    time.sleep(3)
    assert all(it.verify(certificate).status != 422 for it in net)


@pytest.mark.bug("W46")
def test_a_node_with_a_gap_after_a_last_slot_denies_none_of_its_blocks(network, trigger):
    net = network(4, "--told-slots", "--slot-ms", 1000, schedule=[0], last_slot=9).start()
    sets = [net.epoch(it, net[:], schedule=[0], last_slot=it + 9) for it in (10, 20, 30)]
    for it in sets:
        net.give(it)
    net.advance(15)
    root = net.wait_ready()[0].publish(15, block(30_000))
    require(happens(lambda: net[3].custody(root), 10), "it has no custody")
    walk(net, range(16, 26), pause=0)
    net[3].kill()
    net[3].disk.wipe()
    net[3].start()
    for it in sets[trigger:]:
        net[3].give(it)
    walk(net, [25], pause=15)
    assert not denials(net[3], 15, root)


@pytest.mark.bug("C34")
@pytest.mark.parametrize("route", ["a_fast_chain", "a_jump"])
def test_expired_sets_do_not_count_against_the_limit(network, trigger, route):
    """The chain has a set for each slot."""
    jumps = trigger and route == "a_jump"
    retention = () if trigger and not jumps else ("--retained-slots", 100)
    net = network(3, *ONE_PROPOSER, *retention, bls=False).up()
    slots = [it + 30 * (jumps and it > 120) for it in range(1, 400)]
    for slot, following, then in zip(slots, slots[1:], slots[2:], strict=False):
        net.advance(slot)
        epoch, data = net.epoch(following, net[:], schedule=[0], last_slot=then - 1), block(100)
        assert happens(lambda: all([it.call("/v1/epochs", epoch) for it in net]), 40), slot
        patiently(lambda: net[0].offer(slot, data, wait="dispersed"))


@pytest.mark.bug("C34")
def test_a_chain_whose_257th_set_was_refused_goes_on(network, trigger):
    """Each set names its last slot, after which a node must still drop expired sets."""
    net = network(4, *told(600, 1000), schedule=[0], last_slot=1 if trigger else None).start()
    net.advance(0)
    net.wait_ready()

    def is_taken(first):
        epoch = led_by_first(net, first, net[:]) | ({"last_slot": first + 1} if trigger else {})
        return all([it.call("/v1/epochs", epoch) for it in net])

    for slot in range(2, 800, 2):
        if not is_taken(slot):
            walk(net, range(slot + 20, slot + 3000, 20), pause=0.1)
            assert is_taken(slot + 2980)
            break
        net.advance(slot)
