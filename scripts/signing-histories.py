#!/usr/bin/env python3
"""Plays random histories of one validator's key on real nodes, and fails if it signs a slot twice.

Three hosts have the key. They start, stop, crash and pause, and their data directories are emptied,
restored from snapshots and copied from each other. The operator promotes any of them, rightly or
not. A client asks every host to sign other bytes in every slot. When the faults end, the last host
to have signed is promoted, and exactly one must sign again.
"""

import argparse
import collections
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

SLOT_S = 0.5
FAULTS = ["stop", "crash", "pause", "empty", "snapshot", "restore", "copy", "crash a peer"]
FAULTS += ["promote"]
# A promoted host waits up to 22 s for the lease of the last, and then for its evidence.
TAKEOVER_S = 32


class Host:
    """One `swell run` process, with its own port and folder."""

    def __init__(self, program: str, home: Path, port: int) -> None:
        self.home, self.port, self.data = home, port, home / "data"
        address = f"127.0.0.1:{port}"
        self.command = [program, "run", "--config", str(home / "config.toml")]
        self.command += ["--listen", address, "--api", address]
        self.headers = {"Authorization": "Bearer " + (home / "token").read_text().strip()}
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        if self.process is None:
            with (self.home / "log").open("a") as log:
                self.process = subprocess.Popen(self.command, stderr=log)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        if self.process is not None:
            assert self.process.poll() is None, f"{self.home} has exited by itself"
            self.process.send_signal(how)
            self.process.wait()
            self.process = None

    def pause(self, seconds: float) -> None:
        if self.process is not None:
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.process.send_signal(signal.SIGCONT)

    def post(self, path: str, body: bytes) -> bytes | None:
        """Returns the body of a success."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("POST", path, body, self.headers)
            reply = connection.getresponse()
            return reply.read() if reply.status < 300 else None
        return None


class History:
    """A network in which every slot is validator 0's."""

    def __init__(self, program: str, folder: Path, port: int, seed: int) -> None:
        self.random, self.snapshot = random.Random(seed), folder / "snapshot"
        size, self.is_told = self.random.choice([4, 7]), self.random.random() < 0.5
        init = [
            program,
            "init",
            "--validators",
            str(size),
            "--out",
            str(folder),
            "--port",
            str(port),
        ]
        init += ["--slot-ms", str(int(SLOT_S * 1000))] + ["--told-slots"] * self.is_told
        subprocess.run(init, check=True, capture_output=True)
        roster = folder / "roster.toml"
        roster.write_text(
            roster.read_text().replace("\nfirst_slot", "\nschedule = [0]\nfirst_slot")
        )
        genesis = re.search(r"genesis_unix_ms = (\d+)", roster.read_text())
        self.genesis = int(genesis[1]) / 1000 if genesis else time.time()
        for index in (size, size + 1):
            shutil.copytree(folder / "validator-0", folder / f"validator-{index}")
        self.hosts = [Host(program, folder / f"validator-{i}", port + i) for i in range(size + 2)]
        self.peers, self.twins = self.hosts[1:size], self.hosts[:1] + self.hosts[size:]
        self.signed: dict[int, dict[str, int]] = collections.defaultdict(dict)
        self.active = self.twins[0]
        self.is_over = threading.Event()

    def slot(self) -> int:
        return int((time.time() - self.genesis) / SLOT_S)

    def tell_slots(self, host: Host) -> None:
        while not self.is_over.wait(0.1):
            host.post(f"/v1/slots/{self.slot()}", b"")

    def publish(self, host: Host) -> None:
        while not self.is_over.wait(0.05):
            for slot in range(max(self.slot() - 2, 0), self.slot() + 2):
                if reply := host.post(f"/v1/slots/{slot}/block", os.urandom(20_000)):
                    self.signed[slot][json.loads(reply)["root"]] = host.port
                    self.active = host

    def fault(self) -> None:
        kind = self.random.choice(FAULTS)
        host, other = self.random.sample(self.twins, 2)
        if self.random.random() < 0.6 and other is not self.active:
            host = self.active
        if kind == "crash a peer":
            host = self.random.choice(self.peers)
        seconds, stays_down = self.random.uniform(0.2, 7), self.random.random() < 0.3
        print(f"  slot {self.slot()}: {kind}, port {host.port}", flush=True)
        if kind == "pause":
            host.pause(seconds)
            return
        if kind == "promote":
            host.post("/v1/promote", b"")
            return
        host.stop(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        # The second guard file would refuse by itself, and hide a fault in what peers remember.
        if kind in ("empty", "restore", "copy"):
            for second_guard in host.home.glob("signed-*"):
                second_guard.unlink()
        if kind == "empty":
            shutil.rmtree(host.data, ignore_errors=True)
        elif kind == "snapshot":
            replace(self.snapshot, host.data)
        elif kind in ("restore", "copy"):
            replace(host.data, self.snapshot if kind == "restore" else other.data)
        if host in self.peers or not stays_down:
            host.start()

    def play(self, seconds: float) -> bool:
        jobs: list[tuple[Callable[[Host], None], Host]] = [(self.publish, it) for it in self.twins]
        jobs += [(self.tell_slots, host) for host in self.hosts if self.is_told]
        threads = [threading.Thread(target=job, args=(host,)) for job, host in jobs]
        try:
            for host in self.hosts:
                host.start()
            for thread in threads:
                thread.start()
            while time.time() < self.genesis + seconds:
                time.sleep(self.random.uniform(0, 4))
                self.fault()
            for host in self.twins:
                host.start()
            time.sleep(2)
            self.active.post("/v1/promote", b"")
            time.sleep(TAKEOVER_S)
            calm = self.slot() + 2
            time.sleep(4)
            last = self.slot() - 1
        finally:
            self.is_over.set()
            for host in self.hosts:
                host.stop()
        for thread in threads:
            thread.join()
        twice = {
            slot: list(roots.values()) for slot, roots in self.signed.items() if len(roots) > 1
        }
        lost = [slot for slot in range(calm, last) if slot not in self.signed]
        signed = f"signed {len(self.signed)} of {last} slots"
        print(f"  {signed}; twice: {twice}; lost after the faults: {lost}")
        return not twice and not lost


def replace(target: Path, source: Path) -> None:
    """Copies a folder that may be changing, or be absent, as a careless operator would."""
    shutil.rmtree(target, ignore_errors=True)
    with contextlib.suppress(OSError):
        shutil.copytree(source, target)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--seconds", type=float, default=60, help="how long the faults go on")
    parser.add_argument("--port", type=int, default=23000, help="the first of nine ports")
    args = parser.parse_args()
    failures = 0
    for seed in args.seeds:
        folder = Path(tempfile.mkdtemp(prefix="swell-signing-"))
        history = History(os.environ.get("SWELL", "target/release/swell"), folder, args.port, seed)
        print(f"seed {seed}, slots {'told' if history.is_told else 'by the clock'}", flush=True)
        if history.play(args.seconds):
            shutil.rmtree(folder)
        else:
            print(f"FAILED: seed {seed}; the logs are in {folder}")
            failures += 1
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
