"""A key with no spare goes on signing while a minority is down, slow or behind NAT."""

import socket
import time

import pytest

from regressions.chains import ONE_PROPOSER, ROUNDS, first_block, stop_cleanly
from regressions.signing.twins import signs_soon
from regressions.steps import walk
from rig import Fault, background, block, happens, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]


def signs_a_turn(node):
    """Whether the node signs in one of its next two turns by the clock."""
    return any(node.offer(node.network.next_turn(node), block(1000)) for _ in range(2))


@pytest.mark.bug("C100")
@pytest.mark.parametrize(("count", "public", "dead"), [(10, 5, 3), (4, 2, 1)])
def test_behind_nat_with_half_of_the_addresses_down(network, trigger, count, public, dead):
    net = network(count, "--slot-ms", 300)
    net.hide(net[public:])
    require(signs_a_turn(net.up()[-1]))
    for node in net[0 if trigger else public :][:dead]:
        node.kill()
    time.sleep(40)
    assert all(it.is_ready() for it in net.running)
    assert signs_a_turn(net[-1])


@pytest.mark.bug("C100")
def test_behind_nat_with_one_of_two_addresses_down(network, trigger):
    net = network(7, "--slot-ms", 1000, schedule=[2])
    net.hide(net[2:])
    require(signs_soon(net.up()[2], 10))
    net[1 if trigger else 6].kill()
    time.sleep(25)
    assert signs_soon(net[2], 60)


@pytest.mark.bug("C107")
def test_behind_a_relay_with_no_stake(network, trigger):
    net = network(5, "--slot-ms", 300)
    relay, *others = net.roster["epoch"][0]["validators"]
    net.roster.set_epoch(validators=[relay | {"stake": int(not trigger)}, *others])
    net.hide(net[1:])
    net.start()
    assert happens(lambda: all(it.is_ready() for it in net), 40)
    assert signs_a_turn(net[4])


@pytest.mark.bug("C144")
def test_after_a_restart_while_one_peer_is_down_and_anothers_disk_hangs(network, trigger):
    net = network(4, "--told-slots", "--schedule", 2)
    first_block(net, proposer=2)
    net[3].stop()
    net[0].disk.fail(Fault.SLOW_SYNCS if trigger else Fault.SYNCS, delay_ms=1_000_000)
    net.advance(2)
    net[2].publish(2, block(2000), wait=None)
    net[2].restart()
    assert any(walk(net, [it], pause=1) or net[2].offer(it, block(2000)) for it in range(3, 13))


@pytest.mark.bug("C103")
def test_when_a_peer_returns_that_missed_its_new_disk(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net, 5)
    time.sleep(1)
    stop_cleanly(net[3], net[0])
    if trigger:
        net[0].disk.wipe_host()
    net[0].start()
    net.advance(6)
    net[0].wait_ready()
    for slot in range(8, 26):
        net.advance(slot)
        net[0].publish(slot, block())
    stop_cleanly(*net[:3])
    net.start(nodes=[net[0], net[1], net[3]]).advance(26)
    assert net[0].insist(26, block(), 60)


@pytest.mark.bug("C113")
def test_when_a_peer_returns_that_missed_its_move(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net, 5)
    time.sleep(1)
    stop_cleanly(*[net[3]] * trigger, net[0])
    moved = net.add_spare(net[0]).start()
    net.advance(6)
    moved.wait_ready()
    time.sleep(3)
    net[3].stop()
    for slot in range(8, 26):
        net.advance(slot)
        moved.publish(slot, block())
    net[2].stop()
    net[3].start()
    # The lease of node 2 runs out.
    walk(net, [26], pause=25)
    assert moved.insist(26, block(), 50)


@pytest.mark.bug("C102")
def test_on_a_rich_validators_new_disk_while_a_small_one_is_down(network, trigger):
    net = network(5, "--slot-ms", 1000, schedule=[0], stakes=[60, 10, 10, 10, 10]).up()
    require(signs_soon(net[0], 10))
    net[4].kill()
    stop_cleanly(net[0])
    if trigger:
        net[0].disk.wipe_host()
    assert signs_soon(net[0].start(), 70)


@pytest.mark.bug("C106")
def test_after_more_crashes_than_its_disk_remembers(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net, 5)
    net[3].kill()
    with net.links.cut([net[0]]):
        for _ in range(20 if trigger else 10):
            net[0].kill()
            net[0].start()
            time.sleep(0.6)
    net.advance(6)
    assert net[0].insist(6, block(), 50)


@pytest.mark.bug("C151")
def test_on_a_new_chain_at_which_a_first_start_has_failed(network, trigger):
    net = network(4, *ROUNDS)
    if trigger:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
            other.bind(("127.0.0.1", net[2].port))
            net[2].spawn()
            require(net[2].process.wait(20) != 0 and "cannot listen" in net[2].log())
    net.start(nodes=net[:3]).advance(1000, proposer=net[2])
    time.sleep(8)
    for slot in range(1001, 1009):
        net.advance(slot, proposer=net[slot % 2])
        if net[slot % 2].insist(slot, block(), 1):
            return
    pytest.fail("nobody signs a round")


@pytest.mark.bug("C152")
def test_after_it_alone_was_told_a_false_slot_while_clients_read(network, trigger):
    net, slot = network(4, *ONE_PROPOSER, "--slot-ms", 1000).start(), 5
    for _ in range(4):
        net.advance(slot)
        net.wait_ready()
        time.sleep(2)
        for node in net if trigger else ():
            background(node.read_stream, slot + 1, timeout_ms=1500)
        time.sleep(0.3)
        walk(net, [slot + 60], net[:1], pause=1)
        stop_cleanly(net[0])
        net[0].start()
        for _ in range(5):
            net.advance(slot := slot + 4)
            if reply := net[0].insist(slot, block(), 1):
                break
        assert reply
        slot += 1
