"""Nodes that move within an epoch, and say so with `--advertise`."""

import socket
import time

import pytest

from regressions.signing.twins import BY_CLOCK, begin, either_guard, race, signs_soon, wait_standby
from regressions.steps import crowd, in_a_loop, start_together
from rig import Node, block, happens, in_parallel, require, until
from rig.hosts import Loopback
from rig.load import Chain, Load
from rig.sandbox import run

FOUND_WITHIN_S = 10
USE_HOSTS_FILE = 'mount --bind "$0" /etc/hosts && exec "$@"'


def relocate(node, last_byte=9):
    """Gives a node's host another address, which the node will advertise."""
    host, new = node.host, node.host.ip.rpartition(".")[0] + f".{last_byte}"
    changes = f"""addr del {host.ip}/24 dev eth0
        addr add {new}/24 dev eth0
        route replace default via {host.router}"""
    run(*host.prefix, "ip", "-batch", "-", stdin=changes)
    host.ip = new
    node.configure(listen=node.address, advertise=[node.address])


def move(*nodes, last_byte=9):
    for node in nodes:
        node.stop()
        relocate(node, last_byte)
    start_together(nodes)


def links_of(node):
    """The address of each key that answers this node."""
    status = node.status()
    peers = [it for it in status["peers"] if not it["silent"]]
    upstreams = [it for it in status["upstreams"] if it["rtt_ms"] is not None]
    return {it["key"]: it["address"] for it in peers + upstreams}


def are_linked(nodes):
    """Whether each has a link to each other, at its present address."""
    return all(
        links_of(node).items() >= {it.key: it.address for it in nodes if it is not node}.items()
        for node in nodes
    )


def assert_found(condition):
    began = time.monotonic()
    assert happens(condition, FOUND_WITHIN_S, pause=0.1)
    print(f"found after {time.monotonic() - began:.1f} s")


def records(node):
    return node.status()["addresses"]


def wait_for_records(nodes, count):
    def are_held():
        return all((it["records"], it["unproven"]) == (count, 0) for it in map(records, nodes))

    until(are_held, 15, "the records have not spread")


def assert_carries_a_block(net, proposer, readers):
    net.wait_ready([proposer, *readers])
    data = block()
    root = proposer.publish(net.next_turn(proposer), data)
    assert all(node.get(root, 5000) == data for node in readers)


def test_most_validators_move_at_once_and_find_each_other(network):
    net = network(7, *BY_CLOCK, hosts=True).up()
    move(*net[:6])
    assert_found(lambda: are_linked(net[:]))
    assert_carries_a_block(net, net[0], net[1:])


def test_a_network_in_which_all_have_moved_starts_again_from_its_disks(network):
    net = network(4, *BY_CLOCK, hosts=True).up()
    for node in net:
        move(node)
        assert_found(lambda: are_linked(net[:]))
        until(lambda it=node: records(it)["sequence"], 10, f"{node} signs no record")
        time.sleep(1.5)
    wait_for_records(net, 3)
    time.sleep(1)
    for node in net:
        node.kill()
    start_together(net[:])
    assert_found(lambda: are_linked(net[:]))
    assert_carries_a_block(net, net[0], net[1:])


def test_an_empty_disk_with_a_slow_clock_replaces_its_record(network):
    net = network(5, *BY_CLOCK, hosts=True).up()
    net[1].stop()
    net[1].clock.skew(86_400)
    move(net[1])
    wait_for_records(net[2:], 1)
    old = records(net[1])["sequence"]
    require(old > (time.time() + 3600) * 1000, "the record's number is not of the future")
    net[1].kill()
    net[1].disk.wipe()
    net[1].clock.skew(0)
    move(net[0], net[1], last_byte=10)
    assert_found(lambda: are_linked(net[:]))
    assert happens(lambda: (records(net[1])["sequence"] or 0) > old, FOUND_WITHIN_S)


def test_a_node_that_stops_advertising_withdraws_its_record(network):
    net = network(4, *BY_CLOCK, hosts=True).up()
    move(net[0])
    wait_for_records(net[1:], 1)
    old = records(net[0])["sequence"]
    net[0].stop()
    net[0].disk.wipe()
    relocate(net[0], last_byte=2)
    net[0].configure(advertise=None)
    net[0].start()
    assert happens(lambda: (records(net[0])["sequence"] or 0) > old, FOUND_WITHIN_S)
    assert records(net[0])["advertised"] == []
    assert happens(lambda: records(net[1])["events"]["accepted"] == 2, FOUND_WITHIN_S)


@pytest.mark.parametrize("upstreams", [1, 2])
@pytest.mark.parametrize("has_crashed", [False, True])
def test_a_follower_finds_an_upstream_that_has_moved(network, upstreams, has_crashed):
    net = network(7, *BY_CLOCK, hosts=True)
    follower = net.add_follower([net[0], net[6]][:upstreams])
    net.up(nodes=net.nodes)
    if has_crashed:
        net[0].kill()
    move(*net[:4])
    assert_found(lambda: links_of(follower).get(net[0].key) == net[0].address)
    assert_carries_a_block(net, net[0], [follower])


def test_a_follower_finds_a_relay_that_has_moved(network):
    net = network(4, *BY_CLOCK, hosts=True)
    relay = net.add_follower(net[1:2])
    follower = net.add_follower([relay])
    net.up(nodes=net.nodes)
    move(relay)
    assert_found(lambda: links_of(follower).get(relay.key) == relay.address)
    assert_carries_a_block(net, net[0], [follower])


def test_validators_whose_dials_leave_from_another_port_are_found_by_probes(network):
    """Their routers forward the advertised port, and give their own dials other ones."""
    net = network(5, *BY_CLOCK, hosts=True).up()
    rule = f"udp sport {{ {net[0].port}, {net[1].port} }} snat to :30000-30999"
    chain = f"chain out {{ type nat hook postrouting priority 100; {rule}; }}"
    for node in net[:2]:
        node.stop()
        run(*node.host.prefix, "nft", "-f", "-", stdin=f"table ip router {{ {chain}; }}")
    move(*net[:2])
    assert_found(lambda: net[1].key in links_of(net[0]))
    assert sum(records(node)["events"]["probe_answered"] for node in net[2:]) >= 1


def test_a_record_cannot_aim_the_network_at_a_victim(network):
    net = network(7, *BY_CLOCK, hosts=True)
    follower = net.add_follower(net[:2])
    bystander = net.add_validator()
    # One socket on a host that runs no node, and one on the loopback of each honest node.
    victims = {}
    for node, ip in [(bystander, bystander.host.ip), *((it, "127.0.0.1") for it in net[1:])]:
        with node.host.entered():
            victims[node] = net.sandbox.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        victims[node].bind((ip, 9000))
        victims[node].setblocking(False)
    senders = {node: [] for node in victims}

    def listen():
        for node, victim in victims.items():
            try:
                while True:
                    senders[node].append(victim.recvfrom(2048)[1])
            except BlockingIOError:
                pass

    in_a_loop(net, listen, 0.02)
    net[0].configure(advertise=[f"{bystander.host.ip}:9000", "127.0.0.1:9000"])
    net.up(nodes=net[:6])
    until(lambda: all(records(it)["unproven"] == 1 for it in net[1:6]), 15, "no record came")
    net[0].kill()
    latecomers = [net[6], follower]
    net.start(nodes=latecomers)
    time.sleep(30)
    assert [records(it)["records"] for it in latecomers] == [0, 0], "the record was passed on"
    assert not any(senders[node] for node in net[1:]), "a loopback address was dialled"
    probes = set(require(senders[bystander], "no probe came"))
    print(f"{len(senders[bystander])} datagrams in {len(probes)} probes")
    assert {ip for ip, _ in probes} <= {node.host.ip for node in net[1:6]}
    assert len(probes) <= 5 * 4 and len(senders[bystander]) <= 12 * len(probes)


@pytest.mark.second_signature
@either_guard
def test_a_spare_signs_no_record_and_no_block_while_its_twin_moves(network, guard):
    net = begin(network(5, *BY_CLOCK, hosts=True), guard)
    move(net[0])
    wait_for_records(net[1:], 1)
    spare = net.add_spare(net[0])
    spare.configure(advertise=[spare.address])
    wait_standby(spare.start())
    assert race([net[0], spare], 5) == {net[0]}
    assert records(spare)["events"]["signed"] == 0
    assert [records(node)["events"]["accepted"] for node in net[1:]] == [1] * 4
    # A clean stop hands the key to the spare, which peers that have moved too must then find.
    net[0].stop()
    move(net[1], net[2])
    assert_found(lambda: are_linked([spare, *net[1:]]))
    assert signs_soon(spare, 30)
    move(net[0], last_byte=10)
    race([net[0], spare], 8)
    assert records(net[0])["events"]["signed"] == 0


@pytest.mark.second_signature
@pytest.mark.parametrize("is_split", [False, True])
def test_a_copy_that_starts_at_a_new_address_beside_the_original_signs_no_slot_twice(
    network, is_split
):
    net = network(5, *BY_CLOCK, hosts=True)
    for node in net:
        node.configure(advertise=[node.address])
    net.up()
    require(signs_soon(net[0], 10), "the original does not sign")
    with net[0].paused():
        copy = net.add_clone(net[0])
    copy.configure(advertise=[copy.address])
    if is_split:
        net.links.cut([net[0]], net[2:])
    copy.start()
    require(race([net[0], copy], 28), "neither process signs")
    net.links.heal()
    assert race([net[0], copy], 8)


@pytest.mark.under_load
@pytest.mark.seconds(60)
def test_validators_move_under_load(network):
    turns = list(range(5))
    net = network(5, "--slot-ms", 600, hosts=True, schedule=turns)
    follower = net.add_follower(net[:1])
    load = Load(net, Chain(net, turns, 1), seed=0)
    net.up("--coding-threads", 1, nodes=net.nodes)
    for node in net.nodes:
        load.drive(node)
        load.call(node)
    for last_byte, movers in enumerate([net[:3], net[3:], net[:4], net[2:]], start=9):
        time.sleep(4)
        movers[0].kill()
        move(*movers, last_byte=last_byte)
        assert_found(lambda: are_linked(net[:]) and net[0].key in links_of(follower))
    net.wait_ready(net.nodes)
    load.stop()
    for root, _, _ in require(load.confirmed)[::5]:
        assert all(happens(lambda it=it, root=root: it.fetch(root), 30) for it in net.nodes)


def test_doctor_looks_for_each_node_where_it_now_is(network):
    net = network(4, *BY_CLOCK, hosts=True).up()
    move(net[0], net[1])
    wait_for_records(net[2:], 2)
    until(lambda: are_linked(net[:]) and net[0].is_ready(), 20, "the nodes do not meet")
    time.sleep(1)
    said = net[0].swell("doctor").stdout
    assert "3 of 3 answer" in said and f"{net[0].address} leads to this node" in said
    assert "WARN  address" not in said and "WARN  peers" not in said
    assert net[0].metric("swell_advertised_addresses") == 1
    assert net[2].metric('swell_address_events_total{event="accepted"}') == 2

    net[0].restart("--advertise", f"{net[0].host.ip}:9,127.0.0.1:9").wait_ready()
    until(lambda: records(net[2])["unproven"] == 1, 10, "no new record came")
    said = net[0].swell("doctor").stdout
    assert f"{net[0].host.ip}:9 does not lead to this node" in said
    assert "127.0.0.1:9 is not public" in said
    assert "1 peers have answered at none" in net[2].swell("doctor").stdout
    net[0].stop()
    assert not net[0].try_start("--advertise", "0.0.0.0:9")
    assert "is only for listening" in net[0].log()


def test_running_nodes_whose_names_get_other_addresses_find_each_other(network):
    net = network(4, *BY_CLOCK, hosts=True)
    names = net.sandbox.folder / "hosts"

    def publish_names():
        names.write_text("".join(f"{node.host.ip} node{node.number}\n" for node in net))

    def use_name(node):
        node.configure(listen=f"0.0.0.0:{node.port}", advertise=[f"node{node.number}:{node.port}"])

    publish_names()
    for node in net:
        use_name(node)
        node.prefix = ["unshare", "-m", "sh", "-c", USE_HOSTS_FILE, names]
    wait_for_records(net.up(), 3)
    for node in net[:3]:
        relocate(node)
    publish_names()
    assert_found(lambda: are_linked(net[:]))
    assert_carries_a_block(net, net[0], net[1:])


@pytest.mark.crowd
@pytest.mark.nightly
@pytest.mark.seconds(120)
def test_most_of_a_set_that_is_too_large_to_link_to_all_moves(network):
    net = crowd(network, 140, "--slot-ms", 6000, "--schedule", 0, bls=False)
    start_together(net[:])
    net.wait_ready(seconds=180)
    movers = net[:90]
    in_parallel(Node.stop, movers)
    for node in movers:
        node.host = Loopback()
        node.host.ip = "127.0.1.1"
        node.configure(listen=node.address, advertise=[node.address])
    start_together(movers)
    began = time.monotonic()
    assert happens(lambda: all(node.is_ready() for node in net), 120, pause=0.5)
    print(f"all are ready after {time.monotonic() - began:.1f} s")
    assert all(set(links_of(node)) & {it.key for it in movers} for node in movers)
    assert_carries_a_block(net, net[0], net[1:])
