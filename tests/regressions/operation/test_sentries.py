"""A validator that may reach only its two sentries."""

import contextlib
import socket
import statistics

import pytest

from regressions.operation.test_moves import USE_HOSTS_FILE
from regressions.operation.test_paths import deliver, handshakes
from regressions.signing.test_clones_and_pauses import BOOT
from regressions.signing.twins import BY_CLOCK, begin, either_guard, race, signs_soon, wait_standby
from regressions.steps import in_a_loop
from rig import block, happens, require, until
from rig.hosts import Host, pose_as

SLOW_SLOTS = ("--slot-ms", 3000, "--schedule", 0)
FIRST_SENTRY_HOST = 100


class Sentry:
    def __init__(self, net, key, number):
        self.net, self.key, self.host = net, key, Host(net.sandbox, FIRST_SENTRY_HOST + number)
        self.port = 22000 + number
        self.address, self.log = f"{self.host.ip}:{self.port}", net.logs / f"sentry-{number}.log"
        self.prefix = []

    def start(self):
        words = [self.net.build, "sentry", "--listen", self.address, "--for", self.key]
        with open(self.log, "a") as log:
            self.process = self.net.sandbox.spawn(
                *self.host.prefix, *self.prefix, *words, stderr=log
            )

    def kill(self):
        self.process.kill()
        self.process.wait()


def set_address(net, node, address):
    entries = net.roster["epoch"][0]["validators"]
    next(it for it in entries if it["key"] == node.key)["address"] = address
    net.roster.set_epoch(validators=entries)


def confine(node, sentries):
    """Has a node use these sentries. The router drops its UDP to and from all others."""
    node.configure(sentries=[it.address for it in sentries])
    others = f"!= {{ {', '.join(it.host.ip for it in sentries)} }}"
    ends = (("saddr", "daddr"), ("daddr", "saddr"))
    rules = (f"ip {own} {node.host.ip} ip {far} {others} meta l4proto udp" for own, far in ends)
    node.network.links.drop(*rules)


def hide(net, node, start=True):
    sentries = [Sentry(net, node.key, 2 * node.number + nth) for nth in range(2)]
    set_address(net, node, sentries[0].address)
    confine(node, sentries)
    for sentry in sentries if start else []:
        sentry.start()
    return sentries


def wait_for_spare_paths(net, node):
    """Until each link of the node has a second path, at both of its ends."""

    def have_spares():
        counts = {it: it.status()["paths"]["with_spare"] for it in net}
        return counts[node] == len(counts) - 1 and all(counts.values())

    until(have_spares, 90, "the links have no second paths")


def capture(net, host):
    """The IP packets that the router has from a host, or sends it."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    net.sandbox.enter_context(tap).bind((host.device, 0))
    tap.setblocking(False)
    packets = []

    def read():
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (_, kind, *_) = tap.recvfrom(100)
                packets.extend([packet] * (kind == 0x800))

    in_a_loop(net, read, 0.01)
    return packets


def test_a_hidden_validator_takes_full_part_and_sends_only_to_its_sentries(network):
    """One peer cannot dial the sentries, and has a name that the validator cannot resolve."""
    net = network(5, "--slot-ms", 1000, "--schedule", "0,1", hosts=True)
    hidden, sentries = net[0], hide(net, net[0], start=False)
    names = net.logs / "hosts"
    names.write_text(f"{net[4].host.ip} far.test\n")
    set_address(net, net[4], f"far.test:{net[4].port}")
    dials = f"ip saddr {net[4].host.ip} ct direction original ip daddr"
    net.links.drop(*(f"{dials} {it.host.ip}" for it in sentries))
    net.links.behind_nat(net[3])
    for other in [*sentries, *net[1:]]:
        other.prefix = ["unshare", "-m", "sh", "-c", USE_HOSTS_FILE, names]
    sent, at_peer = capture(net, hidden.host), capture(net, net[1].host)
    for sentry in sentries:
        sentry.start()
    net.up()
    wait_for_spare_paths(net, hidden)
    deliver(net, 300_000)
    deliver(net, 300_000, proposer=net[1])
    assert hidden.metric("swell_sentries_serving") == 2
    said = hidden.swell("doctor").stdout
    assert all(f"{it.address} serves this node" in said for it in sentries)
    own, allowed = socket.inet_aton(hidden.host.ip), {it.host.ip for it in sentries}
    assert {socket.inet_ntoa(it[16:20]) for it in sent if it[12:16] == own} == allowed
    assert require(at_peer) and not any(own in (it[12:16], it[16:20]) for it in at_peer)
    assert not any(hidden.host.ip in str(node.status()) + node.log() for node in net[1:])


def test_links_outlast_either_sentry_and_junk_ends_there(network):
    net = network(4, *SLOW_SLOTS, hosts=True)
    sentries = hide(net, net[0])
    net.up()
    for sentry in sentries:
        wait_for_spare_paths(net, net[0])
        linked = handshakes(net)
        deliver(net, 1_000_000, sentry.kill)
        assert handshakes(net) == linked, "a link was lost"
        assert happens(lambda: net[0].metric("swell_sentries_serving") == 1, 30)
        assert f"{sentry.address}: it does not answer" in net[0].swell("doctor").stdout
        deliver(net, 1_000_000)
        sentry.start()
    until(lambda: net[0].metric("swell_sentries_serving") == 2, 30, "the sentry is not back")
    with socket.socket(type=socket.SOCK_DGRAM) as junk:
        strays = net[0].status()["counters"]["transport"]["dropped"]["stray"]

        def has_dropped():
            for first in range(0x40):
                junk.sendto(bytes([first]) + block(1000), (sentry.host.ip, sentry.port))
            return net[0].metric("swell_sentry_dropped_total") >= 2000

        assert happens(has_dropped, 60)
        assert net[0].status()["counters"]["transport"]["dropped"]["stray"] < strays + 200


def test_two_hidden_validators_find_each_other_and_a_sentry_for_another_key_refuses(network):
    net = network(4, "--slot-ms", 1000, "--schedule", "0,1", hosts=True)
    hide(net, net[1])
    sentries = hide(net, net[0], start=False)
    sentries[0].key = net[2].key
    for sentry in sentries:
        sentry.start()
    net.up()
    assert happens(lambda: len(net[0].status()["peers"]) == 3, 60)
    deliver(net, 300_000)
    assert "for another key" in net[0].swell("doctor").stdout


@pytest.mark.nightly
@pytest.mark.parametrize("victim", [0, 1])
def test_16_mb_are_on_time_when_a_sentry_is_killed_during_the_turn(network, victim):
    net = network(7, *SLOW_SLOTS, hosts=True)
    sentries = hide(net, net[0])
    for node in net:
        node.host.cap(500, 500)
    net.up()
    wait_for_spare_paths(net, net[0])
    calm = [deliver(net, 16_000_000) for _ in range(3)]
    took = deliver(net, 16_000_000, sentries[victim].kill)
    print(f"calm: {calm}; with the kill: {took}")
    assert took < 3


@pytest.mark.nightly
def test_16_mb_are_on_time_when_a_sentrys_link_loses_most_packets(network):
    """That is what a flood does to it."""
    net = network(7, *SLOW_SLOTS, hosts=True)
    sentries = hide(net, net[0])
    for node in net:
        node.host.cap(500, 500)
    net.up()
    wait_for_spare_paths(net, net[0])
    calm = [deliver(net, 16_000_000) for _ in range(3)]
    flooded = f"ip daddr {sentries[0].host.ip} numgen random mod 100 < 60"
    times = [deliver(net, 16_000_000, lambda: net.links.drop(flooded))]
    times.append(deliver(net, 16_000_000))
    print(f"calm: {calm}; flooded: {times}")
    assert max(times) < 3


@pytest.mark.nightly
@pytest.mark.quiet
def test_a_hidden_proposer_is_at_most_a_tenth_slower(network):
    net = network(7, *SLOW_SLOTS, hosts=True)
    for node in net:
        node.host.cap(200, 200)

    def median_time():
        net.up()
        times = [deliver(net, 16_000_000) for _ in range(8)]
        print(times)
        for node in net:
            node.stop()
        return statistics.median(times[3:])

    plain = median_time()
    hide(net, net[0])
    assert median_time() <= 1.1 * plain


@pytest.mark.second_signature
@either_guard
def test_twins_behind_the_same_sentries_sign_no_slot_twice_and_hand_over(network, guard):
    net = network(4, *BY_CLOCK, hosts=True)
    sentries = hide(net, net[0])
    begin(net, guard)
    spare = net.add_spare(net[0])
    confine(spare, sentries)
    wait_standby(spare.start())
    require(signs_soon(net[0], 30), "the active node does not sign")
    race([net[0], spare], 4)
    # Each process then reaches only one of the sentries.
    pairs = zip((net[0], spare), sentries, strict=True)
    with net.links.drop(*(f"ip saddr {a.host.ip} ip daddr {b.host.ip}" for a, b in pairs)):
        race([net[0], spare], 8)
    net[0].stop()
    assert signs_soon(spare, 90)


@pytest.mark.second_signature
def test_a_clone_that_takes_the_sentries_of_a_cut_off_original_signs_no_slot_twice(network):
    """Peers see both at one address, and both hosts have the same names."""
    net = network(4, *BY_CLOCK, hosts=True)
    sentries, listen = hide(net, net[0]), f"0.0.0.0:{net[0].port}"
    pose_as(net[0], f"{BOOT}0")
    net[0].configure(listen=listen)
    net.up()
    require(signs_soon(net[0], 30), "the original does not sign")
    with net[0].paused():
        copy = net.add_clone(net[0])
    confine(copy, sentries)
    pose_as(copy, f"{BOOT}0")
    copy.configure(listen=listen)
    with net.links.drop(f"ip saddr {net[0].host.ip} meta l4proto udp"):
        copy.start()
        race([net[0], copy], 25)
    race([net[0], copy], 8)
