"""After a clean stop, any successor refuses what was signed, and nothing else."""

import time

import pytest

from regressions.answers.asking import ending
from regressions.chains import ONE_PROPOSER, ROUNDS, first_block, name_proposer, stop_cleanly
from regressions.signing.twins import promote, signs_soon
from regressions.steps import drains, walk
from rig import block, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


def empty(node):
    node.disk.wipe_host()


def copy(node):
    """Moves a stopped node's directory, as `mv` does from one volume to another."""
    backup = node.disk.back_up()
    node.disk.wipe_host()
    node.disk.restore(backup)


def change_host(node):
    """Gives a stopped node another socket behind the same address, as a new host has."""
    node.configure(listen=f"0.0.0.0:{node.port}")


def restart_on(directory, node):
    stop_cleanly(node)
    directory(node)
    return node.start()


@pytest.mark.parametrize(
    ("slot", "directory", "seconds"),
    [
        pytest.param(5, copy, 50, marks=pytest.mark.bug("C124")),
        pytest.param(5, empty, 50, marks=pytest.mark.bug("C124")),
        pytest.param(1, empty, 30, marks=pytest.mark.bug("C133")),
    ],
)
def test_an_early_block_costs_no_later_turn(network, trigger, slot, directory, seconds):
    """In slot 1 the chain is younger than its leeway."""
    net = network(4, "--told-slots", "--slot-ms", 400, schedule=[2, 3, 0, 1]).start()
    net.advance(slot)
    net.wait_ready()[0].publish(slot + 1, block())
    if not trigger:
        net.advance(slot + 1)
    time.sleep(1)
    restart_on(directory, net[0])
    for node in net[1:]:
        net.advance(slot + 1 + node.number)
        require(node.insist(slot + 1 + node.number, block(), 10))
    net.advance(slot + 5)
    assert net[0].insist(slot + 5, block(), seconds)


@pytest.mark.bug("C135")
def test_an_early_block_costs_no_later_height_of_a_young_chain(network, trigger):
    net, base = network(4, *ROUNDS, "--slot-ms", 400).start(), 0 if trigger else 20_000
    net.advance(base + 1000, proposer=net[1])
    name_proposer(net.wait_ready(), base + 2000, net[0])
    net[0].publish(base + 2000, block())
    time.sleep(1)
    restart_on(empty, net[0])
    for node in net[1:]:
        net.advance(slot := base + 2000 + 1000 * node.number, proposer=node)
        require(node.insist(slot, block(), 10))
    net.advance(base + 6000, proposer=net[0])
    assert net[0].insist(base + 6000, block(), 30)


@pytest.mark.bug("W183")
def test_a_later_heights_block_frees_no_round_whose_stream_was_withdrawn(network, trigger):
    net = network(4, *ROUNDS, "--slot-ms", 1000).start()
    net.advance(20_000, proposer=net[1])
    for slot in (20_001, 21_000):
        name_proposer(net.wait_ready(), slot, net[0])
    writer = net[0].open_stream(20_001).write(block(800_000))
    time.sleep(2)
    writer.abandon()
    if trigger:
        net[0].publish(21_000, block())
    time.sleep(1)
    require(ending(net[1], 20_001, 300) == "abandoned", "the stream is not withdrawn")
    restart_on(empty, net[0])
    net.advance(20_001, proposer=net[0])
    assert not net[0].wait_ready().offer(20_001, block(999), wait="dispersed")


@pytest.mark.bug("C112")
@pytest.mark.parametrize("stop", ["last_of_all", "before_it_is_told_a_slot"])
def test_a_key_that_could_not_be_given_back_signs_on_a_new_host(network, trigger, stop):
    net = network(4, *ONE_PROPOSER)
    first_block(net, 5)
    time.sleep(1)
    stopped = [*net[1:], net[0]] if trigger else net[:]
    if trigger and stop == "before_it_is_told_a_slot":
        stopped = [net[0].restart()]
        time.sleep(3)
    stop_cleanly(*stopped)
    moved = net.add_spare(net[0])
    net.start(nodes=[it for it in stopped if it != net[0]] + [moved]).advance(6)
    assert moved.insist(6, block(), 70)


@pytest.mark.bug("C126")
def test_the_last_node_to_stop_keeps_its_slot_on_a_copy(network, trigger):
    """On an empty directory it loses that slot."""
    net = network(4, *ONE_PROPOSER)
    first_block(net, 5)
    walk(net, [6], pause=1)
    stop_cleanly(*[*net[1:], net[0]] if trigger else net)
    copy(net[0])
    net.start().advance(6)
    assert net[0].insist(6, block(), 50)


@pytest.mark.bug("C110")
@pytest.mark.parametrize("also", ["a_second_new_disk", "a_peer_down", "its_own_disk_lost"])
def test_a_peers_new_disk_costs_a_restarted_proposer_no_slot(network, trigger, also):
    net = network(4, "--told-slots", schedule=[0, 1, 2, 3])
    first_block(net, 8)
    for node in net[1:3]:
        net.advance(slot := 8 + node.number)
        node.publish(slot, block())
        is_wiped = trigger and (node == net[2] or also == "a_second_new_disk")
        require(not is_wiped or drains(node, 60), "the drain does not end")
        restart_on(empty if is_wiped else lambda _: None, node).advance(slot)
        node.wait_ready()
    if also == "a_peer_down":
        net[1].kill()
    if also == "its_own_disk_lost":
        net[3].kill()
        # Without its second guard file, it could not know whether it had signed slot 11 early.
        net[3].disk.wipe()
    net[3].restart()
    net.advance(11)
    assert net[3].insist(11, block(), 55)


@pytest.mark.bug("C128")
@pytest.mark.parametrize(
    ("count", "movers"), [(4, [0, 1]), (3, [1])], ids=["two", "one_and_one_down"]
)
def test_peers_that_move_after_their_blocks_cost_a_restarted_proposer_no_slot(
    network, trigger, count, movers
):
    net = network(4, "--told-slots", schedule=[0, 1, 2, 3])
    net.start(nodes=net[:count])
    for node in (net[it] for it in movers):
        net.advance(slot := 4 + node.number)
        require(node.insist(slot, block(), 20))
        if not trigger:
            net.advance(slot := slot + 1)
        time.sleep(1)
        change_host(node)
        restart_on(copy, node).advance(slot)
        net.wait_ready(net[:count])
        time.sleep(1)
    stop_cleanly(net[2])
    net[2].start()
    net.advance(6)
    assert net[2].insist(6, block(), 50)


@pytest.mark.bug("C114")
def test_a_peers_restart_costs_a_new_disk_no_slot_in_a_large_set(network, trigger):
    net = network(130, "--told-slots", schedule=[0], stakes=[10_000] * 4 + [1] * 126)
    net.start(nodes=net[3::-1]).advance(5)
    require(net[0].insist(5, block(), 60))
    time.sleep(5)
    if trigger:
        stop_cleanly(net[1])
        net[1].start()
    walk(net, [10], pause=15)
    require(net[0].insist(10, block(), 10))
    time.sleep(2)
    stop_cleanly(net[0])
    empty(net[0])
    net.advance(11)
    net[0].start().advance(11)
    assert net[0].insist(11, block(), 60)


def crash_and_restore(network, count, directory):
    net = network(4, "--slot-ms", 1000, schedule=[0]).up()
    require(signs_soon(net[0], 20))
    time.sleep(1)
    if count == 2:
        net[3].kill()
    for node in net[:count]:
        node.kill()
        change_host(node)
        directory(node)
    net.start(nodes=net[:count])
    return net


@pytest.mark.open
@pytest.mark.bug("C495")
@pytest.mark.seconds(85)
def test_two_restored_validators_sign_with_no_promotion(network):
    assert signs_soon(crash_and_restore(network, 2, copy)[0], 75)


@pytest.mark.bug("C123")
@pytest.mark.parametrize(("count", "restarts"), [(3, False), (4, False), (2, False), (3, True)])
def test_validators_that_crash_and_are_restored_together_sign(network, trigger, count, restarts):
    """Where only two are restored, a third is down. The voter's last host could then be voting
    beside that one, so the voter is promoted."""
    net = crash_and_restore(network, count, copy if trigger else empty)
    if count == 2:
        require(promote(net[1]), "the promotion fails")
    time.sleep(30 * restarts)
    for node in net[:count] if restarts else ():
        stop_cleanly(node)
        node.start()
    assert signs_soon(net[0], 75)
