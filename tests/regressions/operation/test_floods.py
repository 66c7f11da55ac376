"""Junk, replays and forged handshakes, which the case's own router sends to one of its nodes.

With `tests/run -n 0 -s -m nightly`, this file prints each kind's CPU time, and times blocks at half
of a gigabit link's rate, or at `$FLOOD_MBPS`. The full rate of short packets needs 12 quiet cores.
"""

import contextlib
import json
import multiprocessing
import os
import random
import socket
import struct
import time
from pathlib import Path

import pytest

from regressions.operation.test_paths import deliver, handshakes
from rig import happens, require, until
from rig.sandbox import run

FLAGS = ("--slot-ms", 2000, "--schedule", 0)
# The headers, the checksum and the gap between frames.
WIRE_OVERHEAD_BYTES = 38
IPV4 = 0x800


def packet(source, node, payload):
    """An IP packet to a node, from any address."""
    ips = socket.inet_aton(source[0]) + socket.inet_aton(node.host.ip)
    header = struct.pack("!BBHIBBH", 0x45, 0, 28 + len(payload), 0, 64, 17, 0) + ips
    checksum = 0xFFFF - (sum(struct.unpack("!10H", header)) % 0xFFFF or 0xFFFF)
    udp = struct.pack("!4H", source[1], node.port, 8 + len(payload), 0)
    return header[:10] + struct.pack("!H", checksum) + ips + udp + payload


@contextlib.contextmanager
def recording(node):
    """Gives a list that is then filled with the source and payload of what the node was sent."""
    heard = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 25)  # SO_RCVBUFFORCE
        tap.bind((node.host.device, 0))
        tap.setblocking(False)
        yield heard
        with contextlib.suppress(BlockingIOError):
            while data := tap.recv(2000):
                if data[9] == socket.IPPROTO_UDP and socket.inet_ntoa(data[16:20]) == node.host.ip:
                    source = socket.inet_ntoa(data[12:16]), int.from_bytes(data[20:22], "big")
                    heard.append((source, data[28:]))


def floods(node, heard):
    """Each kind's packets. The forged addresses are of a network that the router discards."""
    draw = random.Random(1)
    sealed = require([it for it in heard if it[1][0] < 0x40 and len(it[1]) > 1000], "no burst came")
    quic = require([it for it in heard if it[1][0] & 0xC0 == 0x40], "no packet of QUIC's came")
    first = next(data for _, data in heard if data[0] & 0xF0 == 0xC0 and data[5] == 20)

    def anybody():
        return f"10.99.{draw.randrange(256)}.{draw.randrange(1, 255)}", draw.randrange(1024, 65536)

    def spoilt(source, data):
        return source, data[:-16] + draw.randbytes(16)

    kinds = {
        "short junk": lambda: (anybody(), draw.randbytes(50)),
        "long junk": lambda: (anybody(), draw.randbytes(1400)),
        "unknown connections": lambda: (anybody(), b"\x41" + draw.randbytes(1399)),
        "junk from a peer's address": lambda: (draw.choice(quic)[0], draw.randbytes(1400)),
        "forged bursts": lambda: spoilt(*draw.choice(sealed)),
        "replayed bursts": lambda: draw.choice(sealed),
        "replayed QUIC": lambda: draw.choice(quic),
        "forged handshakes": lambda: (anybody(), first[:6] + draw.randbytes(20) + first[26:]),
        "replayed handshakes": lambda: (anybody(), first),
    }
    drawn = {name: [make() for _ in range(4096)] for name, make in kinds.items()}
    return {name: [packet(a, node, b) for a, b in each] for name, each in drawn.items()}


def send(device, mac, packets, per_s, has_ended):
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as link:
        to, began, sent = (device, IPV4, 0, 0, mac), time.monotonic(), 0
        while not has_ended.is_set():
            due = int((time.monotonic() - began) * per_s)
            # A sender that has fallen behind does not make up for it in one burst.
            for nth in range(max(sent, due - int(per_s / 200) - 1), due):
                with contextlib.suppress(OSError):
                    link.sendto(packets[nth % len(packets)], to)
            sent = due
            time.sleep(0.0005)


@contextlib.contextmanager
def flooding(node, packets, per_s):
    shown = json.loads(run(*node.host.prefix, "ip", "-j", "link", "show", "eth0"))
    mac, count = bytes.fromhex(shown[0]["address"].replace(":", "")), 1 + int(per_s // 100_000)
    context = multiprocessing.get_context("fork")
    has_ended = context.Event()
    arguments = (node.host.device, mac, packets, per_s / count, has_ended)
    senders = [context.Process(target=send, args=arguments, daemon=True) for _ in range(count)]
    for sender in senders:
        sender.start()
    try:
        yield
    finally:
        has_ended.set()
        for sender in senders:
            sender.join()


def prepare(network):
    """Four nodes, and the floods for node 1, made from what that has been sent."""
    net = network(4, *FLAGS, hosts=True)
    run("ip", "route", "add", "blackhole", "10.99.0.0/16")
    with recording(net[1]) as heard:
        net.up()
        net[2].swell("doctor")
        net[2].restart()
        for _ in range(3):
            deliver(net, 2_000_000)
    return net, floods(net[1], heard)


def received(node):
    return node.status()["counters"]["transport"]["received_datagrams"]


def cpu_seconds(node):
    threads = Path(f"/proc/{node.process.pid}/task").glob("*/schedstat")
    return sum(int(it.read_text().split()[0]) for it in threads) / 1e9


def test_no_flood_ends_a_link_or_gets_a_peer_banned(network):
    net, kinds = prepare(network)
    mixed = [it for each in zip(*kinds.values(), strict=True) for it in each]
    linked, before = handshakes(net), received(net[1])
    with flooding(net[1], mixed, 5000):
        until(lambda: received(net[1]) > before + 10_000, 60, "the flood does not arrive")
        deliver(net, 1_000_000)
        assert handshakes(net) == linked, "a link was lost"
        net[3].restart()
        assert happens(lambda: len(net[1].status()["peers"]) == 3 and net[3].is_ready(), 60)
    assert not any(net[1].status()["counters"]["offences"].values())


@pytest.mark.nightly
def test_the_doctor_names_a_flood_only_while_it_lasts(network):
    net, kinds = prepare(network)

    def is_named():
        return "belong to no link" in net[1].swell("doctor").stdout

    assert not is_named()
    for kind in "short junk", "forged handshakes":
        with flooding(net[1], kinds[kind], 30_000):
            assert happens(is_named, 60), kind
        assert happens(lambda: not is_named(), 60), kind


@pytest.mark.nightly
def test_the_cost_of_each_kind_of_packet(network):
    """At 12 us, half of a gigabit link in handshakes would take over half of a core."""
    net, kinds = prepare(network)
    costs = {}
    for name, packets in kinds.items():
        with flooding(net[1], packets, 45_000):
            time.sleep(1)
            before = cpu_seconds(net[1]), received(net[1])
            time.sleep(3)
            costs[name] = 1e6 * (cpu_seconds(net[1]) - before[0]) / (received(net[1]) - before[1])
        print(f"{name}: {costs[name]:.1f} us, at {(received(net[1]) - before[1]) // 3} a second")
    assert max(costs.values()) < 12


@pytest.mark.nightly
@pytest.mark.parametrize("is_short", [False, pytest.param(True, marks=pytest.mark.open)])
def test_blocks_are_on_time_in_each_flood(network, is_short):
    net, kinds = prepare(network)
    kinds = {name: it for name, it in kinds.items() if (name == "short junk") == is_short}
    mbps, times = float(os.environ.get("FLOOD_MBPS", 500)), {}
    print(f"no flood: {deliver(net, 16_000_000):.2f} s")
    for name, packets in kinds.items():
        wire_bytes = WIRE_OVERHEAD_BYTES + sum(map(len, packets)) / len(packets)
        per_s = mbps * 1e6 / 8 / wire_bytes
        with flooding(net[1], packets, per_s):
            began, before = time.monotonic(), received(net[1])
            times[name] = max(deliver(net, 16_000_000) for _ in range(2))
            share = (received(net[1]) - before) / (time.monotonic() - began) / per_s
        print(f"{name}: {times[name]:.2f} s; the node read {share:.0%} of the flood's rate")
        print(f"its socket has dropped {net[1].metric('swell_socket_dropped_total'):.0f}")
    assert max(times.values()) < 2
