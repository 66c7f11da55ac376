"""A block stays owed for the retention under which it was confirmed.

Unless a case says otherwise, the nodes of its control restart with the same retention.
"""

import time

import pytest

from regressions.steps import by_clock, certify_one, gets, ready, replace_disk, restart, told, walk
from rig import block, require


@pytest.mark.bug("L44")
def test_one_start_with_a_shorter_retention_deletes_no_supply(network, trigger):
    """A node runs for a second with an out-of-date roster, 160 slots into a term of 5,000."""
    net = network(4, *by_clock(5000, 100)).up()
    node, supplied_in = net[3], net.slot()
    root = node.supply(block(100_000))
    net.reach(supplied_in + 160)
    restart(net, [node], retained=100 if trigger else 5000)
    time.sleep(1)
    restart(net, [node], retained=5000)
    assert gets(node.wait_ready(), root)


@pytest.mark.bug("L47")
def test_one_start_that_counts_only_slots_keeps_a_block_for_its_ten_minutes(network, trigger):
    """The chain outruns its slot duration under the default retention. The validators run for three
    seconds with `retained_slots = 100`."""
    net = network(4, "--told-slots", "--schedule", 0).up()
    net.advance(1)
    root = net[0].publish(1, block(3000))
    for slot in range(2, 140):
        walk(net, [slot], pause=0.03)
        if slot % 5 == 0:
            net[0].publish(slot, block(100))
    for retained in (100 if trigger else None, None):
        net.roster.set(retained_slots=retained)
        restart(net)
        net.advance(140)
        ready(*net)
        time.sleep(3)
    assert gets(net[1], root)


@pytest.mark.bug("L58")
def test_a_certified_block_is_still_served(network, trigger):
    net = network(4, *told(1000), "--schedule", 0).up()
    walk(net, range(1, 6))
    root = net[0].publish(5, block(50_000))
    walk(net, range(6, 20))
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(20, 206))
    assert gets(net[1], root)
    restart(net, retained=1000)
    walk(net, range(206, 230))
    assert gets(net[1], root)


@pytest.mark.bug("L56")
@pytest.mark.seconds(60)
@pytest.mark.parametrize("chain", [told, by_clock])
def test_a_new_disk_takes_back_an_earlier_supply(network, trigger, chain):
    """Two nodes were supplied, and their disks are replaced one after the other."""
    net, data = network(4, *chain(1000, 100)).up(), block(50_000)
    walk(net, range(1, 5))
    root = net[1].supply(data)
    net[2].supply(data)
    walk(net, range(5, 25))
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(25, 200))
    require(net[1].custody(root) and net[2].custody(root), "the block has gone already")
    for node, slot in ((net[1], 200), (net[2], 250)):
        replace_disk(node)
        walk(net, range(slot, slot + 50))
        node.wait_ready()
    assert gets(net[0], root)


@pytest.mark.bug("L62")
def test_a_disk_that_is_lost_at_that_restart_takes_back_its_supply(network, trigger):
    net, data = network(4, *told(1000)).up(), block(50_000)
    walk(net, range(1, 5))
    root = net[1].supply(data)
    net[2].supply(data)
    walk(net, range(5, 150))
    restart(net, retained=100 if trigger else 1000, wiped=[net[1]])
    walk(net, range(150, 300))
    ready(*net)
    require(net[2].custody(root), "the other holder has lost the block")
    assert net[1].custody(root)


@pytest.mark.bug("L64")
def test_disks_that_are_replaced_at_that_restart_lose_no_block(network, trigger):
    """The operators move to new hosts with the lower retention, two at a time."""
    net = network(4, *told(1000, slot_ms=50)).up()
    root = certify_one(net, range(1, 10))
    walk(net, range(10, 150))
    for pair, slot in ((net[:2], 150), (net[2:], 250)):
        restart(net, pair, retained=100 if trigger else 1000, wiped=pair)
        walk(net, range(slot, slot + 100))
        ready(*pair)
    assert gets(net[0], root)


@pytest.mark.bug("L61")
def test_disks_that_are_replaced_later_lose_no_block(network, trigger):
    net = network(4, *told(1000)).up()
    root = certify_one(net, range(1, 10))
    walk(net, range(10, 130))
    restart(net, retained=100 if trigger else 1000)
    walk(net, range(130, 150))
    ready(*net)
    for node in net:
        replace_disk(node)
        walk(net, range(150 + 30 * node.number, 180 + 30 * node.number))
        node.wait_ready()
    assert gets(net[0], root)


@pytest.mark.bug("L63")
@pytest.mark.parametrize("replaced", [4, 1])
def test_disks_that_are_replaced_within_the_lower_retention_lose_no_block(
    network, trigger, replaced
):
    """In the control the retention is lowered too, and the disks are kept."""
    net = network(4, *told(1000)).up()
    root = certify_one(net, range(1, 10))
    walk(net, range(10, 20))
    restart(net, retained=200)
    walk(net, range(20, 30))
    ready(*net)
    for node in net:
        if trigger and node.number < replaced:
            replace_disk(node)
        walk(net, range(30 + 30 * node.number, 60 + 30 * node.number))
        require(node.wait_ready().custody(root), f"{node} lacks the block already")
    walk(net, range(150, 301))
    assert net[0].custody(root) if replaced == 1 else gets(net[0], root)


@pytest.mark.bug("K27")
@pytest.mark.seconds(50)
def test_u7_a_leaver_stays_admitted_if_new_disks_lose_power(network, trigger):
    """The retention is lowered and all disks are replaced while the leaver is down. The file
    `slots` is never synced, so a power cut can leave it empty. In the control it is kept."""
    net = network(5, *told(1000, slot_ms=50)).up()
    walk(net, range(1, 8))
    root = net[4].supply(block(50_000))
    net.change_roster("--remove", net[4].key, "--at-slot", 20)
    walk(net, range(8, 200))
    net[4].stop()
    restart(net, retained=100)
    walk(net, range(200, 230))
    for node in net[:4]:
        replace_disk(node)
        walk(net, range(230 + 20 * node.number, 250 + 20 * node.number))
        node.wait_ready()
    for node in net[:4]:
        node.kill()
    for node in net[:4]:
        if trigger:
            (node.disk.damage("power cut") / "slots").write_bytes(b"")
        node.start()
    net[4].start()
    walk(net, range(310, 380))
    require(net[4].custody(root), "the leaver has lost the block")
    assert gets(net[0], root)


@pytest.mark.bug("C170")
@pytest.mark.seconds(40)
def test_a_supply_succeeds_after_the_retention_is_lowered(network, trigger):
    """The chain supplies one block in each slot, where four are allowed. It has supplied none in
    the last two retentions. In the control the retention stays 1,000."""
    net = network(2, *told(1000, slot_ms=30), "--max-block-bytes", 2000).up()
    for slot in range(1, 901):
        net.advance(slot)
        net[1].supply(block(2000))
    restart(net, retained=100 if trigger else 1000)
    net.advance(901)
    net.wait_ready()
    walk(net, range(902, 1110))
    assert net[1].offer_supply(block(2000))
