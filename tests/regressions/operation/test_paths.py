"""Nodes with a backbone and a public link, which advertise both addresses."""

import contextlib
import json
import time

import pytest

from regressions.signing.twins import BY_CLOCK, begin, either_guard, race, signs_soon, wait_standby
from rig import block, happens, in_parallel, require, until
from rig.sandbox import run


def backbone_address(node):
    return f"10.88.0.{node.number + 1}:{node.port}"


def join_backbone(nodes):
    """Gives each host a second link, and has its node prefer that."""
    if "backbone" not in run("ip", "link"):
        run("ip", "-batch", "-", stdin="link add backbone type bridge\nlink set backbone up")
    for node in nodes:
        device = f"bone{node.number}"
        outside = f"""link add {device} type veth peer name eth1 netns {node.host.namespace}
            link set {device} master backbone up"""
        inside = f"addr add 10.88.0.{node.number + 1}/24 dev eth1\nlink set eth1 up"
        run("ip", "-batch", "-", stdin=outside)
        run(*node.host.prefix, "ip", "-batch", "-", stdin=inside)
        advertised = [backbone_address(node), node.address]
        node.configure(listen=f"0.0.0.0:{node.port}", advertise=advertised)


@contextlib.contextmanager
def backbone_cut(nodes):
    """The hosts see no change of their links, and get no error."""
    for node in nodes:
        run("ip", "link", "set", f"bone{node.number}", "nomaster")
    yield
    for node in nodes:
        run("ip", "link", "set", f"bone{node.number}", "master", "backbone")


def sent_bytes(nodes, device):
    shown = (run(*it.host.prefix, "ip", "-s", "-j", "link", "show", device) for it in nodes)
    return sum(json.loads(it)[0]["stats64"]["tx"]["bytes"] for it in shown)


def are_on_backbone(nodes):
    def is_settled(node):
        status = node.status()
        used = {it["key"]: it["address"] for it in status["peers"]}
        wanted = {it.key: backbone_address(it) for it in nodes if it is not node}
        return used.items() >= wanted.items() and status["paths"]["with_spare"] >= len(wanted)

    return all(map(is_settled, nodes))


def two_links(network, count, *flags):
    net = network(count, *flags, hosts=True)
    join_backbone(net)
    net.up()
    until(lambda: are_on_backbone(net[:]), 90, "the links have not moved to the backbone")
    return net


def handshakes(nodes):
    return [node.status()["counters"]["transport"]["handshakes"] for node in nodes]


def deliver(net, size, meanwhile=lambda: None, proposer=None):
    """Publishes a block, by default at node 0. Returns the seconds from the first call until the
    last node has had it, so a refused turn counts as delay."""
    net.wait_ready()
    proposer, data = proposer or net[0], block(size)
    slot, began = net.next_turn(proposer), time.monotonic()
    while not (reply := proposer.offer(slot, data, wait=None)):
        assert time.monotonic() - began < 90, reply
        data, slot = block(size), net.next_turn(proposer)
    meanwhile()
    assert all(in_parallel(lambda node: node.get(reply.root, 30_000) == data, net))
    return time.monotonic() - began


def test_links_prefer_the_backbone_outlast_its_failure_and_return(network):
    net = two_links(network, 4, "--slot-ms", 3000, "--schedule", 0)

    def carries_a_block():
        before = sent_bytes(net, "eth1")
        deliver(net, 1_000_000)
        return sent_bytes(net, "eth1") - before > 2_500_000

    assert happens(carries_a_block, 60)
    linked = handshakes(net)
    with backbone_cut(net):
        assert happens(lambda: all(it.status()["paths"]["on_fallback"] == 3 for it in net), 60)
        deliver(net, 1_000_000)
        assert net[0].metric('swell_path_events_total{kind="failed_over"}') >= 3
        assert "preferred path has failed" in net[0].swell("doctor").stdout
    assert happens(lambda: are_on_backbone(net[:]), 90)
    assert handshakes(net) == linked, "a link was lost"


def test_a_node_that_restarts_while_its_backbone_is_cut_is_linked_again(network):
    net = two_links(network, 4, *BY_CLOCK)
    with backbone_cut(net[:1]):
        net[0].kill()
        net[0].start()
        assert signs_soon(net[0], 90)
    assert happens(lambda: are_on_backbone(net[:]), 120)


@pytest.mark.nightly
@pytest.mark.parametrize(("size", "limit_s"), [(1_000_000, 2), (16_000_000, 3)])
@pytest.mark.parametrize("cut", ["all", "the proposer"])
def test_a_block_is_on_time_when_the_backbone_fails_beneath_it(network, size, limit_s, cut):
    net = two_links(network, 4, "--slot-ms", 3000, "--schedule", 0)
    calm = [deliver(net, size) for _ in range(2)]
    with contextlib.ExitStack() as stack:
        nodes = net[:] if cut == "all" else net[:1]
        times = [deliver(net, size, lambda: stack.enter_context(backbone_cut(nodes)))]
        times.append(deliver(net, size))
    until(lambda: are_on_backbone(net[:]), 90, "the links have not returned")
    with backbone_cut(nodes):
        times.append(deliver(net, size))
    print(f"calm: {calm}; cut during a block, the next block, cut before a block: {times}")
    assert max(times) < limit_s


@pytest.mark.second_signature
@either_guard
def test_a_spare_signs_nothing_while_its_twins_links_change_their_paths(network, guard):
    net = network(4, *BY_CLOCK, hosts=True)
    spare = net.add_spare(net[0])
    join_backbone(net.nodes)
    begin(net, guard)
    until(lambda: are_on_backbone(net[:]), 90, "the links have not moved to the backbone")
    wait_standby(spare.start())
    require(signs_soon(net[0], 30), "the active node does not sign")
    with backbone_cut(net[:1]):
        race([net[0], spare], 6)
    race([net[0], spare], 4)


@pytest.mark.second_signature
def test_a_copy_that_takes_one_of_two_addresses_signs_no_slot_twice(network):
    """The original keeps its public link, and its backbone address leads to the copy."""
    net = two_links(network, 4, *BY_CLOCK)
    require(signs_soon(net[0], 30), "the original does not sign")
    with net[0].paused():
        copy = net.add_clone(net[0])
    join_backbone([copy])
    ip = backbone_address(net[0]).partition(":")[0]
    with backbone_cut(net[:1]):
        changes = f"addr flush dev eth1\naddr add {ip}/24 dev eth1"
        run(*copy.host.prefix, "ip", "-batch", "-", stdin=changes)
        for node in net[1:]:
            run(*node.host.prefix, "ip", "neigh", "flush", "all")
        copy.configure(listen=f"0.0.0.0:{net[0].port}", advertise=[backbone_address(net[0])])
        copy.start()
        race([net[0], copy], 25)
