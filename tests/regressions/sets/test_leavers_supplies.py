"""A supply can be fetched for its whole retention, also if its validator leaves the set."""

import pytest

from regressions.steps import (
    by_clock,
    change_roster,
    drains,
    gets,
    replace_disk,
    restart,
    told,
    walk,
)
from rig import block, require


@pytest.mark.bug("K7")
@pytest.mark.seconds(65)
def test_a_validator_that_left_long_ago_confirms_no_supply_out_of_reach(network, trigger):
    """It left 90 slots ago, and the retention is 100. The control supplies at one that stays."""
    net = network(5, "--schedule", 0, *by_clock(100, 500)).up()
    leaves, holder = net.slot() + 10, net[4 if trigger else 3]
    net.change_roster("--remove", net[4].key, "--at-slot", leaves)
    net.reach(leaves + 90)
    if not (supplied := holder.offer_supply(block(100_000))):
        require(supplied.status and trigger, f"the supply gives {supplied}")
        return
    supplied_in = net.slot()
    net.reach(supplied_in + 20)
    answer = gets(net[0], supplied.root)
    drains(holder, 13)
    require(net.slot() - supplied_in < 100, "the machine was too slow")
    assert answer


@pytest.mark.bug("K14")
def test_a_leaver_confirms_no_supply_out_of_reach_after_its_sets_last_slot(network, trigger):
    """The next set is installed late. In the control it keeps the validator."""
    net = network(4, *told(100))
    change_roster(net, "--at-slot", 5, "--last-slot", 20, reloaded=[])
    leaver = net.up()[3]
    walk(net, range(1, 100))
    if supplied := leaver.offer_supply(block(50_000)):
        change_roster(net, *(["--remove", leaver.key] if trigger else []))
        walk(net, range(100, 140))
        assert gets(net[0].wait_ready(), supplied.root)
        assert drains(leaver, 10)


@pytest.mark.bug("K15")
def test_a_leaver_that_lacks_the_new_set_confirms_no_supply_out_of_reach(network, trigger):
    """Its operator reloads it 80 slots after the others. In the control it is reloaded in time."""
    net = network(5, *told(100), "--schedule", 4).up()
    leaver = net[4]
    walk(net, range(1, 11))
    leaver.publish(10, block(1000))
    change = ("--remove", leaver.key, "--schedule", 0, "--at-slot", 30)
    change_roster(net, *change, reloaded=net[:4] if trigger else net)
    walk(net, range(11, 111))
    if supplied := leaver.offer_supply(block(50_000)):
        leaver.reload()
        walk(net, range(111, 151))
        assert gets(net[0], supplied.root)
        assert drains(leaver, 10)


@pytest.mark.bug("K17")
def test_a_leaver_whose_chain_lags_confirms_no_supply_out_of_reach(network, trigger):
    """Its chain stalls in slot 18, before it learns of the set of slot 20. Its peers are in slot 99
    at the supply. In the control the new set keeps the validator."""
    net = network(5, *told(100)).up()
    leaver = net[4]
    walk(net, range(1, 5))
    removal = ["--remove", leaver.key] if trigger else []
    change_roster(net, *removal, "--at-slot", 20, reloaded=net[:4])
    walk(net, range(5, 19))
    walk(net, range(19, 100), net[:4])
    if not (supplied := leaver.offer_supply(block(50_000))):
        assert supplied.status == 503
        return
    leaver.reload()
    walk(net, range(100, 145))
    require(leaver.custody(supplied.root), "the leaver has lost the block")
    assert gets(net[0], supplied.root)


def supply_and_leave(network, slot_ms):
    """Validator 4 is supplied under a retention of 1,000, and leaves in slot 20. It is slot 29."""
    net = network(5, *told(1000, slot_ms)).up()
    walk(net, range(1, 8))
    root = net[4].supply(block(50_000))
    change_roster(net, "--remove", net[4].key, "--at-slot", 20)
    walk(net, range(8, 30))
    return net, root


def is_within_reach(net, root):
    require(net[4].custody(root), "the leaver has lost the block")
    return gets(net[0], root)


@pytest.mark.bug("K16")
def test_a_lower_retention_does_not_shut_out_a_leaver_that_owes_a_supply(network, trigger):
    """In the control the nodes restart with the same retention."""
    net, root = supply_and_leave(network, slot_ms=100)
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(30, 200))
    assert is_within_reach(net, root)


@pytest.mark.bug("K19")
def test_a_lower_retention_does_not_shut_out_a_leaver_of_a_set_420_sets_ago(network, trigger):
    """A node has only 256 expired sets in memory. In the control the retention stays."""
    net, root = supply_and_leave(network, slot_ms=50)
    net.has_bls = False
    for slot in range(30, 450):
        net.give(net.epoch(slot + 5, net[:4], seed=f"{slot + 5:064x}"))
        walk(net, [slot])
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(450, 480))
    assert is_within_reach(net, root)


@pytest.mark.bug("K18")
def test_replaced_disks_do_not_shut_out_a_leaver_that_owes_a_longer_supply(network, trigger):
    """Its set has published no block, so only its keepers' records show the debt. In the control
    the retention stays."""
    net, root = supply_and_leave(network, slot_ms=50)
    walk(net, range(30, 200))
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(200, 230))
    for node in net[:4]:
        replace_disk(node)
        walk(net, range(230 + 60 * node.number, 290 + 60 * node.number))
        node.wait_ready()
    assert is_within_reach(net, root)
