#!/usr/bin/env python3
"""Times the feed of blocks over HTTP, through the Python client and through `swell follow`.

    PYTHONPATH=clients/python bench/feed.py target/release/swell BLOCK_BYTES BLOCKS

One validator publishes, and the other is read. It is restarted before each backlog, so that
every block comes from its disk. The data goes to TMPDIR.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from urllib.request import ProxyHandler, Request, build_opener

from swell_client import Swell

PORT = 27900


def main(swell: str, size: int, count: int, stack: ExitStack) -> None:
    os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
    init = f"init --validators 2 --out . --port {PORT} --told-slots --schedule 0"
    subprocess.run([swell, *init.split()], check=True, capture_output=True)

    def start(number: int) -> subprocess.Popen[bytes]:
        run = f"run --config validator-{number}/config.toml --log error"
        process = stack.enter_context(subprocess.Popen([swell, *run.split()]))
        stack.callback(process.kill)
        return process

    process = [start(0), start(1)][1]
    nodes = [Swell(f"127.0.0.1:{PORT + it}", f"validator-{it}/token") for it in range(2)]
    for node in nodes:
        node.wait_ready()
    feed, delays = nodes[1].blocks(follow=True), []
    next(feed)
    for slot in range(count):
        for node in nodes:
            node.advance_slot(slot)
        root = nodes[0].publish(slot, os.urandom(size), dispersed=False)["root"]
        nodes[1].fetch(root, 60_000, part=range(1))
        got_at = time.perf_counter()
        assert next(feed)["root"] == root
        delays.append((time.perf_counter() - got_at) * 1e3)
    median, p99 = statistics.median(delays), sorted(delays)[int((count - 1) * 0.99)]
    print(f"Python, after a get of one byte: {median:.2f} ms at the median, {p99:.2f} ms at p99")

    def over_http(form: str) -> None:
        with open("validator-1/token") as token:
            headers = {"Authorization": f"Bearer {token.read().strip()}"}
        request = Request(f"http://127.0.0.1:{PORT + 1}/v1/blocks?bytes={form}", headers=headers)
        with build_opener(ProxyHandler({})).open(request) as response:
            assert sum(map(len, iter(lambda: response.read(1 << 20), b""))) > size * count

    def follow(*flags: str) -> None:
        words = [swell, "follow", "--once", "--config", "validator-1/config.toml", *flags]
        assert subprocess.run(words, capture_output=True).stdout.count(b"\n") == count

    readers: dict[str, Callable[[], object]] = {
        "HTTP, raw": lambda: over_http("raw"),
        "HTTP, hex": lambda: over_http("hex"),
        "Python": lambda: sum(1 for _ in nodes[1].blocks()),
        "swell follow": follow,
        "swell follow --out": lambda: follow("--out", "blocks"),
    }
    for name, read in readers.items():
        process.terminate()
        process.wait()
        process = start(1)
        nodes[1].advance_slot(count)
        nodes[1].wait_ready()
        began = time.perf_counter()
        read()
        rate = count / (time.perf_counter() - began)
        print(f"{name}: {rate:.0f} blocks/s, {rate * size / 1e6:.0f} MB/s")


if __name__ == "__main__":
    with ExitStack() as exits:
        main(os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), exits)
