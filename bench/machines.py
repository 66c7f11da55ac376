#!/usr/bin/env python3
"""Times blocks on separate machines, with one production validator on each.

    swell init --validators 3 --out net         # once; only its keys are used
    bench/machines.py run --hosts a,b,c --index 0 --start UNIX_TIME --seed 1 --out DIR     # on each
    bench/machines.py report DIR...             # anywhere, with every host's DIR

Caps, delays and loss are made outside, by whoever has the machines, and no rates are declared. The
hosts share only these arguments. The seed gives the turns and every block's bytes, so each host
knows what it must receive, and learns the roots from its own validator. A block's time runs from
the start of the publish call until the receiver's client has read the last byte.

With --ahead, blocks are made of items, as in scenarios/ahead.toml. They reach their proposer evenly
over the slot before, it sends them ahead, and the block has them in another order.

To change links just before their owners' turns, name the turns with --proposers: slot S begins at
the start plus S slots, and the first block is in the first slot after the warm-up. Give `report`
a file of the changes that were made, and it says which came before each block.

Clocks need only agree within a second. Each host measures its own against the first host's, before
and after the blocks, which assumes that a path takes equally long in both directions.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import math
import random
import re
import resource
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path
from statistics import mean, median

DEFAULT_PORT = 7400
# The first host tells the time on the UDP port this far above its validator's.
CLOCK_PORT_OFFSET = 1000
# The quickest of these exchanges is used, since it has met the least queueing.
CLOCK_EXCHANGES = 20
CLOCK_SPAN_S = 4
# A block that takes longer than this is undelivered.
PATIENCE_S = 18
# Making and comparing blocks takes CPU, so it waits for this part of a slot to pass.
QUIET_PART = 0.7
# Items have log-normal sizes, and the proposer sends what it has this often, but for the last time.
ITEM_MEDIAN_BYTES, ITEM_SIGMA, ITEM_MAX_BYTES = 250, 1, 128 * 1024
AHEAD_EVERY_S = 0.25
LENGTH = struct.Struct("!I")
# What a host's validator is asked for in each slot, of its metrics.
TRAFFIC = re.compile(r"^swell_(sent|received)_bytes_total\S* (\S+)$", re.MULTILINE)


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def background(action, *arguments):
    threading.Thread(target=action, args=arguments, daemon=True).start()


def tell_time(listener):
    while True:
        question, asker = listener.recvfrom(8)
        listener.sendto(question + struct.pack("!d", time.time()), asker)


def measure_clock(reference):
    """What to add to this host's clock to get the reference's, or None if that did not answer."""
    samples, end = [], time.time() + CLOCK_SPAN_S
    with socket.socket(type=socket.SOCK_DGRAM) as asker:
        asker.settimeout(0.5)
        while len(samples) < CLOCK_EXCHANGES and time.time() < end:
            time.sleep(random.uniform(0, CLOCK_SPAN_S / CLOCK_EXCHANGES / 2))
            with contextlib.suppress(OSError, struct.error):
                asker.sendto(struct.pack("!d", time.time()), reference)
                asked, told = struct.unpack("!dd", asker.recv(16))
                now = time.time()
                samples.append({"t": now, "rtt_s": now - asked, "add_s": told - (asked + now) / 2})
    return min(samples, key=lambda sample: sample["rtt_s"], default=None)


class Host:
    """One machine's validator, its client, and the record of what they did."""

    def __init__(self, options, record):
        self.options, self.record, self.lock = options, record, threading.Lock()
        places = [host.partition(":") for host in options.hosts.split(",")]
        self.addresses = [(name, int(port or DEFAULT_PORT)) for name, _, port in places]
        name, self.port = self.addresses[options.index]
        self.interface = name if name.startswith("127.") else "0.0.0.0"
        first = math.ceil(options.warm_up_s / options.slot_s)
        self.slots = range(first, first + options.blocks)
        turns = random.Random(options.seed)
        self.schedule = [turns.randrange(len(places)) for _ in range(self.slots.stop)]
        for slot, proposer in zip(self.slots, itertools.cycle(options.proposers or [])):
            self.schedule[slot] = proposer
        self.token = random.SystemRandom().randbytes(16).hex()

    def note(self, kind, **fields):
        with self.lock:
            print(json.dumps({"kind": kind, **fields}), file=self.record, flush=True)

    def time_of(self, slot):
        return self.options.start + slot * self.options.slot_s

    def parts(self, slot):
        """A block's items, each behind its length, or all its bytes if it has no items."""
        left = round(self.options.size_mb * 1e6)
        draws, parts = random.Random(f"{self.options.seed} {slot}"), []
        while self.options.ahead and left > LENGTH.size:
            size = math.ceil(ITEM_MEDIAN_BYTES * draws.lognormvariate(0, ITEM_SIGMA))
            size = min(size, ITEM_MAX_BYTES, left - LENGTH.size)
            parts.append(LENGTH.pack(size) + draws.randbytes(size))
            left -= len(parts[-1])
        return parts or [draws.randbytes(left)]

    def roster(self):
        options = self.options
        made = tomllib.loads((options.keys / "roster.toml").read_text())
        keys = [validator["key"] for validator in made["epoch"][0]["validators"]]
        if len(keys) < len(self.addresses):
            sys.exit(f"{options.keys} has too few keys; make it again with more --validators")
        lines = [
            f'chain = "machines {options.start}"',
            f"genesis_unix_ms = {options.start * 1000}",
            f"slot_ms = {round(options.slot_s * 1000)}",
            f"max_block_bytes = {max(32_000_000, round(options.size_mb * 1e6))}",
            "[[epoch]]\nfirst_slot = 0",
            f'seed = "{random.Random(options.seed).randbytes(32).hex()}"',
            f"schedule = {self.schedule}",
        ]
        for index, (key, (name, port)) in enumerate(zip(keys, self.addresses)):
            lines.append(f'[[epoch.validators]]\nkey = "{key}"\naddress = "{name}:{port}"')
            lines.append("stake = 1")
            if rates := options.declare_mbps:
                mbps = rates[index % len(rates)]
                lines.append(f"up_mbps = {mbps}\ndown_mbps = {mbps}")
        return "\n".join(lines)

    def configure(self, home):
        key = self.options.keys / f"validator-{self.options.index}" / "key"
        config = {
            "roster": "roster.toml",
            "key_file": "key",
            "token_file": "token",
            "data_dir": "data",
            "listen": f"{self.interface}:{self.port}",
            "api": f"127.0.0.1:{self.port}",
        }
        files = {
            "roster.toml": self.roster(),
            "key": key.read_text(),
            "token": self.token,
            "config.toml": "\n".join(f'{name} = "{value}"' for name, value in config.items()),
        }
        for name, text in files.items():
            (home / name).touch(0o600)
            (home / name).write_text(text)
        return home / "config.toml"

    def call(self, path, body=None, timeout_s=PATIENCE_S + 5):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)
        headers = {"Authorization": f"Bearer {self.token}", "Connection": "close"}
        connection.request("GET" if body is None else "POST", path, body, headers)
        return connection.getresponse()

    def post(self, path, body):
        """Returns what went wrong, if anything did."""
        try:
            answer = self.call(path, body)
            text = answer.read().decode()
            return None if answer.status < 300 else f"{answer.status} {text}"
        except (OSError, http.client.HTTPException) as failure:
            return str(failure)

    def send_ahead(self, slot, items):
        rounds = round(self.options.slot_s / AHEAD_EVERY_S)
        for index in range(rounds - 1):
            body = b"".join(items[index::rounds])
            sleep_until(self.time_of(slot - 1 + (index + 1) / rounds))
            if error := self.post(f"/v1/slots/{slot}/ahead", body):
                self.note("refused", slot=slot, t=time.time(), error=error)

    def publish(self, slot):
        sleep_until(self.time_of(slot - (2 if self.options.ahead else 1) + QUIET_PART))
        parts = self.parts(slot)
        block = b"".join(parts)
        if self.options.ahead:
            background(self.send_ahead, slot, random.sample(parts, len(parts)))
        sleep_until(self.time_of(slot))
        self.note("publish", slot=slot, t=time.time())
        error = self.post(f"/v1/slots/{slot}/block?wait=dispersed", block)
        self.note("dispersed", slot=slot, t=time.time(), error=error)

    def fetch(self, slot, root):
        while time.time() < self.time_of(slot) + PATIENCE_S:
            with contextlib.suppress(OSError, http.client.HTTPException):
                answer = self.call(f"/v1/blocks/{root}?timeout_ms=2000")
                block, t = answer.read(), time.time()
                if answer.status in (200, 422):
                    sleep_until(self.time_of(slot + QUIET_PART))
                    is_right = block == b"".join(self.parts(slot))
                    return self.note("block", slot=slot, root=root, t=t, is_right=is_right)
            time.sleep(0.01)

    def follow(self):
        """Fetches each block as soon as the validator has seen its header."""
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in self.call("/v1/events", timeout_s=None):
                    event = json.loads(line[5:]) if line.startswith(b"data:") else {}
                    is_announced = event.get("type") == "announced" and event["slot"] in self.slots
                    if is_announced and self.schedule[event["slot"]] != self.options.index:
                        background(self.fetch, event["slot"], event["root"])
            time.sleep(0.1)

    def note_estimates(self, slot):
        with contextlib.suppress(OSError, http.client.HTTPException):
            status = json.load(self.call("/v1/status", timeout_s=2))
            names = "up_mbps", "down_mbps", "up_confidence", "down_confidence"
            self.note("estimates", slot=slot, **{name: status.get(name) for name in names})
            traffic = {"sent": 0, "received": 0}
            for way, count in TRAFFIC.findall(self.call("/metrics", timeout_s=2).read().decode()):
                traffic[way] += float(count)
            self.note("traffic", slot=slot, **traffic)

    def note_clock(self):
        name, port = self.addresses[0]
        if sample := measure_clock((name, port + CLOCK_PORT_OFFSET)):
            self.note("clock", **sample)

    def work(self):
        options = self.options
        turns = [(slot, self.schedule[slot]) for slot in self.slots]
        plan = {"hosts": len(self.addresses), "turns": turns, "block_bytes": options.size_mb * 1e6}
        self.note("plan", index=options.index, run=options.start, **plan)
        if options.index == 0:
            listener = socket.socket(type=socket.SOCK_DGRAM)
            listener.bind((self.interface, self.port + CLOCK_PORT_OFFSET))
            background(tell_time, listener)
        background(self.follow)
        for slot, proposer in turns:
            if proposer == options.index:
                background(self.publish, slot)
        sleep_until(self.time_of(self.slots.start - 2) - CLOCK_SPAN_S)
        self.note_clock()
        for slot in range(self.slots.start - 2, self.slots.stop):
            sleep_until(self.time_of(slot + QUIET_PART))
            self.note_estimates(slot)
        end = self.time_of(self.slots.stop - 1) + PATIENCE_S
        sleep_until(end - CLOCK_SPAN_S)
        self.note_clock()
        # A last fetch may be under way, here or at a host whose clock is behind.
        sleep_until(end + 3)


def run(options):
    """Runs this host's validator and its client, and writes record.jsonl and validator.log."""
    if time.time() > options.start + options.warm_up_s / 2:
        sys.exit("the start is long past; give a later --start, and the same at every host")
    options.out.mkdir(parents=True, exist_ok=True)
    with (
        (options.out / "record.jsonl").open("w") as record,
        (options.out / "validator.log").open("w") as log,
        tempfile.TemporaryDirectory(dir=options.disk) as home,
    ):
        host = Host(options, record)
        command = [options.swell, "run", "--config", host.configure(Path(home))]
        sleep_until(options.start)
        with subprocess.Popen(command, stderr=log) as validator:
            try:
                host.work()
                crashed = validator.poll() is not None
            finally:
                validator.terminate()
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        host.note("end", crashed=crashed, cpu_s=usage.ru_utime + usage.ru_stime)
    return f"the validator ended by itself; see {log.name}" if crashed else 0


class Record:
    """What one host wrote, with its times moved to the first host's clock."""

    def __init__(self, path):
        self.entries = [json.loads(line) for line in path.open() if line.endswith("\n")]
        (self.plan,) = self.all("plan")
        self.clocks = self.all("clock")
        if not self.clocks:
            sys.exit(f"{path} never heard the first host's clock; check its UDP port")

    def all(self, kind):
        return [entry for entry in self.entries if entry["kind"] == kind]

    def times(self, kind):
        first, last = self.clocks[0], self.clocks[-1]
        drift = (last["add_s"] - first["add_s"]) / (last["t"] - first["t"] or 1)
        return {
            entry["slot"]: entry["t"] + first["add_s"] + drift * (entry["t"] - first["t"])
            for entry in self.all(kind)
            if entry.get("is_right", True) and not entry.get("error")
        }


def percentile(times, share):
    return sorted(times)[math.ceil(share * len(times)) - 1]


def print_hosts(records):
    def rates(estimates):
        ways = [
            (estimates[f"{way}_mbps"], estimates[f"{way}_confidence"]) for way in ("up", "down")
        ]
        return " ".join(f"{mbps:7.1f} {confidence or '':<10}" for mbps, confidence in ways)

    print(f"\nhost  clock ms  cpu s  {'Mbps up and down: before the blocks':<39}and after them")
    for index, record in sorted(records.items()):
        estimates = record.all("estimates")[1:]
        shown = "  ".join(map(rates, estimates[:1] + estimates[-1:]))
        cpu_s = sum(end["cpu_s"] for end in record.all("end"))
        print(f"{index:4}  {-1000 * record.clocks[0]['add_s']:8.1f}  {cpu_s:5.1f}  {shown}")


def describe_uplink(record, slot, began, changes):
    """What a proposer believed shortly before its block, and the last change to its link."""
    before = [entry for entry in record.all("estimates") if entry["slot"] == slot - 1]
    text = "".join(f"{entry['up_mbps']:8.0f}" for entry in before)
    own = [(t, mbps) for t, host, mbps in changes if host == record.plan["index"] and t < began]
    return text + "".join(f"  to {mbps:g} Mbps, {began - t:.1f} s before" for t, mbps in own[-1:])


def print_traffic(records):
    """From the slot before the first items could go ahead, until the last block's slot."""
    plan = records[0].plan
    spans = [counts for record in records if (counts := record.all("traffic"))]
    for way in ("received", "sent") if spans else ():
        per_block = [(counts[-1][way] - counts[0][way]) / len(plan["turns"]) for counts in spans]
        times = [count / plan["block_bytes"] for count in per_block]
        print(f"by its own count a host {way} {mean(times):.2f}x a block, {max(times):.2f}x at most")


def report(options):
    """Merges the hosts' records. It fails if a block was wrong or missed, or a call or host failed."""
    found = [Record(path) for folder in options.folders for path in folder.rglob("record.jsonl")]
    records = {record.plan["index"]: record for record in found}
    if len({record.plan["run"] for record in found}) != 1 or len(records) != len(found):
        sys.exit("give the folders of exactly one run")
    plan = found[0].plan
    published, dispersed, arrived = (
        {index: record.times(kind) for index, record in records.items()}
        for kind in ("publish", "dispersed", "block")
    )
    lines = options.changes.read_text().splitlines() if options.changes else []
    changes = sorted(tuple(map(float, line.split())) for line in lines if line.strip())
    print("slot  proposer    p50    max  certified  undelivered  believed  link last changed")
    pairs = []
    for slot, proposer in plan["turns"]:
        began = published.get(proposer, {}).get(slot)

        def took(times, host):
            return times.get(host, {}).get(slot, math.inf) - began if began else math.inf

        times = [took(arrived, host) for host in range(plan["hosts"]) if host != proposer]
        pairs += times
        uplink = describe_uplink(records[proposer], slot, began, changes) if began else ""
        print(
            f"{slot:4}  {proposer:8}  {median(times):5.2f}  {max(times):5.2f}  "
            f"{took(dispersed, proposer):9.2f}  {times.count(math.inf):11}  {uplink}"
        )
    print_hosts(records)
    print()
    print_traffic(found)
    refused = [entry["error"] for record in found for entry in record.all("refused")]
    if refused:
        print(f"{len(refused)} calls to send ahead failed, such as: {refused[0]}")

    wrong = sum(not block["is_right"] for record in found for block in record.all("block"))
    finished = sum(not end["crashed"] for record in found for end in record.all("end"))
    moved_s = max(abs(r.clocks[-1]["add_s"] - r.clocks[0]["add_s"]) for r in found)
    undelivered = pairs.count(math.inf)
    p50, p99 = (percentile(pairs, share) for share in (0.5, 0.99))
    print(
        f"{len(pairs)} pairs: p50 {p50:.2f} s, p99 {p99:.2f} s,"
        f" max {max(pairs):.2f} s; {undelivered} undelivered, {wrong} wrong;"
        f" {finished} of {plan['hosts']} hosts finished;"
        f" clock offsets moved by {1000 * moved_s:.1f} ms at most"
    )
    return int(undelivered > 0 or wrong > 0 or len(refused) > 0 or finished < plan["hosts"])


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    sub = commands.add_parser("run", help=run.__doc__)
    sub.set_defaults(action=run)
    sub.add_argument("--hosts", required=True, help="NAME or NAME:PORT, with commas between")
    sub.add_argument("--index", type=int, required=True, help="this host's place in that list")
    sub.add_argument("--start", type=int, required=True, help="when all start, in Unix seconds")
    sub.add_argument("--seed", type=int, required=True)
    sub.add_argument("--out", type=Path, required=True, help="a folder for this host's record")
    sub.add_argument("--swell", default="target/release/swell")
    sub.add_argument("--keys", type=Path, default="net", help="what `swell init` wrote")
    sub.add_argument("--disk", help="where the data directory goes, for the length of the run")
    sub.add_argument("--blocks", type=int, default=20)
    sub.add_argument("--size-mb", type=float, default=16)
    sub.add_argument("--slot-s", type=float, default=6)
    sub.add_argument("--warm-up-s", type=float, default=30)
    sub.add_argument("--ahead", action="store_true", help="blocks of items that are sent ahead")
    sub.add_argument(
        "--proposers",
        type=lambda text: [int(index) for index in text.split(",")],
        help="the blocks' proposers, instead of drawing them; the list repeats over the blocks",
    )
    sub.add_argument(
        "--declare-mbps",
        type=lambda text: [float(mbps) for mbps in text.split(",")],
        help="rates for the roster, for a release that needs them; the list repeats over the hosts",
    )
    sub = commands.add_parser("report", help=report.__doc__)
    sub.set_defaults(action=report)
    sub.add_argument("folders", type=Path, nargs="+", help="searched for records at any depth")
    sub.add_argument("--changes", type=Path, help="lines of UNIX_TIME HOST_INDEX MBPS")
    options = parser.parse_args()
    return options.action(options)


if __name__ == "__main__":
    sys.exit(main())
