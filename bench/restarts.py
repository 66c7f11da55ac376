#!/usr/bin/env python3
"""Measures what a restart costs a proposer: its time to readiness, and the turns that it loses.

    bench/restarts.py target/release/swell

Each case has four validators on loopback, with slots of one second by the clock. The first
proposes in every slot. It publishes ten blocks of 1 MB, stops, and starts again at once.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parent.parent / "clients/python"))

from swell_client import Refused, Swell

VALIDATORS = 4
FIRST_PORT = 7400
BLOCKS = 10
BLOCK_BYTES = 1_000_000
LONGEST_S = 90.0


class Case(NamedTuple):
    name: str
    stop: signal.Signals = signal.SIGKILL
    loses_disk: bool = False
    peer_is_down: bool = False
    restarted: int = 1


CASES = [
    Case("clean stop", stop=signal.SIGTERM),
    Case("clean stop, new disk", stop=signal.SIGTERM, loses_disk=True),
    Case("kill"),
    Case("kill, a peer down", peer_is_down=True),
    Case("kill, new disk", loses_disk=True),
    Case("kill, new disk, a peer down", loses_disk=True, peer_is_down=True),
    Case("kill all", restarted=VALIDATORS),
]


def publish_after(proposer: Swell, last: int) -> int:
    """Tries in each slot after `last`, and returns the first whose block is certified."""
    deadline = time.monotonic() + LONGEST_S
    while time.monotonic() < deadline:
        slot = proposer.status()["slot"]
        try:
            if slot > last:
                proposer.publish(slot, os.urandom(BLOCK_BYTES))
                return slot
        except Refused:
            pass
        time.sleep(0.02)
    raise TimeoutError(f"no block was certified after slot {last}")


def measure(swell: str, case: Case, port: int, stack: ExitStack) -> str:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    settings = f"--validators {VALIDATORS} --port {port} --slot-ms 1000 --schedule 0".split()
    subprocess.run([swell, "init", "--out", folder, *settings], check=True, capture_output=True)
    homes = [folder / f"validator-{node}" for node in range(VALIDATORS)]

    def start(home: Path) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([swell, "run", "--log=error", "--config", home / "config.toml"])
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    processes = [start(home) for home in homes]
    proposer = stack.enter_context(Swell(f"127.0.0.1:{port}", homes[0] / "token", patience_s=0))
    proposer.wait_ready(LONGEST_S)
    last = 0
    for _ in range(BLOCKS):
        last = publish_after(proposer, last)

    stopped = processes[: case.restarted] + (processes[-1:] if case.peer_is_down else [])
    for process in stopped:
        process.send_signal(case.stop)
        process.wait()
    if case.loses_disk:
        shutil.rmtree(homes[0] / "data")
    began = time.monotonic()
    for home in homes[: case.restarted]:
        start(home)
    proposer.wait_alive(LONGEST_S)
    with ThreadPoolExecutor() as pool:
        resumed = pool.submit(publish_after, proposer, last)
        proposer.wait_ready(LONGEST_S)
        ready_s = time.monotonic() - began
        return f"{case.name:30}{ready_s:9.1f}{resumed.result() - last - 1:12}"


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)

    def run(nth: int) -> str:
        with ExitStack() as stack:
            return measure(sys.argv[1], CASES[nth], FIRST_PORT + nth * VALIDATORS, stack)

    print(f"{'case':30}{'ready, s':>9}{'lost turns':>12}")
    with ThreadPoolExecutor(len(CASES)) as pool:
        print(*pool.map(run, range(len(CASES))), sep="\n")


if __name__ == "__main__":
    main()
