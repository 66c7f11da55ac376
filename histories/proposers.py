#!/usr/bin/env python3
"""Everybody proposes in every slot while validators are killed and wiped. The record is then checked.

    histories/proposers.py target/release/swell --seed 1

It checks what docs/proposers.md promises, and that no fault loses a certified block.
"""

import argparse
import hashlib
import json
import math
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from http.client import HTTPException
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "clients/python"))

from swell_client import Refused, Swell

SLOT_MS = 100
PATIENCE_S = 120
NO_ANSWER = (Refused, OSError, HTTPException)


@dataclass
class Block:
    """One attempt to publish, and what came of it."""

    slot: int
    proposer: int
    content: str
    sent_at: float
    root: str = ""
    certificate: str = ""
    certified_at: float = math.inf

    def data(self) -> bytes:
        length = random.Random(self.content).choice([0, 200, 2000, 20_000, 100_000])
        return hashlib.shake_128(self.content.encode()).digest(length)


class Network:
    """The processes, their clients, and the record."""

    def __init__(self, program: str, home: Path, size: int, port: int) -> None:
        self.program, self.homes = program, [home / f"validator-{v}" for v in range(size)]
        flags = f"--validators {size} --port {port} --slot-ms {SLOT_MS} --proposers-per-slot all"
        command = [program, "init", "--out", str(home), *flags.split()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.hasty, self.patient = (
            [
                Swell(f"127.0.0.1:{port + v}", folder / "token", patience_s=patience_s)
                for v, folder in enumerate(self.homes)
            ]
            for patience_s in (0, PATIENCE_S)
        )
        self.processes = [self.start(v) for v in range(size)]
        self.keys: list[str] = []
        self.blocks: list[Block] = []
        self.outages: list[tuple[int, float, float]] = []
        self.faults: list[str] = []
        self.refusals: set[str] = set()
        self.stop = threading.Event()

    def start(self, v: int) -> subprocess.Popen[bytes]:
        with open(self.homes[v] / "log", "a") as log:
            command = [self.program, "run", "--config", str(self.homes[v] / "config.toml")]
            return subprocess.Popen(command, stderr=log)

    def kill(self, v: int) -> None:
        self.processes[v].kill()
        self.processes[v].wait()

    def publish(self, v: int, slot: int, content: str, asker: int) -> None:
        block = Block(slot, v, content, time.monotonic())
        self.blocks.append(block)
        with suppress(*NO_ANSWER):
            block.root = self.hasty[v].publish(slot, block.data(), dispersed=False)["root"]
            certificate = self.hasty[asker].certificate(
                block.root, 2000, two_thirds=slot % 2 == 0, slot=slot, proposer=self.keys[v]
            )
            block.certificate, block.certified_at = certificate.hex(), time.monotonic()

    def propose(self, v: int, rng: random.Random) -> None:
        """Publishes in each slot, at times what others publish too, and has any node certify it."""
        last = -1
        with ThreadPoolExecutor(4) as pool:
            room = threading.Semaphore(4)
            while not self.stop.wait(SLOT_MS / 1000):
                with suppress(*NO_ANSWER):
                    slot = self.hasty[v].status()["slot"]
                    if slot > last and room.acquire(blocking=False):
                        content = f"{slot}" if rng.random() < 0.2 else f"{slot} {v}"
                        asker, last = rng.choice([v, rng.randrange(len(self.keys))]), slot
                        job = pool.submit(self.publish, v, slot, content, asker)
                        job.add_done_callback(lambda _: room.release())

    def strike(self, rng: random.Random) -> None:
        """Kills under a third at once, wipes some, and asks those to sign a certified slot again."""
        victims = rng.sample(range(len(self.keys)), (len(self.keys) - 1) // 3)
        for v in victims:
            self.kill(v)
        down_at = time.monotonic()
        time.sleep(rng.uniform(0, 2))
        wiped = [v for v in victims if rng.random() < 0.6]
        for v in victims:
            if v in wiped:
                shutil.rmtree(self.homes[v] / "data")
                for second_guard in self.homes[v].glob("signed-*"):
                    second_guard.unlink()
            self.outages.append((v, down_at, time.monotonic()))
            self.processes[v] = self.start(v)
        certified = [it for it in self.blocks if it.certified_at < down_at]
        for v in victims:
            for block in [it for it in certified if it.proposer == v][-1:]:
                self.sign_again(block)
        for v in victims:
            self.patient[v].wait_ready(PATIENCE_S)
            for root in {it.root for it in certified} if v in wiped else ():
                if not self.patient[v].custody(root)["chunks"]:
                    self.faults.append(f"node {v} is ready without its share of {root}")

    def sign_again(self, block: Block) -> None:
        """Asks from the node's first moment, since it soon refuses the slot for being old."""
        end = time.monotonic() + PATIENCE_S
        while time.monotonic() < end:
            try:
                self.hasty[block.proposer].publish(block.slot, b"other", dispersed=False)
                return self.faults.append(f"a slot was signed twice: {block}")
            except Refused as refusal:
                self.refusals.add(refusal.error)
                if refusal.error not in ("catching_up", "standby"):
                    return
            except NO_ANSWER:
                pass
            time.sleep(0.01)


def check_certificate(net: Network, block: Block, judge: Swell) -> Iterator[str]:
    shown = judge.verify_certificate(bytes.fromhex(block.certificate))
    named = (shown["slot"], shown["proposer"], shown["root"])
    if named != (block.slot, net.keys[block.proposer], block.root):
        yield "a certificate is for another block"
    if block.slot % 2 == 0 and 3 * shown["signed_stake"] <= 2 * shown["total_stake"]:
        yield "a certificate has less stake than was asked for"
    dead = [v for v, down, up in net.outages if down < block.sent_at and block.certified_at < up]
    if shown["signers"] > len(net.keys) - len(dead):
        yield "a certificate has more signers than were running"


def check_node(net: Network, v: int) -> list[str]:
    """What one node says of every slot, once the faults are over."""
    node, faults = net.patient[v], []
    by_slot = defaultdict(list)
    for block in net.blocks:
        by_slot[block.slot].append(block)
    for slot, blocks in by_slot.items():
        certified = [it for it in blocks if it.certificate]
        for block in certified:
            if node.get(block.root, 30_000, slot=slot) != block.data():
                faults.append(f"a certified block is lost or wrong: {block}")
            if slot % len(net.keys) == v:
                faults.extend(f"{it}: {block}" for it in check_certificate(net, block, node))
        listing = node.slot_blocks(slot)
        listed = {(it["proposer"], it["root"]) for it in listing["blocks"]}
        sent = {(net.keys[it.proposer], it.root) for it in blocks}
        if listing["proposers"] != net.keys:
            faults.append(f"slot {slot} has other proposers")
        if any(it["equivocated"] for it in listing["blocks"]):
            faults.append(f"an honest proposer of slot {slot} has signed two roots")
        # A publish that got no answer may have gone out.
        if any(it not in sent and (it[0], "") not in sent for it in listed):
            faults.append(f"slot {slot} lists a block that nobody published")
        if any((net.keys[it.proposer], it.root) not in listed for it in certified):
            faults.append(f"slot {slot} does not list a certified block")
    for block in [it for it in net.blocks if it.certificate][v::50]:
        proposer = net.keys[block.proposer]
        node.certificate(block.root, 30_000, two_thirds=True, slot=block.slot, proposer=proposer)
    return [f"node {v}: {fault}" for fault in faults]


def play(net: Network, seed: int, strikes: int) -> list[str]:
    for node in net.patient:
        node.wait_ready(PATIENCE_S)
        net.keys.append(node.status()["key"])
    size, rng = len(net.keys), random.Random(seed)
    with ThreadPoolExecutor(size) as pool:
        chains = [pool.submit(net.propose, v, random.Random(rng.random())) for v in range(size)]
        try:
            for _ in range(strikes):
                time.sleep(3)
                net.strike(rng)
        finally:
            net.stop.set()
        for chain in chains:
            chain.result()
        faults = [it for found in pool.map(check_node, [net] * size, range(size)) for it in found]
    faults += net.faults
    if not net.refusals & {"already_signed", "catching_up"}:
        faults.append(f"no node was asked to sign again in time: {net.refusals}")
    times = sorted(it.certified_at - it.sent_at for it in net.blocks if it.certificate)
    if len(times) < 10 * strikes:
        return [*faults, "too few blocks were certified for the record to show anything"]
    median_ms = 1000 * times[len(times) // 2]
    print(f"{len(times)} of {len(net.blocks)} attempts were certified, in {median_ms:.0f} ms (p50)")
    return faults


def main() -> int:
    parser = argparse.ArgumentParser(description="Checks several proposers under kills and wipes.")
    parser.add_argument("program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--strikes", type=int, default=4)
    parser.add_argument("--port", type=int, default=27400)
    args = parser.parse_args()
    home = Path(tempfile.mkdtemp(prefix="swell-proposers-"))
    net, faults = Network(args.program, home, args.nodes, args.port), ["the history did not finish"]
    try:
        faults = play(net, args.seed, args.strikes)
    finally:
        for v in range(args.nodes):
            net.kill(v)
        if faults:
            record = {"outages": net.outages, "blocks": [asdict(it) for it in net.blocks]}
            (home / "record.json").write_text(json.dumps(record))
            print(*faults[:20], f"{len(faults)} faults. The record is in {home}.", sep="\n")
        else:
            shutil.rmtree(home)
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())
