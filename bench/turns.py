#!/usr/bin/env python3
"""Times a proposer's turn on a chain that tells each slot as soon as the last one is certified.

    bench/turns.py target/release/swell --validators 4 --bytes 2000 --turns 300

A turn lasts from the publish call until its certificate, over HTTP or through `swell publish`.
Block lengths vary around the given one. Each block is got at another validator and compared.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path

FIRST_PORT = 7400
PATIENCE_S = 60


class Validator:
    def __init__(self, home: Path, port: int) -> None:
        self.config = home / "config.toml"
        self.headers = {"Authorization": f"Bearer {(home / 'token').read_text().strip()}"}
        self.connection = HTTPConnection("127.0.0.1", port)

    def call(self, path: str, body: bytes | None = None) -> bytes:
        self.connection.request("GET" if body is None else "POST", path, body, self.headers)
        response = self.connection.getresponse()
        answer = response.read()
        if response.status >= 300:
            raise OSError(f"{path}: {answer!r}")
        return answer

    def insist(self, path: str, body: bytes | None = None) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                self.call(path, body)
                return
            except OSError:
                self.connection.close()
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)


def turn(swell: str, way: str, node: Validator, slot: int, file: Path) -> tuple[str, float]:
    """Publishes the file. Gives its root, and the seconds until its certificate."""
    block, began = file.read_bytes(), time.monotonic()
    if way == "http":
        answer = node.call(f"/v1/slots/{slot}/block?wait=dispersed", block)
    else:
        words = ["publish", str(file), "--slot", str(slot), "--wait", "--json"]
        answer = subprocess.check_output([swell, *words, "--config", str(node.config)])
    return json.loads(answer)["root"], time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("swell")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--bytes", type=int, default=2000)
    parser.add_argument("--turns", type=int, default=100, help="for each way")
    parser.add_argument("--gap-ms", type=int, default=0, help="from a slot's start to its publish")
    args = parser.parse_args()
    count = args.validators
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        flags = ["--validators", str(count), "--told-slots", "--out", str(folder / "net")]
        flags += ["--schedule", ",".join(map(str, range(count)))]
        subprocess.run([args.swell, "init", *flags], check=True, stdout=subprocess.DEVNULL)
        nodes = [Validator(folder / f"net/validator-{it}", FIRST_PORT + it) for it in range(count)]
        for node in nodes:
            command = [args.swell, "run", "--config", str(node.config), "--log", "error"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        for path, body in (("/v1/slots/0", b""), ("/readyz", None)):
            for node in nodes:
                node.insist(path, body)
        time.sleep(3)
        times: dict[str, list[float]] = {"http": [], "cli": []}
        for slot, way in enumerate((it for it in times for _ in range(args.turns)), 1):
            block = random.randbytes(int(args.bytes * random.uniform(0.2, 1.8)))
            (folder / "block").write_bytes(block)
            for node in nodes:
                node.call(f"/v1/slots/{slot}", b"")
            time.sleep(args.gap_ms / 1000)
            root, seconds = turn(args.swell, way, nodes[slot % count], slot, folder / "block")
            times[way].append(seconds * 1000)
            if nodes[(slot + 1) % count].call(f"/v1/blocks/{root}") != block:
                raise SystemExit(f"slot {slot} has other bytes")
        figures = [
            f"{way} p50 {sorted(ms)[len(ms) // 2]:.1f} p99 {sorted(ms)[len(ms) * 99 // 100]:.1f} ms"
            for way, ms in times.items()
        ]
        print(f"{count} validators, {args.bytes} B, gap {args.gap_ms}:", "; ".join(figures))


if __name__ == "__main__":
    main()
