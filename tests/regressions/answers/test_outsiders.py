"""What joiners, leavers, followers and nodes that missed something say of a certified block."""

import time

import pytest

from regressions.answers.asking import Certified, ending
from regressions.chains import ONE_PROPOSER, ROUNDS, entry, first_block, header_slot, listed
from regressions.steps import change_roster, crowd, ready, walk
from rig import block, happens, in_parallel, require
from rig.network import FIRST_PORT

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]
OPEN = ("--other-followers", 1)


def assert_no_denial(node, slot, root):
    assert listed(node, slot) != [], node
    assert header_slot(node, root) != "missing", node
    assert ending(node, slot, 2000) != "abandoned", node


@pytest.mark.bug("W64")
def test_a_ready_joiner_and_leaver_learn_each_certified_block(network, trigger):
    """They get no live headers, so they may lack one for a moment, and must then say `unheard`."""
    net = network(4, *ONE_PROPOSER).up()
    joiner, leaver, blocks = net.add_validator(), net[3], {}
    if trigger:
        change_roster(net, "--remove", leaver.key, "--at-slot", 1)
    change_roster(net, "--add", entry(joiner), "--at-slot", 1000 if trigger else 1)
    joiner.start()
    walk(net, [1], pause=4)
    ready(*net.running)
    for slot in range(2, 50):
        net.advance(slot)
        blocks[slot] = Certified(net[0], slot, block(100_000))
        time.sleep(0.1)
        if slot - 4 in blocks:
            blocks[slot - 4].watch([joiner, leaver], 0)
    for it in blocks.values():
        it.assert_known([joiner, leaver])


@pytest.mark.bug("W63")
def test_two_joiners_that_have_heard_no_validator_deny_nothing(network, trigger):
    net = network(4, "--schedule", 0, "--slot-ms", 500).up()
    it = Certified(net[0], data=block(100_000))
    one, other = net.add_validator(), net.add_validator()
    change_roster(net, "--add", entry(one), "--add", entry(other), "--in", "24h", reloaded=[])
    net.start(nodes=[one, other] if trigger else [one])
    time.sleep(10)
    assert_no_denial(one, it.slot, it.root)
    assert ending(one, it.slot, 2000) != "missing"
    assert one.get(it.root) != "missing"


@pytest.mark.bug("W66")
def test_nodes_with_the_old_limit_deny_no_larger_certified_block(network, trigger):
    net = network(8, "--schedule", 0, "--slot-ms", 500, "--max-block-bytes", 200_000).up(*OPEN)
    follower = net.add_follower(net[7:]).start()
    net.roster.set(max_block_bytes=2_000_000)
    for node in net[:4]:
        node.restart().wait_ready()
    net.reach(slot := net.slot() + 8)
    root = net[0].publish(slot, block(500_000 if trigger else 150_000))
    time.sleep(12)
    for node in (net[5], follower):
        assert_no_denial(node, slot, root)


@pytest.mark.bug("W34")
def test_a_node_that_missed_a_height_does_not_deny_its_block(network, trigger):
    net = network(4, *ROUNDS, "--slot-ms", 1000).start()
    net.advance(1000, proposer=net[1])
    net.wait_ready()[1].publish(1000, block(100_000))
    net[3].stop()
    if not trigger:
        net[3].start().advance(1000, net[1])
        net[3].wait_ready()
    net.advance(2000, proposer=net[0])
    root = net[0].publish(2000, block(100_000))
    if trigger:
        net[3].start()
    for height in range(3, 9):
        net.advance(1000 * height, proposer=net[height % 3])
        net[height % 3].publish(1000 * height, block(100_000))
        time.sleep(1)
    require(net.wait_ready()[2].certificate(root))
    net[3].get(root, 12_000)
    assert net[3].certificate(root, timeout_ms=15_000).status != 404
    assert_no_denial(net[3], 2000, root)


@pytest.mark.bug("W198")
def test_a_follower_with_an_upstream_down_denies_readers_no_block_that_it_holds(network, trigger):
    net = network(4, "--told-slots", "--told-proposers", "--slot-ms", 500).up(*OPEN)
    net.advance(1, proposer=net[1])
    net[1].publish(1, block())
    walk(net, range(2, 30), pause=0)
    if trigger:
        net[0].stop()
    follower = net.add_follower(net[:3]).start()
    net.advance(30)
    follower.wait_ready()
    for _ in range(3):
        assert ending(follower, 1, 10_000) not in ("missing", "abandoned")
    if trigger:
        net[0].start(*OPEN).advance(30)
    assert happens(lambda: ending(follower, 1, 2000) == "available", 40)


@pytest.mark.bug("W201")
def test_a_backup_from_mid_stream_does_not_abandon_the_finished_block(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net, 5)
    walk(net, [6], pause=1)
    backup = net[0].disk.back_up()
    writer = net[0].open_stream(6).write(block(800_000))
    time.sleep(1)
    if trigger:
        backup = net[0].disk.back_up()
    with net.links.partition(net[:2], net[2:]):
        root = require(writer.write(block(800_000)).finish()).root
        require(net[1].fetch(root, 10_000))
        time.sleep(2)
        net[0].kill()
    with net.links.cut([net[1]]):
        net[0].disk.wipe_host()
        net[0].disk.restore(backup)
        net[0].start()
        walk(net, range(6, 10), pause=0.3)
        ready(net[0], *net[2:])
        verdict = ending(net[2], 6, 15_000)
    time.sleep(5)
    net[2].certificate(root, timeout_ms=12_000)
    assert not (verdict == "abandoned" and net[2].fetch(root, 12_000))


@pytest.mark.bug("W76")
def test_an_address_in_a_coming_epoch_hides_no_validator_from_others_behind_nat(network, trigger):
    net, data = network(6, "--slot-ms", 1000, bls=False), block(100_000)
    net.hide(net[4:])
    root = net.up()[5].supply(data)
    moved = ["--add", entry(net[5], f"127.0.0.1:{FIRST_PORT + 50}")]
    change_roster(net, *moved if trigger else [], "--in", "24h")
    time.sleep(5)
    ready(*net)
    assert net[4].get(root, 30_000) == data


@pytest.mark.bug("W76")
def test_a_leaver_whose_address_a_joiner_takes_by_name_serves_its_supplies(network, trigger):
    net = network(14, "--schedule", 0, "--slot-ms", 1000).up()
    *others, leaver = net
    blocks = {it: block() for it in others}
    roots = {it: leaver.supply(data) for it, data in blocks.items()}
    joiner, moved, begins = net.add_validator(), net.add_spare(leaver), net.slot() + 3
    added = entry(joiner, f"localhost:{leaver.port}" if trigger else leaver.address)
    change_roster(net, "--remove", leaver.key, "--add", added, "--at-slot", begins)
    net.reach(begins)
    leaver.stop()
    leaver.disk.path.rename(moved.disk.path)
    ready(moved.start(), joiner.start("--listen", leaver.address))
    for _ in range(45):
        net.reach(slot := net.slot() + 1)
        net[0].publish(slot, block(1000))
    require(moved.is_ready() and moved.get(roots[net[0]]) == blocks[net[0]], "the leaver lacks it")
    are_served = in_parallel(lambda it: it.get(roots[it], 13_000) == blocks[it], others)
    assert all(are_served), are_served


@pytest.mark.bug("W137")
def test_a_joiner_that_is_asked_while_it_starts_learns_the_latest_block(network, trigger):
    """It may lack the header for a moment, and must then say `unheard`."""
    net = crowd(network, 5, "--slot-ms", 100, schedule=[0], stakes=[1, 1, 1, 1, 0])
    net.roster.add(net.epoch(900, net[:], schedule=[0]))
    net.start().wait_ready(net[:4])[3].kill()
    for attempt in range(12 if trigger else 4):
        net[4].kill()
        net[4].start()
        time.sleep(0.15 * attempt if trigger else 4)
        it = Certified(net[0])
        it.check(net[4])
        it.assert_known([net[4]])
