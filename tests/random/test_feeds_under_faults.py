"""Readers follow the feed of every node, while disks are damaged, nodes move and sets change.

    SEEDS=100-107 tests/run -n 2 -rP tests/random/test_feeds_under_faults.py

Three followers have no chain: one of three validators, an archive, and one of those two.
Of three seeds in a row, one has a public roster, and one begins with directories of format 5.
"""

import os
import random
import time

import pytest

from regressions.operation.test_moves import relocate
from rig import happens, in_parallel, require
from rig.feeds import FeedReader
from rig.load import Block, Chain, Load
from rig.nemesis import Nemesis

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-3").split("-"))
ROUNDS, FAULTS_S, RECOVERY_S, PATIENCE_S = 3, 30, 90, 30
SLOT_S, RETAINED, EPOCH_SLOTS, PAGE = 0.4, 100, 40, 4096
# A block of up to 65,536 bytes can be stored in a pack.
SIZES = (0, 1, 300, 2000, 2000, 4096, 9000, 20_000, 65_536, 65_537, 150_000)


class Readers(Load):
    """One client proposes at each validator, one asks at each node, and two read its feed."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.readers, self.epochs, self._given, self._offered = [], [], {}, {}

    def call(self, node):
        if node in self.net.validators:
            self._repeat(self._publish, node, 0.05)

    def follow(self, node):
        self._repeat(self._ask, node, 0.3)
        for lines in ((2, 5, 30), (10_000,)):
            self.readers.append(reader := FeedReader(node))

            def read(_, draw, reader=reader, lines=lines):
                reader.read(draw.choice(lines), draw.choice(("raw", "raw", "hex")))

            self._repeat(read, node, 0.3)

    def change_sets(self):
        """Each set has the same members and turns, and other stakes. Only validators are told."""
        self._repeat(self._plan, None, 1)
        for node in self.net:
            self._repeat(self._give, node, 0.2)

    def _plan(self, _, draw):
        last = self.epochs[-1]["first_slot"] if self.epochs else 0
        if last < self.chain.slot + EPOCH_SLOTS:
            members = dict.fromkeys(self.net, draw.randrange(1, 1000))
            first = max(last, self.chain.slot) + EPOCH_SLOTS
            turns = {"schedule": [it.number for it in self.net]}
            turns["proposers_per_slot"] = self.chain.per_slot
            self.epochs.append(self.net.epoch(first, members, **turns))

    def _give(self, node, _):
        run, count = node.run, len(self.epochs)
        for epoch in self.epochs[self._given.get((node, run), 0) : count]:
            if not node.call("/v1/epochs", epoch):
                return
        self._given[node, run] = count

    def _publish(self, node, draw):
        slot = self.chain.slot
        if node.key not in self.chain.proposers(slot) or self._offered.get(node) == slot:
            return
        self._offered[node] = slot
        size = draw.choice(SIZES) if draw.random() < 0.98 else draw.randrange(3_000_000)
        is_again = self.bytes and draw.random() < 0.1
        data = draw.choice(self.bytes[-150:]) if is_again else draw.randbytes(size)
        if reply := node.offer(slot, data, wait="dispersed", timeout_ms=1500):
            self.bytes.append(data)
            self.signed.append(Block(reply.root, slot, node.key))
            self.confirmed.append(self.signed[-1])


class Operator(Nemesis):
    def __init__(self, net, load, seed):
        super().__init__(net, load, None, {it.key for it in net.nodes}, seed)
        self.of_a_node = [self.kill, self.kill, self.stop, self.pause, self.cut, self.wipe]
        self.of_a_node += [self.restore, self.fail_disk, self.drain, self.move, self.stay_away]
        self.of_a_node += [self.damage, self.damage]
        self.of_all = [self.partition, self.lose]

    def damage(self, node, seconds, draw):
        with self._down(node, seconds / 4):
            files = [it for it in node.disk.path.iterdir() if it.is_file()]
            files = [it for it in sorted(files) if it.stat().st_size]
            weights = [{".custody": 20, ".feed": 3}.get(it.suffix, 1) for it in files]
            for path in draw.choices(files, weights, k=draw.choice((1, 4))) if files else []:
                node.disk.damage(pages=1)
                length = path.stat().st_size
                at = draw.randrange(length) // PAGE * PAGE
                with open(path, "r+b") as file:
                    file.seek(at)
                    file.write(draw.choice((bytes, draw.randbytes))(min(PAGE, length - at)))

    def drain(self, node, seconds, _):
        node.begin_drain()
        if happens(lambda: (node.drain_status().json or {}).get("safe_to_wipe"), seconds, 0.3):
            with self._down(node, 0, is_clean=True):
                node.disk.wipe()
        else:
            happens(node.cancel_drain, 30)

    def move(self, node, seconds, draw):
        """Validator 0 stays, since a node must reach one that has not moved."""
        if node in self.net[1:]:
            with self._down(node, seconds / 4, is_clean=draw.random() < 0.8):
                relocate(node, int(node.host.ip.split(".")[-1]) + 1)

    def stay_away(self, node, _, draw):
        """For longer than the retention."""
        if draw.random() < 0.5:
            draw.choice((self.kill, self.cut, self.pause))(node, RETAINED * SLOT_S + 5, draw)


def set_up(network, seed, earlier):
    draw, is_told = random.Random(seed), seed % 2
    count, per_slot = draw.randint(4, 6), draw.choice((1, 2, 3))
    flags = ["--slot-ms", int(SLOT_S * 1000), "--retained-slots", RETAINED]
    flags += ["--proposers-per-slot", per_slot, *["--told-slots"] * is_told]
    flags += ["--public"] * (seed % 3 == 1)
    net = network(count, *flags, hosts=True, bls=draw.random() < 0.5, schedule=list(range(count)))
    print(f"seed {seed}: {count} validators,", *flags, "upgraded" * (seed % 3 == 2))
    plain, archive = net.add_follower(net[:3]), net.add_follower(net[1:4])
    followers = [plain, archive, net.add_follower([plain, archive])]
    load = Readers(net, Chain(net, range(count), per_slot), seed)
    for node in net.nodes:
        node.flags = ["--coding-threads", 1, *["--trust-upstreams"] * (node in followers)]
        load.call(node)
    archive.flags += ["--keep-slots", 100_000]
    for node in net:
        load.drive(node)
    if seed % 3 == 2:
        build = net.build
        net.up(build=earlier)
        time.sleep(15)
        [draw.choice((node.stop, node.kill))() for node in net]
        net.start(build=build)
    net.up(nodes=[it for it in net.nodes if not it.is_running])
    load.change_sets()
    for node in net.nodes:
        load.follow(node)
    return net, load


def recover(net):
    began = time.time()
    happens(lambda: all(it.is_ready() for it in net.nodes), RECOVERY_S, pause=0.5)
    unready = {str(it): said.json for it in net.nodes if not (said := it.readiness())}
    net.record.add("recovery", t=began, unready=unready)


def audit(reader, confirmed, load):
    """A pass owes a line for each certified block that a reader at another validator has had."""
    node, others = reader.node, [it for it in load.readers if it.node in load.net.validators]
    owed = [it for it in confirmed if any(it in other.blocks for other in others)]
    young = [it for it in owed if it.slot + RETAINED / 2 > load.chain.slot]
    held = [it for it in young if node.fetch(it.root, 500, slot=it.slot)]
    happens(lambda: reader.blocks.issuperset(held), PATIENCE_S, pause=0.5)
    node.note("feed_audit", **{"pass": reader.number}, owed=owed, held=held)


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(200)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_feeds_under_faults(network, seed, format_5):
    net, load = set_up(network, seed, format_5)
    operator = Operator(net, load, seed)
    for _ in range(ROUNDS):
        operator.strike(FAULTS_S)
        recover(net)
        confirmed = list(load.confirmed)
        time.sleep(3)
        in_parallel(lambda reader: audit(reader, confirmed, load), load.readers)
    [node.stop() for node in net.nodes]
    load.stop()
    print(f"faults: {dict(operator.counts)}")
    require(len(load.confirmed) >= 50, "the load has confirmed next to nothing")
