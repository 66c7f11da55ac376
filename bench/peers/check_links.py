"""Shows that the links' delay is accurate under load, and is not what limits a transfer.

Some hosts send probes to each other, and nothing else, so that no queue adds to the delay. The
kernel stamps each probe as it arrives, and the stamp is compared with the plan: a measure that
does not rest on the delay line's own. The other hosts, in a ring, send bare UDP or TCP.

Run as a program, this file is one such host.
"""

import asyncio
import json
import socket
import struct
import sys
import threading
import time

from harness import SWELL, CpuMeter, Process, delay_s, kernel_setup, percentile

PORT = 5001
PROBERS, PROBE_EVERY_S = 4, 0.005
RAMP_S, MEASURE_S = 4, 3
PAYLOAD_BYTES, WIRE_BYTES, BATCH = 1448, 1514, 32
UDP_SEGMENT, SO_SNDBUFFORCE, SO_TIMESTAMPNS = 103, 32, 35
# The share of the caps at which each is sent. A block of full-blocks needs about 45% of them.
LOADS = {
    "idle": ("udp", 0),
    "UDP, 50%": ("udp", 0.5),
    "UDP, 95%": ("udp", 0.95),
    "TCP, 50%": ("tcp", 0.5),
    "TCP, 95%": ("tcp", 0.95),
}
BUFFER_BYTES = "4096 4194304 67108864"
TCP = {"tcp_congestion_control": "reno", "tcp_rmem": BUFFER_BYTES, "tcp_wmem": BUFFER_BYTES}


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def pace(send, bps):
    batch, due = bytes(BATCH * PAYLOAD_BYTES), time.monotonic()
    while bps:
        send(batch)
        # Time that was lost is not made up for, or TCP would do so after its slow start.
        due = max(due + BATCH * WIRE_BYTES * 8 / bps, time.monotonic() - 0.01)
        time.sleep(max(0, due - time.monotonic()))


def bound(kind):
    opened = socket.socket(type=kind)
    opened.bind(("", PORT))
    return opened


def probe(delays_s):
    link, errors_ms = bound(socket.SOCK_DGRAM), []
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)

    def send():
        while not time.sleep(PROBE_EVERY_S):
            for other in delays_s:
                link.sendto(struct.pack("q", time.time_ns()), (other, PORT))

    def receive():
        while True:
            sent, [(_, _, stamp)], _, (sender, _) = link.recvmsg(8, 64)
            seconds, nanoseconds = struct.unpack("qq", stamp)
            took_ns = seconds * 10**9 + nanoseconds - struct.unpack("q", sent)[0]
            errors_ms.append(took_ns / 1e6 - delays_s[sender] * 1e3)

    yield
    in_background(send)
    in_background(receive)
    yield
    errors_ms.clear()
    yield
    yield list(errors_ms)


def udp(to, bps):
    # Nobody reads. The devices count what arrives.
    link = bound(socket.SOCK_DGRAM)
    link.setsockopt(socket.SOL_UDP, UDP_SEGMENT, PAYLOAD_BYTES)
    link.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 24)
    yield
    in_background(pace, lambda batch: link.sendto(batch, (to, PORT)), bps)
    yield from [None, None, None]


def tcp(to, bps):
    (listener := bound(socket.SOCK_STREAM)).listen()

    def receive(link):
        room = bytearray(1 << 20)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1 << 16)
        while link.recv_into(room, len(room), socket.MSG_TRUNC):
            pass

    yield
    in_background(pace, socket.create_connection((to, PORT)).sendall, bps)
    in_background(receive, listener.accept()[0])
    yield from [None, None, None]


def be_host():
    """Each line of input moves the role on a step: listen, start, measure, report."""
    threading.excepthook = lambda _: None  # Others are ended first, and reset their connections.
    role, *arguments = json.loads(sys.argv[1])
    steps = {"probe": probe, "udp": udp, "tcp": tcp}[role](*arguments)
    for _ in sys.stdin:
        print(json.dumps(next(steps)), flush=True)


def roles(plan, addresses, kind, share):
    """Each host's role, and the rate that all the caps on the ring allow."""
    hosts = plan["validators"]
    rates = [host["link"]["up_bps"] for host in hosts]
    by_rate = sorted(range(len(hosts)), key=rates.__getitem__)
    probers, others = by_rate[:PROBERS], by_rate[PROBERS:]
    # Up the even places and down the odd ones, so that neighbours have like rates.
    ring = others[::2] + others[1::2][::-1]
    found, capacity_bps = {}, 0
    for host in probers:
        found[host] = [
            "probe",
            {addresses[o]: delay_s(plan, o, host) for o in probers if o != host},
        ]
    for host, to in zip(ring, ring[1:] + ring[:1], strict=True):
        capacity_bps += (bps := min(rates[host], rates[to]))
        found[host] = [kind, addresses[to], share * bps]
    return found, capacity_bps


async def measure(scenario_args, kind, share):
    """One row of the table that `compare.py` prints."""
    links, hosts = await Process.start(SWELL, "lend-links", *scenario_args), []

    async def ask(process, question):
        process.send(question)
        return await process.read()

    async def step():
        return await asyncio.gather(*(ask(host, "next") for host in hosts))

    try:
        lent = await links.read()
        found, capacity_bps = roles(lent["plan"], lent["addresses"], kind, share)
        script = " && ".join([*kernel_setup(dict(TCP)), 'exec "$@"'])
        for index, role in found.items():
            enter = ["nsenter", f"--net={lent['namespaces'][index]}", "sh", "-c", script, "sh"]
            hosts.append(await Process.start(*enter, sys.executable, __file__, json.dumps(role)))
        await step()
        await step()
        await asyncio.sleep(RAMP_S)
        await step()
        await ask(links, "delay")
        with (cpu := CpuMeter()):
            before, began = await ask(links, "traffic"), time.monotonic()
            await asyncio.sleep(MEASURE_S)
            after, took_s = await ask(links, "traffic"), time.monotonic() - began
        line = await ask(links, "delay")
        errors_ms = [error for errors in await step() for error in errors or []]
    finally:
        for process in [*hosts, links]:
            process.kill()
            process.child.wait()
    bps = sum(new[1] - old[1] for old, new in zip(before, after, strict=True)) * 8 / took_s
    errors = [min(errors_ms), *(percentile(errors_ms, share) for share in [0.5, 0.99, 1])]
    return {
        "Gbps": f"{bps / 1e9:.2f}",
        "of the caps": f"{bps / capacity_bps:.0%}",
        "probes' error, ms: least, p50, p99, most": ", ".join(f"{ms:.2f}" for ms in errors),
        "line's own p99": f"{line['late_p99_ms']:.1f}" if line else "",
        "dropped": str(line["dropped"]) if line else "",
        "line's cores": f"{line['cpu_s'] / took_s:.1f}" if line else "",
        "machine's CPU": f"{sum(cpu.shares) / len(cpu.shares):.0%}",
    }


if __name__ == "__main__":
    be_host()
