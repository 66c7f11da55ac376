"""The suite on separate machines: a load, a log of faults, and the same checker.

This starts no node and causes no fault. Whoever has the machines does both, by whatever means, and
says so with `note`: before a fault, and after a recovery. The load is told nothing, as a chain would
not be. Everything but `relay` runs on one machine that no fault touches, and so on one clock.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import history
import machine_promises
from main import report
from network import Network
from promises import PROMISES, PRUNED_SLOTS, p99
from trials.items import draw, listed, send_ahead

# A node's API is on loopback only. Its relay listens this many ports higher.
RELAY_OFFSET = 1000
# Every block goes from every node to one client, whose own link must not be what is measured.
SIZES = 50_000, 1_500_000
# Long enough to outlast any fault, so that a block is asked for again once it is owed.
ASK_FOR_SLOTS = 50
READERS = 16
# Each holds copies of the record, which is about 6 GB in memory after five minutes.
FORGERS = max(1, min(4, os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 34))
# The fields that each kind of note adds to the record.
NOTES = {
    "down": {"kind": "down", "how": "fault"},
    "up": {"kind": "up"},
    "emptied": {"kind": "damage", "how": "wiped"},
    "full": {"kind": "disk filled"},
    "mended": {"kind": "disk mended"},
}


def create(options):
    """Writes keys, configs and a roster, to be copied to every machine."""
    hosts = [host for host in options.hosts.split(",") for _ in range(options.per_host)]
    settings = {"validators": len(hosts), "out": options.net, "slot-ms": options.slot_ms}
    settings["retained-slots"] = history.CUSTODY_SLOTS
    flags = [f"--{name}={value}" for name, value in settings.items()]
    subprocess.run([options.swell, "init", "--mbps=100", *flags], check=True, capture_output=True)
    roster, remaining = options.net / "roster.toml", iter(hosts)
    roster.write_text(re.sub(r"127\.0\.0\.1", lambda _: next(remaining), roster.read_text()))
    for config in options.net.glob("*/config.toml"):
        config.write_text(config.read_text().replace('listen = "127.0.0.1', 'listen = "0.0.0.0'))


async def relay(options):
    """Lets the client reach this machine's APIs. Tokens travel in the clear: use a private network."""

    async def copy(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                writer.write(data)
                await writer.drain()

    async def serve(reader, writer):
        port = writer.get_extra_info("sockname")[1] - RELAY_OFFSET
        with contextlib.closing(writer), contextlib.suppress(OSError):
            from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy(reader, to_node), copy(from_node, writer))

    servers = [
        await asyncio.start_server(serve, "0.0.0.0", p + RELAY_OFFSET) for p in options.ports
    ]
    await servers[0].serve_forever()


@contextlib.asynccontextmanager
async def client(options, part):
    """Clients of every node, with a part of the record to themselves."""
    net = Network(None, options.out / "parts" / part, None, part)
    count = len(list(options.net.glob("validator-*")))
    net.attach([options.net / f"validator-{node}" / "config.toml" for node in range(count)])
    addresses = [v["address"].rpartition(":") for v in net.file["epoch"][0]["validators"]]
    net.apis = [f"http://{host}:{int(port) + RELAY_OFFSET}" for host, _, port in addresses]
    net.live = set(net.nodes)
    try:
        yield net
    finally:
        await net.close()


async def watch(net, node):
    """Follows a node's events. A machine that loses power closes nothing, so this also polls."""
    while True:
        following = net.background(net._follow(node, asyncio.Event()))
        with contextlib.suppress(TimeoutError):
            while not following.done():
                if (await asyncio.wait_for(net.call(node, "/v1/status"), 5))[0] != 200:
                    break
                await asyncio.sleep(1)
        following.cancel()
        await asyncio.sleep(0.5)


async def load(options):
    """Publishes in every slot, fetches everywhere, and samples old blocks, until SIGINT or SIGTERM."""
    stop, roots = asyncio.Event(), {}
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)

    async def keep_asking(node, root, slot):
        while await net.fetch(node, root) != 200 and net.slot() < slot + ASK_FOR_SLOTS:
            await asyncio.sleep(1)

    def make(slot):
        least, most = SIZES
        size = int(least * (most / least) ** net.random.random())
        if not options.ahead:
            return os.urandom(size)
        # A paused proposer may leave these calls hanging, which must not hold up the publish.
        early = draw(net, size * 0.9)
        net.background(send_ahead(net, slot, early))
        items = early + draw(net, size * 0.1)
        return listed(net.random.sample(items, len(items)))

    async def publish(slot, block):
        if answer := await net.publish(slot, block):
            roots[slot] = answer["root"]
            net.background(net.each(keep_asking, net.nodes, answer["root"], slot))
            await net.publish(slot, block, dispersed=True)

    async with client(options, "load") as net:
        await net.each(net.ready, net.nodes)
        for node in net.nodes:
            net.note("up", node=node)
            net.background(watch(net, node))
        coming = {}
        while not stop.is_set():
            slot, _ = await net.next_slot()
            net.background(publish(slot, coming.get(slot) or make(slot)))
            coming = {slot + 1: make(slot + 1)}
            for age in (2, net.random.randrange(3, 90), 98, PRUNED_SLOTS + 2):
                if root := roots.get(slot - age):
                    for node in net.random.sample(net.nodes, 4):
                        net.background(net.read_back(node, root))
                    if age < 90:
                        net.background(net.fetch(net.random.choice(net.nodes), root))
        net.note("end", load=os.getloadavg()[0])


async def note(options):
    """Records a fault that is about to be done, or a recovery that has been."""
    async with client(options, f"note-{time.time()}") as net:
        for node in options.nodes:
            if options.what == "up":
                await net._until_ok(node, "/healthz")
            net.note(**NOTES[options.what], node=node)


def merge(out, directory):
    """Joins the parts into one record. They may still be growing."""
    entries = [
        json.loads(line)
        for path in out.glob("parts/*/record.jsonl")
        for line in path.open()
        if line.endswith("\n")
    ]
    entries.sort(key=lambda entry: entry["t"])
    facts = next(entry for entry in entries if entry["kind"] == "network")
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "record.jsonl").open("w") as record:
        for entry in entries:
            if entry["kind"] != "network" or entry is facts:
                print(json.dumps(entry), file=record)
    if not (directory / "bodies").exists():
        (directory / "bodies").symlink_to((out / "parts/load/bodies").resolve())
    return history.History(directory, history.read(directory))


async def read_back(options):
    """Reads every chunk that a node has acknowledged and still owes. Cut it off first."""

    async def read(paths):
        for path in paths:
            await net.call(options.node, path)

    began = time.time()
    with tempfile.TemporaryDirectory() as scratch:
        h = merge(options.out, Path(scratch))
    # Oldest first, before their custody ends.
    paths = (
        f"/v1/blocks/{root}/chunks/{index}"
        for root in sorted(h.slot, key=h.slot.get)
        for index in h.owed(options.node, root, began, began)
    )
    async with client(options, f"read-back-{options.node}-{began}") as net:
        await net._until_ok(options.node, "/healthz")
        await net.each(read, [paths] * READERS)
        await net.call(options.node, "/v1/status")
        net.note("read back", node=options.node, began=began)


async def survey(options):
    """Asks every node for its custody of every block, old and new. Do it last, after a calm."""
    with tempfile.TemporaryDirectory() as scratch:
        roots = merge(options.out, Path(scratch)).slot
    async with client(options, f"survey-{time.time()}") as net:
        for root in roots:
            await net.each(net.custody, net.nodes, root)


def check(options):
    """Judges the record."""
    judged = options.out / "judged"
    h = merge(options.out, judged / "machines")
    if times := machine_promises.delivery_times(h):
        middle = times[len(times) // 2]
        print(
            f"{len(times)} pairs: p50 {middle:.2f} s, p99 {p99(times):.2f} s, max {times[-1]:.2f} s"
        )
    # The workers must inherit the checks that `machine_promises` added.
    with ProcessPoolExecutor(FORGERS, mp_context=get_context("fork")) as pool:
        return 0 if report(pool, judged, list(PROMISES)) else 1


def main():
    parser = argparse.ArgumentParser(prog="conformance/run machines", description=__doc__)
    parser.add_argument("--net", type=Path, default="net", help="keys, configs and the roster")
    parser.add_argument("--out", type=Path, default="runs/machines", help="the record")
    commands = parser.add_subparsers(required=True)

    def command(action):
        sub = commands.add_parser(action.__name__.replace("_", "-"), help=action.__doc__)
        sub.set_defaults(action=action)
        return sub

    sub = command(create)
    sub.add_argument("hosts", help="names or addresses, with commas between")
    sub.add_argument("--per-host", type=int, default=2)
    sub.add_argument("--slot-ms", type=int, default=2000)
    sub.add_argument("--swell", default="target/release/swell")
    command(relay).add_argument("ports", type=int, nargs="+", help="the APIs' own ports")
    command(load).add_argument("--ahead", action="store_true", help="send most of each block ahead")
    sub = command(note)
    sub.add_argument("what", choices=NOTES)
    sub.add_argument("nodes", type=int, nargs="+")
    command(read_back).add_argument("node", type=int)
    command(survey)
    command(check)
    options = parser.parse_args()
    result = options.action(options)
    return asyncio.run(result) if asyncio.iscoroutine(result) else result


if __name__ == "__main__":
    sys.exit(main())
