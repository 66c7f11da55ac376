"""No reader is told `abandoned` of a slot whose block then comes."""

import time

import pytest

from regressions.answers.asking import Certified, cut_off, ending
from regressions.chains import ONE_PROPOSER, denials, first_block, listed
from regressions.steps import crowd, on_hosts, walk
from rig import Fault, background, block, in_parallel, require, until

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]
BY_CLOCK = ("--slot-ms", 1000, "--schedule", 0)


def wait_available(node, slots, seconds):
    until(lambda: all(ending(node, it, 2000) == "available" for it in slots), seconds, "no block")


@pytest.mark.parametrize(
    "route",
    [
        pytest.param("a_new_disk", marks=pytest.mark.bug("W139")),
        pytest.param("the_chains_first_block", marks=pytest.mark.bug("W179")),
        pytest.param("a_second_start", marks=pytest.mark.bug("W151")),
        pytest.param("a_backup", marks=pytest.mark.bug("W151")),
    ],
)
def test_a_proposer_has_forgotten_a_block_that_one_absent_peer_holds(network, trigger, route):
    net = crowd(network, 7, *BY_CLOCK).up()
    proposer = net[0]
    if route in ("a_second_start", "a_backup"):
        proposer.stop()
        backup = proposer.disk.back_up()
        proposer.start()
        net.wait_ready()
    if not (trigger and route == "the_chains_first_block"):
        Certified(proposer)
    slot = net.next_turn(proposer)
    with cut_off(net, net[:2]):
        proposer.publish(slot, block(2000), wait=None)
        time.sleep(3)
        for node in net[:2]:
            node.kill()
    if trigger or route != "a_new_disk":
        proposer.disk.wipe_host()
    if trigger and route == "a_backup":
        proposer.disk.restore(backup)
    proposer.start()
    time.sleep(8)
    if trigger and route == "a_second_start":
        ending(net[4], slot, 8000)
        proposer.restart()
        time.sleep(3)
    first = [ending(it, slot, 8000) for it in net[2:4]]
    net[1].start()
    wait_available(net[2], [slot], 45)
    assert "abandoned" not in first


@pytest.mark.bug("W177")
def test_a_key_is_started_on_a_new_host_while_the_old_one_is_cut_off(network, trigger):
    net, readers = crowd(network, 4, *BY_CLOCK).up(), {}
    Certified(net[0])
    first = net.next_turn(net[0])
    with net.links.cut([net[0]]):
        if trigger:
            net.add_spare(net[0]).start()
        for slot in range(first + 1, first + 10):
            net.wait_for_slot(slot)
            if net[0].offer(slot, block(1000)):
                readers[slot] = background(ending, net[1], slot, 8000)
        ends = [it.result() for it in readers.values()]
    wait_available(net[1], readers, 45)
    assert "abandoned" not in ends


@pytest.mark.bug("W170")
def test_a_restarted_proposers_chain_resumes_before_an_empty_slot(network, trigger):
    net = crowd(network, 4, "--slot-ms", 2000, *ONE_PROPOSER)
    first_block(net)
    walk(net, range(2, 9), pause=0.5)
    first = [ending(it, 5, 5000) for it in net[1:]]
    if trigger:
        net[0].restart().advance(6)
        time.sleep(2)
    net[0].offer(5, b"late", wait="dispersed", timeout_ms=12_000)
    assert not ("abandoned" in first and "available" in [ending(it, 5, 5000) for it in net[1:]])


@pytest.mark.bug("W135")
def test_a_proposer_is_cut_off_in_mid_stream(network, trigger):
    net = crowd(network, 4, *BY_CLOCK).up()
    Certified(net[0])
    net.wait_for_slot(slot := net.slot() + 2)
    readers = [background(ending, it, slot, 30_000) for it in net[1:]]
    writer = net[0].open_stream(slot, wait="dispersed", timeout_ms=35_000).write(block(100_000))
    time.sleep(0.8)
    if trigger:
        net.links.cut([net[0]])
    publishing = background(writer.write(block(100_000)).finish)
    time.sleep(10.2)
    net.links.heal()
    require(require(publishing.result())["certificate"])
    assert "abandoned" not in [it.result() for it in readers]


@pytest.mark.bug("W133")
def test_a_readers_node_restarts_while_a_named_proposer_is_cut_off(network, trigger):
    net = crowd(network, 4, "--slot-ms", 1000, "--told-slots", "--told-proposers").start()
    for slot in range(1, 7):
        net.advance(slot, proposer=net[0])
        net.wait_ready()
        time.sleep(0.5)
        if slot == 5:
            net[0].publish(slot, b"an earlier block")
    with net.links.cut([net[0]]):
        publishing = background(net[0].publish, 6, block(2000), timeout_ms=35_000)
        if trigger:
            net[3].kill()
            net[3].start()
        for slot in range(7, 13):
            time.sleep(1)
            net.advance(slot, proposer=net[1])
        ends = in_parallel(lambda it: ending(it, 6, 8000), net[1:])
    publishing.result()
    assert "abandoned" not in ends


@pytest.mark.bug("W117")
def test_a_proposers_chain_is_four_slots_behind(network, trigger):
    """The bug is a race, so this is tried ten times."""
    net = on_hosts(network, 13, *ONE_PROPOSER).up()
    for slot in range(10, 110, 10):
        walk(net, range(slot - 5, slot), pause=0.4)
        net.advance(slot, net[1:] if trigger else None)
        data = block(1000)
        if not trigger:
            net[0].offer(slot, data, wait="dispersed")
        for later in range(slot + 1, slot + 5):
            time.sleep(0.2)
            net.advance(later, net[1:])
        end = ending(net[1], slot, 1000)
        net[0].advance(slot)
        assert not (net[0].offer(slot, data, wait="dispersed") and end == "abandoned")


@pytest.mark.bug("W70")
def test_a_proposer_publishes_as_its_link_fails(network, trigger):
    net, data = network(4, *BY_CLOCK).up(), block(200_000)
    time.sleep(4)
    if trigger:
        net.links.cut([net[0]])
    slot = net.slot()
    readers = [background(ending, it, slot, 30_000) for it in net[1:]]
    publishing = background(net[0].publish, slot, data)
    time.sleep(6)
    net.links.heal()
    publishing.result()
    ends = [it.result() for it in readers]
    require(net[1].read_stream(slot, timeout_ms=12_000).body == data, "a second reader lacks it")
    assert "abandoned" not in ends


@pytest.mark.bug("W66")
def test_a_node_with_the_old_limit_has_fetched_a_larger_block(network, trigger):
    net = network(8, *BY_CLOCK, "--max-block-bytes", 1_000_000)
    raised = net.roster.copy(net.folder / "raised.toml")
    raised.set(max_block_bytes=2_000_000)
    net.start("--roster", raised.path, nodes=net[:4]).start(nodes=net[4:]).wait_ready()
    time.sleep(4)
    it = Certified(net[0], net.slot(), block(1_500_000 if trigger else 900_000))
    time.sleep(15)
    require(net[7].get(it.root, 12_000) == it.data, "the node does not give the block")
    time.sleep(3)
    require(net[7].readiness())
    assert ending(net[7], it.slot, 3000) != "abandoned" and listed(net[7], it.slot) != []


@pytest.mark.bug("W189")
def test_a_proposers_clock_steps_back_into_an_empty_slot(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 3000, "--schedule", 0).up()
    net.reach(slot := net.slot() + 3)
    end = ending(net[1], slot, 30_000)
    if trigger:
        net[0].clock.skew(-6)
    for _ in range(10):
        time.sleep(0.2)
        reply = net[0].offer(slot, block(), wait="dispersed", timeout_ms=5000)
        if reply.error != "wrong_time":
            break
    assert not (end == "abandoned" and reply)


@pytest.mark.bug("W196")
def test_a_streams_root_never_reaches_its_proposers_disk(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 2000, "--schedule", 0).up()
    proposer, holder, reader = net[:3]
    Certified(proposer, data=block(100_000))
    writer = proposer.open_stream(slot := net.next_turn(proposer)).write(block(9000))
    time.sleep(0.4)
    with cut_off(net, [proposer, holder]):
        if trigger:
            proposer.disk.fail(Fault.WRITES)
        writer.write(block(31_000)).finish()
        time.sleep(1.5)
        rows = holder.status()["blocks"]
        roots = [it["root"] for it in rows if (it["slot"], it["state"]) == (slot, "available")]
        proposer.kill()
    proposer.disk.mend()
    with cut_off(net, [holder]):
        net.wait_ready([proposer.start(), reader]).reach(slot + 5)
        end = ending(reader, slot, 15_000)
    time.sleep(5)
    assert not any(reader.certificate(it, timeout_ms=12_000) and end == "abandoned" for it in roots)


@pytest.mark.bug("W66")
def test_a_ready_node_with_the_old_limit_raises_available_for_a_larger_block(network, trigger):
    net = on_hosts(network, 8, *BY_CLOCK, "--max-block-bytes", 1_000_000).up()
    net.roster.set(max_block_bytes=2_000_000)
    for node in net[:4]:
        node.restart().wait_ready()
    events = net[7].events()
    net.reach(slot := net.slot() + 7)
    root = net[0].publish(slot, block(1_100_000 if trigger else 900_000))
    net.reach(slot + 14)
    assert root in [it["root"] for it in events.of_type("available")] or not net[7].is_ready()
    assert not denials(net[7], slot, root)
