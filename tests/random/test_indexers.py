"""An indexer at every node gets each certified block once and in order, or is truly told that it
was missed, while nodes are killed, wiped, frozen and cut off, some for longer than the retention.

    SEEDS=100-103 tests/run -n 2 -rP tests/random/test_indexers.py

Validator 0 has no fault, so every block that it has can be fetched for the whole retention.
No client gets a block, since a get would fetch what the feed must fetch by itself.
"""

import os
import random
import time

import pytest

from rig import background, happens, in_parallel, require
from rig.disks import Fault
from rig.feeds import FeedReader
from rig.load import Block, Chain, Load
from rig.nemesis import Nemesis

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-1").split("-"))
SIZES = (1, 2000, 2000, 9000, 20_000, 70_000)
RECOVERY_S, PATIENCE_S = 90, 30


class Indexers(Load):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.readers, self._offered = [], {}

    def call(self, node):
        if not self.net.genesis and node in self.net.validators:
            self._repeat(self._tell, node, 0.02)
        if node in self.net.validators:
            self._repeat(self._publish, node, 0.03)
        self.readers.append(reader := FeedReader(node))
        self._repeat(lambda _, draw: reader.read(draw.choice((5, 50, 10_000)), "raw"), node, 0.2)
        self._repeat(lambda *_: node.readiness(), node, 0.5)

    def _publish(self, node, draw):
        slot = self.chain.slot
        if node.key not in self.chain.proposers(slot) or self._offered.get(node) == slot:
            return
        self._offered[node], data = slot, draw.randbytes(draw.choice(SIZES))
        if reply := node.offer(slot, data, wait="dispersed", timeout_ms=2000):
            self.confirmed.append(Block(reply.root, slot, node.key))


class Operator(Nemesis):
    def __init__(self, net, load, seed):
        super().__init__(net, load, None, {it.key for it in net.nodes}, seed)
        self.of_a_node = [self.kill, self.stop, self.wipe, self.freeze, self.pause, self.cut]
        self.of_all = []

    def freeze(self, node, seconds, _):
        node.disk.fail(Fault.FROZEN)
        time.sleep(seconds)
        node.disk.mend()

    def strike_beside_long_faults(self, seconds):
        """A validator and a follower are away all the time. Other nodes have short faults."""
        validators = self.net[1:]
        followers = [it for it in self.net.nodes if it not in self.net.validators]
        away, faults = [self.draw.choice(it) for it in (validators, followers)], []
        for node in away:
            fault = self.draw.choice((self.kill, self.freeze, self.pause, self.cut))
            self.counts[f"long {fault.__name__}"] += 1
            faults.append(background(fault, node, seconds, random.Random(self.draw.random())))
        self.nodes = [it for it in validators + followers if it not in away]
        while not all(fault.done() for fault in faults):
            self.strike(min(seconds, 30))
            # Among four, hardly a block is certified while faults overlap.
            happens(lambda: all(fault.done() for fault in faults), 4 * self.net.slot_s, pause=0.5)
        [fault.result() for fault in faults]


def audit(reader, owed, retained_from):
    held = [it for it in owed if it.slot >= retained_from]
    happens(lambda: reader.blocks.issuperset(held), PATIENCE_S, pause=0.5)
    fields = {"pass": reader.number, "owed": owed, "held": held, "can_fetch": True}
    reader.node.note("feed_audit", **fields)


def outages_of_retained_slots(net, retained):
    """With one validator set and no named proposers, every header can be judged."""
    lines = [it for it in net.record.entries if it["kind"] == "feed" and "last_slot" in it["line"]]
    told = [(it["t"], it["slot"]) for it in net.record.entries if it["kind"] == "slot"]

    def slot_at(t):
        by_clock = (t - net.genesis) / net.slot_s
        return by_clock if net.genesis else next((slot for at, slot in told if at >= t), 2**64)

    return [it for it in lines if it["line"]["last_slot"] + retained > slot_at(it["t"])]


def run(network, seed, count, slot_ms, retained, rounds):
    flags = ["--slot-ms", slot_ms, "--retained-slots", retained, *["--told-slots"] * (seed % 2)]
    per_slot = 1 + seed // 2 % 2
    net = network(count, *flags, "--proposers-per-slot", per_slot, schedule=list(range(count)))
    upstreams = (net[:3], [net[0], *net[-2:]], net[:2])
    *followers, archive = (net.add_follower(it) for it in upstreams)
    load = Indexers(net, Chain(net, range(count), per_slot), seed)
    load._repeat(lambda *_: net.record.add("slot", slot=load.chain.slot), None, 0.5)
    for node in net.nodes:
        node.flags = ["--coding-threads", 1, *["--trust-upstreams"] * (node not in net.validators)]
        load.call(node)
    archive.flags += ["--keep-slots", 100_000]
    net.up(nodes=net.nodes)
    operator = Operator(net, load, seed)
    for _ in range(rounds):
        time.sleep(max(3, 3 * net.slot_s))
        operator.strike_beside_long_faults(retained * net.slot_s + max(10, 5 * net.slot_s))
        require(happens(lambda: all(it.is_ready() for it in net.nodes), RECOVERY_S, pause=0.5))
        owed = [it for it in list(load.confirmed) if it in load.readers[0].blocks]
        retained_from = load.chain.slot - retained // 2
        time.sleep(8)
        in_parallel(lambda reader: audit(reader, owed, retained_from), load.readers)  # noqa: B023
    [node.stop() for node in net.nodes]
    load.stop()
    print(f"{len(load.confirmed)} certified blocks; faults: {dict(operator.counts)}")
    require(len(owed) >= 30, "the load has confirmed next to nothing")
    assert outages_of_retained_slots(net, retained) == []


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(200)
@pytest.mark.parametrize("count", [4, 16])
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_indexers_in_short_slots(network, seed, count):
    run(network, seed, count, slot_ms=100, retained=200, rounds=3)


@pytest.mark.long
@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(750)
@pytest.mark.parametrize("count", [4, 16])
def test_indexers_in_slots_of_six_seconds(network, count):
    run(network, FIRST_SEED, count, slot_ms=6000, retained=100, rounds=1)
