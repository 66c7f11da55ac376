"""A network takes a release with one more feature, and gives it up again, one node at a time."""

import threading

import pytest

from rig import background, block, happens, in_parallel, until

DEADLINE_MS = 2000
BLOCKS_AT_EACH_STAGE = 4


class Load:
    """Publishes in each turn of a steady validator, and has every steady node get the block.

    A node is steady unless it is between the start of its restart and its readiness.
    """

    def __init__(self, net):
        self.net, self.blocks, self.faults = net, {}, []
        self.restarts = dict.fromkeys(net.nodes, 0)  # Odd during a restart.
        self.ending = threading.Event()
        self.thread = background(self.run)

    def run(self):
        while not self.ending.is_set():
            slot = self.net.slot() + 1
            proposer = self.net.proposer(slot)
            self.net.wait_for_slot(slot)
            self.carry(slot, proposer, dict(self.restarts))

    def carry(self, slot, proposer, before):
        def is_steady(node):
            return before[node] % 2 == 0 and self.restarts[node] == before[node]

        if not is_steady(proposer):
            return
        data = block(1_000_000)
        signed = proposer.offer(slot, data)
        if not signed:
            self.faults += [f"{proposer} refused slot {slot}: {signed}"] * is_steady(proposer)
            return
        readers = [node for node in self.net.nodes if is_steady(node)]
        replies = in_parallel(lambda node: node.fetch(signed.root, DEADLINE_MS), readers)
        for node, reply in zip(readers, replies, strict=True):
            if reply.body != data and is_steady(node) and is_steady(proposer):
                self.faults.append(f"{node} lacks the block of slot {slot}: {reply}")
        if is_steady(proposer) or any(reply.body == data for reply in replies):
            self.blocks[signed.root] = data

    def roll(self, node, build):
        """Restarts a node, and waits for some blocks."""
        self.restarts[node] += 1
        node.restart(build=build).wait_ready()
        self.restarts[node] += 1
        goal = len(self.blocks) + BLOCKS_AT_EACH_STAGE
        assert happens(lambda: len(self.blocks) >= goal or self.faults, 60), "no block is carried"
        assert not self.faults

    def end(self):
        self.ending.set()
        self.thread.result()
        assert not self.faults


def dropped(node, reason):
    return node.status()["counters"]["dropped"][reason]


def agreed(node):
    return node.status()["counters"]["incidents"]["rehearsal"]


def check_new_messages(node, is_upgraded):
    """A peer sends them on a timer, so a link that has only just opened has yet to carry any."""
    assert happens(lambda: dropped(node, "unknown_message") > 0, 2)
    assert happens(lambda: dropped(node, "unknown_section") > 0, 2)
    assert not is_upgraded or happens(lambda: agreed(node) > 0, 2)


def peers_of(node):
    status = node.status()
    return {it["key"]: it for it in status["peers"] + status["upstreams"]}


def check_stage(net, upgraded):
    """Each node sees the others as they are, skips only what is new to it, and blames none."""
    for node in net.nodes:
        counters, seen = node.status()["counters"], peers_of(node)
        assert not any(counters["offences"].values()), f"{node}: {counters['offences']}"
        others = [other for other in net if other.key in seen]
        assert len(others) >= 2
        for other in others:
            name = "rehearsal" if node in upgraded else "bit-63"
            assert seen[other.key]["features"] == ["claims"] + [name] * (other in upgraded)
            assert seen[other.key]["address"] == other.address
            assert seen[other.key]["build"].startswith("0.")
        if any(other in upgraded for other in others):
            check_new_messages(node, node in upgraded)
        if node in upgraded:
            assert agreed(node) == 0 or upgraded != {net[0]}


@pytest.mark.seconds(60)
def test_a_network_under_load_rolls_to_one_more_feature_and_back(network, swell, rehearsal):
    net = network(5, "--slot-ms", 400, "--retained-slots", 2000)
    follower = net.add_follower(net[0:3])
    net.up(nodes=net.nodes)
    load, upgraded = Load(net), set()
    try:
        # The follower meets upstreams of both builds, on each of its own builds.
        order = [net[0], follower, *net[1:]]
        for build in (rehearsal, swell):
            for node in order:
                load.roll(node, build)
                upgraded ^= {node}
                until(lambda: all(it["build"] for it in peers_of(follower).values()), 10, "no link")
                check_stage(net, upgraded)
    finally:
        load.end()

    for node in net.nodes:
        assert [root for root, data in load.blocks.items() if node.get(root, 10_000) != data] == []


def test_status_shows_each_peers_address_build_and_features(network, rehearsal):
    net = network(3)
    net[1].build = rehearsal
    net.up()
    assert happens(lambda: "bit-63" in net[0].swell("status", "--peers").stdout, 10)
    rows = [row.split() for row in net[0].swell("status", "--peers").stdout.splitlines()]
    for peer, features in ((net[1], "claims,bit-63"), (net[2], "claims")):
        address, build, shown = next(it for it in rows if it[:1] == [peer.key[:12]])[4:7]
        assert (address, shown) == (peer.address, features)
        assert f'version="{build}"' in peer.log() or f"version={build}" in peer.log()


def test_a_node_of_wire_4_is_named_as_such(network, swell, format_5):
    net = network(3, build=format_5)
    net.start(nodes=net[1:])
    node = net[0].start(build=swell)
    metric = 'swell_transport_dropped_total{reason="no_common_version"}'
    assert happens(lambda: node.metric(metric) > 0 and net[1].metric(metric) > 0, 20)
    assert happens(lambda: "speaks none of our wire versions" in node.log(), 5)
    assert "no wire version in common" in node.swell("doctor").stdout
