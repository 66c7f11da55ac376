"""The calls that a chain repeats, or makes while it catches up, as docs/embedding.md has them."""

import concurrent.futures
import contextlib
import time

import pytest

from regressions.answers.asking import ending
from regressions.api.clients import Refused, python_client
from regressions.chains import ONE_PROPOSER, ROUNDS, first_block
from rig import background, block, happens, require, until

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


@contextlib.contextmanager
def no_refusal():
    try:
        yield
    except Refused as refusal:
        pytest.fail(f"{refusal.status} {refusal.error}: {refusal}")


@pytest.mark.bug("W71")
def test_a_publish_is_repeated_after_a_restart_in_the_next_height(network, trigger):
    net = network(4, "--rounds-per-height", 10).up()
    net.advance(10, proposer=net[0])
    with net[1].paused(), net[2].paused(), net[3].paused():
        require(net[0].offer(10, b"the block", wait="dispersed", timeout_ms=300).status == 504)
    root = net[1].read_stream(10, timeout_ms=12_000)["root"]
    net.advance(20, proposer=net[1])
    if trigger:
        net[0].restart().advance(20, net[1])
    require(net[0].wait_ready().header(root)["proposer"] == net[0].key)
    assert net[0].offer(10, b"the block", wait="dispersed")


@pytest.mark.parametrize(
    "height",
    [
        pytest.param("the_same", marks=pytest.mark.bug("W159")),
        pytest.param("the_next", marks=pytest.mark.bug("W199")),
    ],
)
def test_a_publish_is_repeated_on_a_new_disk(network, trigger, height):
    net = network(4, *ROUNDS).up()
    node, client = net[0], python_client(net[0], patience_s=40)
    for slot in (1000, 2000, 3000):
        net.advance(slot, proposer=node)
        root = node.publish(slot, data := block(100_000))
    until(lambda: height == "the_same" or node.custody(root), 20, "nothing is saved")
    node.kill()
    if trigger:
        node.disk.wipe_host()
    if height == "the_same":
        repeated = background(client.publish, 3000, data)
        node.start()
        concurrent.futures.wait([repeated], 1)
        node.advance(3000, node)
    else:
        net.advance(4000, proposer=net[1])
        # The peers are a moment away, as on any real network.
        with net.links.cut([node]):
            node.start().advance(4000, net[1])
            repeated = background(client.publish, 3000, data)
            concurrent.futures.wait([repeated], 0.1)
    with no_refusal():
        assert repeated.result()["root"] == root


@pytest.mark.bug("C142")
def test_a_block_in_flight_is_dispersed_after_its_peers_restart_in_a_later_round(network, trigger):
    net, slow, data = network(4, *ROUNDS), ("--max-up-mbps", 10), block(3_000_000)
    net.up(*slow).advance(1000, proposer=net[0])
    net[0].publish(1000, b"the first block")
    net.advance(2000, proposer=net[0])
    root = net[0].publish(2000, data, wait=None)
    for peer in net[1:]:
        peer.kill()
    net.start(*slow, nodes=net[1:]).advance(2001, proposer=net[1])
    if not trigger:
        net.advance(2000, proposer=net[0])
    for peer in net.wait_ready()[1:]:
        require(python_client(peer).fetch(root, 30_000, slot=2000) == data, "a peer lacks it")
    assert any(net[0].offer(2000, data, wait="dispersed") for _ in range(2))


@pytest.mark.bug("W166")
def test_a_withdrawn_slot_gets_no_block_from_a_new_disk(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    net.advance(2)
    writer = net[0].open_stream(2).write(block(200_000))
    time.sleep(1)
    writer.abandon()
    until(lambda: ending(net[1], 2, 3000) == "abandoned", 10, "it is still open")
    net[0].kill()
    if trigger:
        net[0].disk.wipe_host()
    net[0].start().advance(2)
    assert not net[0].wait_ready().offer(2, block(200_000), wait="dispersed")


def begin(net, slot, epoch_slots, nodes=None):
    """Begins a slot. Three slots before each epoch, the chain learns its set, and gives it."""
    first = slot + 3
    if first % epoch_slots == 0:
        epoch = net.epoch(first, net[:], last_slot=first + epoch_slots - 1, schedule=[0])
        for node in nodes or net.running:
            python_client(node).set_validators(epoch | {"seed": f"{first:064x}"})
    net.advance(slot, nodes)


@pytest.mark.bug("C118")
def test_a_chain_that_replays_expired_slots_supplies_their_blocks(network, trigger):
    net = network(4, *ONE_PROPOSER, "--retained-slots", 100).up()
    node, blocks = net[3], {it: block(9999) for it in range(1, 161 if trigger else 81)}
    for slot, data in blocks.items():
        if slot == 25:
            node.kill()
        begin(net, slot, 20)
        net[0].publish(slot, data)
    node.start().advance(24)
    until(lambda: b"too few" not in node.readiness().body, 20, "it is alone")
    time.sleep(3)
    for slot in range(25, len(blocks) + 1):
        begin(net, slot, 20, [node])
        with no_refusal():
            python_client(node, patience_s=30).supply(blocks[slot])
    node.wait_ready()


@pytest.mark.bug("C119")
def test_a_node_that_missed_an_epochs_end_verifies_its_own_sets_certificates(network, trigger):
    net, epoch_slots, certificates = network(4, *ONE_PROPOSER).up(), 10 if trigger else 15, {}
    node = net[3]
    for slot in range(1, 26):
        if slot == 18:
            node.kill()
        begin(net, slot, epoch_slots)
        certificates[slot] = python_client(net[0]).certificate(net[0].publish(slot, block(9999)))
    node.start().advance(17)
    until(lambda: b"far behind" in node.readiness().body, 20, "it is in step")
    time.sleep(3)
    for slot in range(17, 25):
        with no_refusal():
            python_client(node, patience_s=30).verify_certificate(certificates[slot])
        begin(net, slot + 1, epoch_slots, [node])
    node.wait_ready()


@pytest.mark.parametrize(
    "cut_s",
    [
        pytest.param(0.3, marks=pytest.mark.bug("C138")),
        pytest.param(15, marks=pytest.mark.bug("C153")),
    ],
)
def test_an_emptied_node_that_gets_the_next_set_first_takes_the_others(network, trigger, cut_s):
    """The short cut's control gives the sets in order. The long cut's control has no cut."""
    net = network(4, *ONE_PROPOSER, "--retained-slots", 100).up()
    node, sets = net[3], {it: net.epoch(it, net[:], schedule=[0]) for it in (25, 50, 75)}
    for slot in range(1, 71):
        if slot + 5 in sets and (slot < 70 or cut_s == 15):
            net.give(sets[slot + 5])
        net.advance(slot)
    net.wait_ready()
    node.kill()
    node.disk.wipe_host()
    net.give(sets[75])

    def give_all():
        for first in (75, 25, 50) if trigger or cut_s == 15 else sets:
            with contextlib.suppress(Refused):
                python_client(node, patience_s=40).set_validators(sets[first])

    with net.links.cut([node]):
        calls = background(give_all)
        node.start()
        time.sleep(cut_s if trigger or cut_s < 15 else 0)
    calls.result()
    net.advance(71)
    assert happens(node.is_ready, 30), node.readiness()


@pytest.mark.bug("W81")
def test_a_sole_validator_has_no_backlog(network, trigger):
    net = network(1 if trigger else 2, *ONE_PROPOSER, "--slot-ms", 1000)
    net.up("--max-up-mbps", 100, "--max-down-mbps", 100)
    time.sleep(4)
    for slot in range(1, 41):
        net.advance(slot)
        reply = net[0].offer(slot, block(3_500_000))
        assert reply.error != "backlogged"
        require(reply)
        time.sleep(1)


@pytest.mark.bug("W120")
def test_a_paused_node_raises_available_for_the_rounds_that_it_missed(network, trigger):
    net = network(4, "--rounds-per-height", 10, "--slot-ms", 1000).up()
    events, slots = net[3].events(), range(10, 240, 10)
    for slot in slots:
        if trigger and slot in (40, 160):
            net[3].pause() if slot == 40 else net[3].resume()
        net.advance(slot, net[:3] if trigger and 40 <= slot < 160 else None, net[0])
        net[0].publish(slot, block(100_000))
        time.sleep(0.3)
    are_raised = happens(lambda: {it["slot"] for it in events.of_type("available")} >= {*slots}, 15)
    require(not events.of_type("lagged"), "events were dropped")
    assert are_raised
