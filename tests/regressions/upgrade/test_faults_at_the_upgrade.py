"""An upgrade beside a fault, or after one, costs no answer, no drain and no turn."""

import resource
import time

import pytest

from regressions.chains import ROUNDS, fill, listed, paced, stop_cleanly
from regressions.steps import by_clock, certify_one, drains, ready, replace_disk, restart, walk
from rig import Fault, block, happens, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(90)]


def on_build(network, build, *flags):
    """Four validators of this build, with files that an earlier one can read."""
    net = network(4, *flags, bls=False)
    for node in net:
        node.configure(read_token_file=None)
        node.build = build
    return net


def upgrade(net, swell, slot, nodes=None, retained=None):
    for node in net:
        node.build = swell
    restart(net, nodes, retained)
    net.reach(slot)
    ready(*net.running)


def signs_one_of(node, slots):
    """Offers one block in each slot, a second after it has begun."""
    return any(walk(node.network, [it], pause=1) or node.offer(it, block(2000)) for it in slots)


@pytest.mark.bug("C149")
def test_a_node_that_once_lacked_descriptors_can_be_drained(network, format_3, swell, trigger):
    """It went on in a full segment, which looks like one of a longer retention."""
    net = on_build(network, format_3, *paced(100, 100)).up()
    fill(net, range(1, 20))
    limit = resource.prlimit(pid := net[3].process.pid, resource.RLIMIT_NOFILE)
    for slot in range(20, 35):
        net.advance(slot)
        if trigger:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limit[1]))
        net[0].publish(slot, block(2000))
        walk(net, [slot], net[:1])
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
    fill(net, range(35, 50))
    upgrade(net, swell, 50)
    fill(net, range(51, 250))
    assert drains(net[3], 30)


@pytest.mark.bug("W204")
def test_a_node_that_restarted_often_calls_no_retained_slot_expired(
    network, format_3, swell, trigger
):
    """Its many segments look like those of a shorter retention."""
    net, roots, data = on_build(network, format_3, *paced(1000)).up(), {}, block(5000)
    for slot in range(1, 400):
        if slot == 70:
            net.advance(slot)
            supplied = net[1].supply(data)
        else:
            roots |= fill(net, [slot])
        if slot % 16 == 0 and (trigger or slot <= 60):
            net[3].kill()
            net[3].start().advance(slot)
            net[3].wait_ready()
    upgrade(net, swell, 400)
    fill(net, range(401, 420))
    assert net[3].get(supplied, 13_000, slot=70) == data
    assert [listed(net[3], 70), listed(net[3], 50)] == [[], [roots[50]]]


@pytest.mark.bug("C154")
@pytest.mark.parametrize("when", ["at_the_upgrade_of_a_young_disk", "before_it"])
def test_a_lowered_retention_stalls_no_drain(network, format_3, swell, trigger, when):
    net = on_build(network, format_3, *paced(200 if trigger else 100)).up()
    changed, upgraded = (230, 250) if when == "before_it" else (190, 230)
    fill(net, range(1, changed))
    if when == "before_it":
        net[3].supply(block(5000))
        restart(net, retained=100)
    else:
        replace_disk(net[3])
    net.advance(changed)
    ready(*net)
    fill(net, range(changed + 1, upgraded))
    upgrade(net, swell, upgraded, retained=100)
    fill(net, range(upgraded + 1, 560))
    assert drains(net[3], 20)


@pytest.mark.bug("W168")
def test_a_supply_among_empty_slots_is_not_called_expired(network, format_3, swell, trigger):
    net = on_build(network, format_3 if trigger else swell, "--schedule", 0, *by_clock(400, 100))
    net.up()
    certify_one(net, range(net.slot() + 1, net.slot() + 100))
    net.reach(slot := net.slot() + 520)
    root = net[0].supply(data := block(50_000))
    certify_one(net, range(slot + 120, slot + 200))
    net.reach(net.slot() + 30)
    net[0].stop()
    upgrade(net, swell, 0)
    said = [it.get(root, slot=slot) for it in net[1:]] + [listed(it, slot) for it in net[1:]]
    require(net.slot() - slot < 400, "the upgrade took too long")
    net[0].start()
    assert "expired" not in said
    assert net[1].get(root, 12_000, slot=slot) == data


@pytest.mark.bug("C143")
def test_sound_nodes_sign_beside_a_read_only_disk(network, format_3, swell, trigger):
    net = on_build(network, format_3 if trigger else swell, "--told-slots", "--schedule", 2)
    net[0].disk.mount(8)
    net.up().advance(1)
    net[2].publish(1, block(2000))
    stop_cleanly(*net)
    net[0].disk.read_only()
    net.start(nodes=net[:3], build=swell)
    assert signs_one_of(net[2], range(2, 12)), net[2].readiness()


@pytest.mark.bug("C104")
def test_sound_nodes_sign_beside_a_full_disk(network, format_3, swell, trigger):
    net = network(4, "--told-slots", schedule=[0], build=format_3 if trigger else swell).up()
    net.advance(5)
    require(net[0].insist(5, block(), 20))
    stop_cleanly(*net)
    net[2].disk.fail(Fault.FULL, positioned_only=True)
    net.start(nodes=net[:3], build=swell).advance(6)
    assert net[0].insist(6, block(), 50)


@pytest.mark.bug("C148")
@pytest.mark.parametrize("restarts", [1, 2])
def test_a_chain_with_rounds_and_no_block_yet_begins(network, format_4, swell, trigger, restarts):
    """One of four is down. After a second restart it returns."""
    net = network(4, *ROUNDS, build=format_4 if trigger else swell).start()
    net.advance(1000, proposer=net[0])
    net.wait_ready()[3].kill()
    for _ in range(restarts):
        stop_cleanly(*net[:3])
        net.start(nodes=net[:3], build=swell).advance(1000, proposer=net[0])
        time.sleep(8)
    if restarts == 2:
        net[3].start(build=swell)
        net.advance(1000, proposer=net[0])
        time.sleep(5)
    for slot in range(1001, 1010):
        net.advance(slot, proposer=net[slot % 3])
        if net[slot % 3].insist(slot, block(), 1):
            return
    pytest.fail("nobody signs a round")


@pytest.mark.open
@pytest.mark.bug("C400")
def test_the_last_to_stop_under_format_5_waits_for_no_grants(network, format_5, swell, trigger):
    """The nodes stop one after another. In the control they run this build throughout."""
    net = network(4, "--told-slots", schedule=[0], build=format_5 if trigger else swell).up()
    net.advance(5)
    require(net[0].insist(5, block(), 20))
    time.sleep(3)
    for node in net:
        node.stop()
    net.start(build=swell).advance(6)
    assert happens(lambda: all(node.is_ready() for node in net), 12)
