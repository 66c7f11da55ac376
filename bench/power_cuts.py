#!/usr/bin/env python3
"""Loads validators on other machines while their power is cut, and judges what their clients saw.

    bench/power_cuts.py load --hosts a:7500,b:7500,... --net net --seconds 200 record.jsonl
    bench/power_cuts.py check record.jsonl

`load` runs on a machine that keeps its power. It calls each validator's `--api-tls`, whose
certificate is net/tls.crt. It publishes and streams in every turn, supplies blocks, follows every
node's events, and offers other bytes for recent turns. If the chain tells the slots, it holds the
slot while a node is down, so that the node can be asked to sign its last turns again.

Whoever has the machines cuts the power and starts the nodes. To show what a disk has kept, start
its node *alone*: with `--listen` on loopback, and `--api-tls` 100 ports higher. `load` then reads
back all that the node has confirmed, newest first. Do that with every node once the load is over.
"""

import argparse
import contextlib
import hashlib
import http.client
import json
import os
import random
import ssl
import sys
import threading
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
ALONE_PORT_OFFSET = 100
LEAST_BYTES, MOST_BYTES = 100, 1_500_000
STREAM_PARTS = 8
BROKEN_OFF = (OSError, http.client.HTTPException, json.JSONDecodeError)


def background(action: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=action, args=arguments, daemon=True)
    thread.start()
    return thread


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def draw_block() -> bytes:
    return os.urandom(int(LEAST_BYTES * (MOST_BYTES / LEAST_BYTES) ** random.random()))


def ranges(indexes: list[int]) -> list[list[int]]:
    spans: list[list[int]] = []
    for index in indexes:
        if spans and spans[-1][1] == index:
            spans[-1][1] += 1
        else:
            spans.append([index, index + 1])
    return spans


def members(spans: list[list[int]]) -> set[int]:
    return {index for first, end in spans for index in range(first, end)}


def confirmations(entry: Entry, keys: list[str]) -> Iterator[tuple[int, str, set[int]]]:
    """Yields each node that confirms a root in this entry, with the chunks that it names."""
    answer = entry.get("answer", {})
    if entry["op"] == "event" and answer["type"] == "custody":
        yield entry["node"], answer["root"], members(answer["receipt"]["chunks"])
    elif entry.get("status") not in (200, 201, 202):
        return
    elif entry["op"] == "supply":
        yield entry["node"], answer["root"], set()
    elif "certificate" in answer:
        for receipt in answer["certificate"]["receipts"]:
            yield keys.index(receipt["signer"]), answer["root"], members(receipt["chunks"])
    elif "aggregate" in answer:
        signers = int.from_bytes(bytes.fromhex(answer["aggregate"]["signers"]), "little")
        for node in range(len(keys)):
            if signers >> node & 1:
                yield node, answer["header"]["root"], set()


class Load:
    """The clients of one network."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.roster = tomllib.loads((options.net / "roster.toml").read_text())
        self.keys = [validator["key"] for validator in self.roster["epoch"][0]["validators"]]
        self.nodes = range(len(self.keys))
        self.hosts = [host.split(":") for host in options.hosts.split(",")]
        self.tokens = [(options.net / f"validator-{n}/token").read_text() for n in self.nodes]
        self.tls = ssl.create_default_context(cafile=options.net / "tls.crt")
        self.tls.check_hostname = False
        self.slot_s = self.roster["slot_ms"] / 1000
        self.end = time.time() + options.seconds
        self.record, self.lock = options.record.open("w", buffering=1), threading.Lock()
        self.confirmed: list[dict[str, None]] = [{} for _ in self.nodes]
        self.turns: list[list[int]] = [[] for _ in self.nodes]
        self.note({"op": "network", "keys": self.keys, "roster": self.roster})

    def note(self, entry: Entry) -> Entry:
        with self.lock:
            print(json.dumps({"t": time.time(), **entry}), file=self.record)
            for node, root, _ in confirmations(entry, self.keys):
                self.confirmed[node][root] = None
        return entry

    def connect(self, node: int, offset: int = 0) -> http.client.HTTPSConnection:
        name, port = self.hosts[node]
        return http.client.HTTPSConnection(name, int(port) + offset, timeout=8, context=self.tls)

    def headers(self, node: int) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[node].strip()}"}

    def paced(self, block: bytes) -> Iterator[bytes]:
        step = len(block) // STREAM_PARTS + 1
        for start in range(0, len(block), step):
            time.sleep(self.slot_s / STREAM_PARTS)
            yield block[start : start + step]

    def exchange(
        self, link: http.client.HTTPSConnection, op: str, node: int, path: str, body: bytes | None
    ) -> Entry:
        """Makes one call and records it. The status is 0 if the call broke off."""
        entry: Entry = {"op": op, "node": node, "path": path, "began": time.time(), "status": 0}
        if body:
            entry |= {"sent": digest(body), "sent_bytes": len(body)}
        with contextlib.suppress(*BROKEN_OFF):
            sent = self.paced(body) if body and "/stream" in path else body
            link.request("GET" if body is None else "POST", path, sent, self.headers(node))
            response = link.getresponse()
            data = response.read()
            if "json" not in response.getheader("Content-Type", ""):
                entry["got"] = digest(data)
            else:
                answer = entry["answer"] = json.loads(data)
                if op == "custody" and "chunks" in answer:
                    answer["chunks"] = ranges(answer["chunks"])
            entry["status"] = response.status
        return self.note(entry)

    def call(self, op: str, node: int, path: str, body: bytes | None = None) -> Entry:
        with contextlib.closing(self.connect(node)) as link:
            return self.exchange(link, op, node, path, body)

    def follow(self, node: int) -> None:
        while True:
            with contextlib.suppress(*BROKEN_OFF), contextlib.closing(self.connect(node)) as link:
                link.timeout = 2
                link.request("GET", "/v1/events", headers=self.headers(node))
                for line in link.getresponse():
                    if line.startswith(b"data:"):
                        self.note({"op": "event", "node": node, "answer": json.loads(line[5:])})
            time.sleep(0.1)

    def propose(self, node: int, slot: int) -> None:
        self.turns[node].append(slot)
        path = f"/v1/slots/{slot}/{random.choice(['block', 'block', 'stream'])}?wait=dispersed"
        if root := self.call("publish", node, path, draw_block()).get("answer", {}).get("root"):
            other = random.choice(self.nodes)
            self.call("get", other, f"/v1/blocks/{root}?timeout_ms=3000")
            self.call("certificate", other, f"/v1/blocks/{root}/certificate?timeout_ms=3000")

    def tempt(self, node: int) -> None:
        """Offers other bytes for the node's last turns, which it must refuse if it has signed."""
        while time.time() < self.end:
            slots = self.turns[node][-3:]
            time.sleep(0.25)
            for slot in reversed(slots):
                self.call("tempt", node, f"/v1/slots/{slot}/block", os.urandom(LEAST_BYTES))

    def supply(self, node: int) -> None:
        while time.time() < self.end:
            self.call("supply", node, "/v1/blocks", draw_block()[: MOST_BYTES // 8])
            time.sleep(random.uniform(0, 0.6))

    def read_back(self, node: int) -> None:
        """Reads from the node whenever it is alone, until it has given all after the load's end."""
        while True:
            is_last = time.time() > self.end
            link = self.connect(node, ALONE_PORT_OFFSET)
            with contextlib.suppress(*BROKEN_OFF), contextlib.closing(link):
                link.connect()
                self.exchange(link, "alone", node, "/v1/status", None)
                for root in reversed(list(self.confirmed[node])):
                    for op, suffix in ("custody", "/custody"), ("read", "?timeout_ms=100"):
                        path = f"/v1/blocks/{root}{suffix}"
                        if not self.exchange(link, op, node, path, None)["status"]:
                            raise ConnectionError
                self.note({"op": "read all", "node": node, "is_last": is_last})
                if is_last:
                    return
                time.sleep(3)
            time.sleep(0.2)

    def slots(self) -> Iterator[int]:
        slot, held_until = 0, 0.0
        while time.time() < self.end:
            time.sleep(self.slot_s / 20)
            if genesis_ms := self.roster.get("genesis_unix_ms"):
                if (now := int((time.time() - genesis_ms / 1000) / self.slot_s)) > slot:
                    slot = now
                    # An early block's slot is still open when its proposer has restarted.
                    yield slot + 3
                continue
            is_held = time.time() < held_until
            slot += not is_held
            codes = [self.call("tell", n, f"/v1/slots/{slot}", b"")["status"] for n in self.nodes]
            if not all(codes):
                held_until = time.time() + 5
            if not is_held:
                yield slot
            time.sleep(self.slot_s)

    def run(self) -> None:
        for node in self.nodes:
            for client in self.follow, self.tempt, self.supply:
                background(client, node)
        readers = [background(self.read_back, node) for node in self.nodes]
        schedule, count = (self.roster["epoch"][0][it] for it in ("schedule", "proposers_per_slot"))
        for slot in self.slots():
            for turn in range(slot * count, (slot + 1) * count):
                background(self.propose, schedule[turn % len(schedule)], slot)
        for reader in readers:
            reader.join()


def check(path: Path) -> bool:
    """Prints what was checked and what was broken, and says whether all held."""
    entries: list[Entry] = [json.loads(line) for line in path.open() if line.endswith("\n")]
    keys = entries[0]["keys"]
    offered = {entry["sent"] for entry in entries if "sent" in entry}
    digests: dict[str, str] = {}
    owed: dict[tuple[int, str], set[int]] = defaultdict(set)
    signed: dict[tuple[str, int], set[str]] = defaultdict(set)
    counts: Counter[str] = Counter()
    broken: dict[str, list[object]] = defaultdict(list)
    for entry in entries:
        op, status, answer = entry["op"], entry.get("status"), entry.get("answer", {})
        outcome = answer.get("error") or answer.get("type") or status
        counts[f"{op}{' stream' * ('/stream' in entry.get('path', ''))}: {outcome}"] += 1
        for node, root, chunks in confirmations(entry, keys):
            owed[node, root] |= chunks
        if "sent" in entry and "root" in answer and "error" not in answer:
            digests[answer["root"]] = entry["sent"]
            if op != "supply":
                signed[keys[entry["node"]], answer["slot"]].add(answer["root"])
        if outcome == "announced":
            signed[answer["proposer"], answer["slot"]].add(answer["root"])
        elif outcome == "equivocation":
            broken["equivocation reported"].append(entry)
        elif op == "alone" and answer.get("connections"):
            broken["not alone"].append(entry)
        elif op in ("get", "read", "custody") and status:
            root = entry["path"].split("/")[3].split("?")[0]
            if op == "custody":
                if status != 200 or not owed[entry["node"], root] <= members(answer["chunks"]):
                    broken["confirmed chunks not listed"].append(entry)
            elif status == 200:
                if entry["got"] not in ([digests[root]] if root in digests else offered):
                    broken["wrong bytes"].append(entry)
            elif op == "read":
                broken["confirmed block not returned"].append(entry)
    broken["signed twice"] = [turn for turn in signed.items() if len(turn[1]) > 1]
    finished = {entry["node"] for entry in entries if entry.get("is_last")}
    broken["not read to the end"] = [node for node in range(len(keys)) if node not in finished]
    print(", ".join(f"{name} x {count}" for name, count in sorted(counts.items())))
    print(f"{len(owed)} confirmations by a node of a root, and {len(signed)} signed turns")
    for name, cases in broken.items():
        if cases:
            print(f"BROKEN, {name}: {len(cases)}, such as {cases[0]}")
    return not any(broken.values())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    load = commands.add_parser("load")
    load.add_argument("--hosts", required=True, help="each validator's NAME:PORT, with commas")
    load.add_argument(
        "--net", type=Path, required=True, help="from `swell init --schedule --proposers-per-slot`"
    )
    load.add_argument("--seconds", type=float, default=200, help="under the retention")
    for command in load, commands.add_parser("check"):
        command.add_argument("record", type=Path)
    options = parser.parse_args()
    if options.command == "check":
        sys.exit(not check(options.record))
    Load(options).run()


if __name__ == "__main__":
    main()
