"""Uneven blocks fill capped, lossy links while faults strike, and one receiver is too slow.

    SEEDS=100-107 tests/run -n 2 -rP tests/random/test_full_links.py

Blocks are plain, compressible, made of known items or of items sent ahead, or streamed. After the
load, every node must give every certified block in its feed, though no client asks for it.
`--control` leaves out the random faults.
"""

import contextlib
import os
import random
import time
from collections import defaultdict
from pathlib import Path

import pytest

from regressions.followers.test_trees import add_strangers
from regressions.liars.test_lying_peers import assert_no_honest_ban
from rig import happens, require
from rig.feeds import FeedReader
from rig.load import Block, Chain, Load
from rig.nemesis import Nemesis
from rig.node import Node

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-1").split("-"))
COUNT, FAULTS_S, STALL_S, MOST_MB = 6, 70, 60, 600
# The load is about 2.4 Mbps.
SLOT_BYTES, SLOW_MBPS = 300_000, 2


class Mixture(Load):
    slot_bytes = SLOT_BYTES

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.readers, self.is_publishing, self._offered = {}, True, {}
        self.statuses, self.most_mb = defaultdict(list), defaultdict(int)

    def call(self, node):
        self.readers[node] = reader = FeedReader(node)
        self._repeat(lambda *_: reader.read(20, "raw"), node, 0.3)
        self._repeat(self._watch, node, 1)
        self._repeat(lambda *both: self.is_publishing and self._ask(*both), node, 1)
        self._repeat(lambda *both: self.is_publishing and self._read(*both), node, 2)
        for _ in range(3 * (node.key in self.chain.turns)):
            self._repeat(self._publish, node, 0.1)

    def _watch(self, node, _):
        pages = int(Path(f"/proc/{node.process.pid}/statm").read_text().split()[1])
        self.most_mb[node] = max(self.most_mb[node], pages >> 8)
        if status := node.call("/v1/status"):
            self.statuses[node].append(status.json)
            names = ("ready", "downlink_load", "leaves_out_blocks", "up_mbps", "down_mbps")
            node.note("status", **{name: status.json.get(name) for name in names})

    def _publish(self, node, draw):
        slot = self.chain.slot + 1
        is_turn = self.is_publishing and node.key in self.chain.proposers(slot)
        if not is_turn or self._offered.get(node, 0) >= slot:
            return
        self._offered[node] = slot
        size = 1 + int(min(draw.expovariate(1), 6) * self.slot_bytes / self.chain.per_slot)
        kind = draw.choice(("plain", "plain", "plain", "text", "known", "ahead", "stream"))
        items = [draw.randbytes(draw.choice((200, 5000))) for _ in range(size // 2600 + 1)]
        if kind == "text":
            items = [it.hex().encode() for it in items]
        elif kind == "known":
            for other in self.net.running:
                other.known([it for it in items if draw.random() < 0.9])
        elif kind == "ahead":
            items += [draw.randbytes(5000) for _ in range(90 * (draw.random() < 0.4))]
            node.ahead(slot, items)
        data = b"".join(it for it in items if draw.random() < 0.95)
        self.net.wait_for_slot(slot)
        query = {"wait": "dispersed", "timeout_ms": 5000}
        if kind == "stream" and data:
            reply = self._stream(node.open_stream(slot, **query), data, draw)
        else:
            reply = node.offer(slot, data, **query)
        if reply:
            self.signed.append(block := Block(reply.root, slot, node.key))
            self.confirmed.append(block)


class Weather(Nemesis):
    """Only one validator loses its disk, so each certified block keeps a holder."""

    def __init__(self, net, load, rates, seed):
        super().__init__(net, load, None, {it.key for it in net.nodes}, seed)
        self.rates, self.losers = rates, [self.draw.choice(net[-2:]), *net.nodes[COUNT:]]
        self.of_a_node = [self.kill, self.kill, self.pause, self.cut, self.deafen, self.wipe]
        self.of_a_node += [self.throttle, self.throttle, self.starve, self.fail_disk]
        self.of_all = [self.partition, self.lose]

    def wipe(self, node, *rest):
        (super().wipe if node in self.losers else self.kill)(node, *rest)

    def throttle(self, node, seconds, draw):
        node.host.cap(*(it / draw.choice((1, 5, 30)) for it in self.rates[node]))
        time.sleep(seconds)
        node.host.cap(*self.rates[node])

    def starve(self, node, seconds, _):
        for _ in range(int(seconds * 4)):
            self.pause(node, 0.2, None)
            time.sleep(0.05)


def set_up(network, seed):
    draw = random.Random(seed)
    per_slot, schedule = draw.choice((1, 2, 3)), list(range(COUNT - seed % 2))
    flags = ["--slot-ms", 1000, "--retained-slots", 1000, "--proposers-per-slot", per_slot]
    net = network(COUNT, *flags, *["--public"] * (seed // 2 % 2), hosts=True, schedule=schedule)
    net.add_follower(net[:2])
    net.add_follower(net[2:4])
    rates = {it: (draw.choice((8, 12, 40)), draw.choice((6, 10, 40))) for it in net.nodes}
    rates[net[COUNT - 1]] = (8, SLOW_MBPS)
    print(f"seed {seed}: {per_slot} a slot, {rates}")
    for node in net.nodes:
        node.flags = ["--coding-threads", 1]
        node.host.cap(*rates[node], queue_ms=draw.choice((20, 50, 200)))
    return net, Mixture(net, Chain(net, schedule, per_slot), seed), rates


def lacking(load):
    """Waits while any node gains a block. Gives the slots of certified blocks that each lacks."""

    def lacks():
        owed = set(load.confirmed)
        lists = {node: owed - it.blocks for node, it in load.readers.items()}
        return {node: sorted(it.slot for it in blocks) for node, blocks in lists.items() if blocks}

    began = time.time()
    print("lacking as the load ends:", {node: len(it) for node, it in lacks().items()})
    while (before := lacks()) and happens(lambda: lacks() != before, STALL_S, pause=0.5):
        pass
    print(f"the last came after {time.time() - began:.0f} s")
    return lacks()


def run(net, load, weather, trigger, then=lambda: None):
    nodes = weather.nodes
    net.wait_ready([it for it in nodes if it in net.validators], 90)
    for node in nodes:
        load.drive(node)
        load.call(node)
    with net.links.lose(load.seed % 3 * 2):
        time.sleep(15)
        weather.strike(FAULTS_S) if trigger else time.sleep(FAULTS_S)
        then()
        time.sleep(15)
    load.is_publishing = False
    time.sleep(7)
    lacks, began = lacking(load), time.time()
    happens(lambda: all(it.is_ready() for it in nodes), STALL_S, pause=0.5)
    unready = {str(it): said.json for it in nodes if not (said := it.readiness())}
    net.record.add("recovery", t=began, unready=unready)
    said = {it: sum(s["leaves_out_blocks"] for s in each) for it, each in load.statuses.items()}
    print(f"faults: {dict(weather.counts)}; certified: {len(set(load.confirmed))}")
    print(f"seconds of leaving out: {said}; MB: {dict(load.most_mb)}")
    print("rates:", {it: (s[-1]["up_mbps"], s[-1]["down_mbps"]) for it, s in load.statuses.items()})
    is_over = happens(lambda: not any(it.status()["leaves_out_blocks"] for it in nodes), 30)
    [node.stop() for node in nodes]
    load.stop()
    assert not lacks
    assert is_over, "a node says that it leaves out blocks, though none comes"
    assert max(load.most_mb.values()) < MOST_MB
    assert_no_honest_ban(nodes)
    require(len(load.confirmed) >= 20, "the load has confirmed next to nothing")


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_full_links_under_faults(network, seed, trigger):
    net, load, rates = set_up(network, seed)
    run(net.start(nodes=net.nodes), load, Weather(net, load, rates, seed), trigger)


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_ceilings_beside_liars(network, liar, seed, trigger):
    """The liar runs only on loopback, so ceilings stand for links. Liars have no turn."""
    schedule, per_slot = list(range(COUNT)), 1 + seed % 3
    flags = ["--slot-ms", 1000, "--retained-slots", 1000, "--proposers-per-slot", per_slot]
    net = network(COUNT + 2, *flags, schedule=schedule)
    honest = [*net[:COUNT], net.add_follower([net[0], net[COUNT]])]
    for node in honest:
        down = SLOW_MBPS if node is net[COUNT - 1] else 10
        node.flags = ["--coding-threads", 1, "--max-up-mbps", 12, "--max-down-mbps", down]
        node.start()
    liar(net[COUNT:][:1], 1200, "fuzz", seed + 1000, "words")
    liar(net[COUNT:][1:], 1200, "fuzz", seed, "words")
    load = Mixture(net, Chain(net, schedule, per_slot), seed)
    weather = Weather(net, load, {}, seed)
    weather.nodes, weather.losers = honest, honest[-2:]
    weather.of_a_node = [it for it in weather.of_a_node if it != weather.throttle]
    run(net, load, weather, trigger)


class Crowd(Weather):
    """The first two validators are the entry points. The first loses its disk at times."""

    def __init__(self, net, load, rates, seed):
        super().__init__(net, load, rates, seed)
        self.losers = [net[0], *net.nodes[4:]]
        self.of_a_node += [self.wipe, self.wipe]

    def lose_entry_points(self, how):
        """Gives the followers that stay ready for 30 s with no word from an upstream."""
        followers = self.net.nodes[4:]
        with contextlib.ExitStack() as stack:
            for node in self.net[:2]:
                stack.enter_context(how(node))
            happens(lambda: not any(it.is_ready() for it in followers), 30, pause=0.5)
            return [it for it in followers if it.is_ready()]


def lacks_when_ready(node, load):
    """Wipes a follower. Gives the slots of old certified blocks that it lacks when ready."""
    node.kill()
    node.disk.wipe()
    owed = [it for it in load.confirmed if it.slot < load.chain.slot - 20]
    assert happens(node.start().is_ready, 240, pause=0.02), node.readiness()
    return [it.slot for it in reversed(owed) if not node.custody(it.root)]


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(300)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_followers_with_no_place(network, seed, trigger):
    schedule, per_slot = [0, 1, 2, 3], 1 + seed % 3
    flags = ["--slot-ms", 1000, "--retained-slots", 1000, "--proposers-per-slot", per_slot]
    net = network(4, *flags, "--public", hosts=True, schedule=schedule)
    followers = add_strangers(net, net[:2], 6)
    rates = dict.fromkeys(net.nodes, (30, 30)) | {followers[-1]: (5, 5)}
    for node in net.nodes:
        node.flags = ["--coding-threads", 1, *["--other-followers", 0] * (node in net[:2])]
        node.host.cap(*rates[node])
    followers[0].flags += ["--trust-upstreams"]
    load = Mixture(net, Chain(net, schedule, per_slot), seed)
    load.slot_bytes, crowd = 60_000, Crowd(net, load, rates, seed)

    def then():
        ways = (Node.paused, lambda it: crowd._down(it, 0), lambda it: net.links.cut([it]))
        assert not crowd.lose_entry_points(ways[seed % 3])
        assert not lacks_when_ready(followers[1], load)

    run(net.start(nodes=net.nodes), load, crowd, trigger, then)


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("scarce", ["uplink", pytest.param("cpu", marks=pytest.mark.open)])
def test_a_scarce_resource_under_faults(network, seed, scarce, trigger):
    """Two uplinks must carry the load, or all nodes share one core."""
    is_cpu = scarce == "cpu"
    schedule = list(range(COUNT if is_cpu else 2))
    flags = ["--slot-ms", 1000, "--retained-slots", 1000, "--proposers-per-slot", 2]
    net = network(COUNT, *flags, hosts=True, schedule=schedule)
    load = Mixture(net, Chain(net, schedule, 2), seed)
    if is_cpu:
        rates, load.slot_bytes = dict.fromkeys(net, (1000, 1000)), 2_000_000
    else:
        rates = dict.fromkeys(net, (1, 20)) | dict.fromkeys((net[0], net[2]), (100, 100))
        rates[net[1]] = (10, 20)
    for node in net:
        node.prefix = ["taskset", "-c", max(os.sched_getaffinity(0))] * (is_cpu and trigger)
        node.host.cap(*rates[node])
    run(net.start(), load, Weather(net, load, rates, seed), trigger)
