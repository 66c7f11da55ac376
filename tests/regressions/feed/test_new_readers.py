"""A reader that begins at the feed's start gets the retained blocks, and then the live ones."""

import os
import sys
import time

import pytest

from regressions.feed.test_feed import PROJECT, feed, rows_of
from regressions.steps import in_a_loop
from rig import block, happens, until


def keep_publishing(net, nodes, size):
    """Each of these nodes publishes in each slot by the clock."""

    def publish(node):
        net.wait_for_slot(slot := net.slot() + 1)
        node.offer(slot, block(size))

    for node in nodes:
        in_a_loop(net, lambda node=node: publish(node), 0.001)


def catches_up_or_is_refused(node, slot):
    """Whether `swell follow` prints this slot or a later one in 30 s, or else exits with 3."""
    path = node.network.logs / "follow.log"
    with open(path, "w") as file:
        words = node.build, "follow", "--config", node.config
        follow = node.sandbox.spawn(*words, stdout=file, stderr=file)

    def printed():
        return [int(it.split()[0]) for it in path.read_text().splitlines() if it[:1].isdigit()]

    is_over = happens(lambda: follow.poll() == 3 or max(printed(), default=0) >= slot, 30)
    gaps = path.read_text().count("is expired")
    print(f"{len(printed())} blocks and {gaps} gaps; exit code {follow.poll()}")
    return is_over


@pytest.mark.bug("C200")
@pytest.mark.seconds(90)
@pytest.mark.parametrize(
    ("slot_ms", "proposers", "size"),
    [
        (100, 1, 2000),
        pytest.param(400, 4, 2000, marks=pytest.mark.nightly),
        pytest.param(400, 1, 3_000_000, marks=pytest.mark.nightly),
    ],
)
def test_swell_follow_reads_a_healthy_node_from_its_start(
    network, trigger, slot_ms, proposers, size
):
    """There is no fault. The control leaves out the slots that are past the retention."""
    schedule = ",".join(map(str, range(proposers)))
    flags = "--slot-ms", slot_ms, "--proposers-per-slot", proposers, "--schedule", schedule
    net = network(4, *flags, "--retained-slots", 100).up()
    keep_publishing(net, net[:proposers], size)
    net.wait_for_slot(net.slot() + 150)
    codes = []
    for _ in range(8):
        time.sleep(0.7)
        bound = () if trigger else ("--from-slot", net.slot() - 100)
        done = net[3].swell("follow", "--once", *bound)
        codes.append(done.returncode)
        said = done.stdout.splitlines()
        print(done.returncode, sum(it[0].isdigit() for it in said), "blocks;", said[-1][:60])
    assert codes == [0] * 8


@pytest.mark.bug("C200")
@pytest.mark.nightly
@pytest.mark.seconds(70)
def test_the_example_indexer_catches_up_with_a_healthy_node(network, trigger):
    """There is no fault. In the control the indexers start before any block has been deleted."""
    net = network(4, "--slot-ms", 100, "--schedule", 0, "--retained-slots", 100).up()
    published = []

    def publish():
        if net[0].offer(slot := net.next_turn(net[0]), block(2000)):
            published.append(slot)

    in_a_loop(net, publish, 0.001)
    net.wait_for_slot(net.slot() + (200 if trigger else 20))
    env, indexes = os.environ | {"PYTHONPATH": str(PROJECT / "clients/python")}, []
    for node in net:
        time.sleep(0.3)
        indexes.append(index := net.sandbox.folder / f"index-{node.number}.db")
        api, token = f"127.0.0.1:{node.port}", node.home / "token"
        with open(net.logs / f"indexer-{node.number}.log", "w") as said:
            words = sys.executable, PROJECT / "examples/indexer.py", api, token, index
            net.sandbox.spawn(*words, env=env, stderr=said)
    began = net.slot()
    time.sleep(30)
    owed = {it for it in published if it > began}
    time.sleep(2)
    lacking = [len(owed - {row[0] for row in rows_of(it)}) for it in indexes]
    refusals = [it.read_text().count("too old") for it in sorted(net.logs.glob("indexer-*"))]
    print(f"of {len(owed)} blocks since their start they lack {lacking}; refusals: {refusals}")
    assert lacking == [0] * 4


@pytest.mark.bug("C201")
@pytest.mark.seconds(80)
def test_a_new_reader_reaches_the_live_blocks_after_an_upgrade_from_format_4(
    network, trigger, format_4, swell
):
    """In the control the old release has no block."""
    net = network(4, "--slot-ms", 100, "--schedule", 0, "--retained-slots", 100, bls=False)
    for node in net:
        node.configure(read_token_file=None)
    net.up(build=format_4)
    if trigger:
        net[0].publish(net.next_turn(net[0]), block(2000))
    [node.stop() for node in net]
    net.up(build=swell)
    keep_publishing(net, net[:1], 2000)
    time.sleep(35)
    assert catches_up_or_is_refused(net[3], net.slot())


@pytest.mark.bug("C201")
@pytest.mark.nightly
@pytest.mark.seconds(80)
def test_a_new_reader_reaches_the_live_blocks_after_a_false_jump(network, trigger):
    """The chain undoes the jump as docs/embedding.md says. The control only restarts."""
    net = network(4, "--told-slots", "--slot-ms", 100, "--schedule", 0, "--retained-slots", 100)
    net.start().advance(1)
    net.wait_ready()[0].publish(1, block(2000))
    if trigger:
        # This node is behind for a moment, so it reports the slots of the jump as an outage.
        net.advance(1_000_000, net[:3])
        time.sleep(3)
        net.advance(1_000_000)
        until(lambda: "outage" in str(feed(net[3])), 20, "the jump leaves no outage")
    [node.stop() for node in net]
    net.start().advance(2)
    net.wait_ready()
    slots = [2]

    def step():
        net.advance(slots[-1] + 1)
        slots.append(slots[-1] + 1)
        net[0].offer(slots[-1], block(2000))

    in_a_loop(net, step, 0.08)
    until(lambda: slots[-1] > 400, 90, "the chain is too slow")
    assert catches_up_or_is_refused(net[3], slots[-1])
