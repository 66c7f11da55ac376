"""Starts `swell run` processes on loopback and talks to them, for the scripts beside this file.
Standard library only."""

import collections
import contextlib
import http.client
import json
import multiprocessing
import os
import re
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

SWELL = os.environ.get("SWELL", "target/release/swell")
PORT = int(os.environ.get("PORT", 21000))


class Network:
    """`flags` are those of `swell init`."""

    def __init__(self, count, *flags, stakes=None, bls=True):
        self.folder, self.count, self.process = tempfile.mkdtemp(prefix="swell-"), count, {}
        subprocess.run(
            [
                SWELL,
                "init",
                "--validators",
                str(count),
                "--out",
                self.folder,
                "--port",
                str(PORT),
                *map(str, flags),
            ],
            check=True,
            capture_output=True,
        )
        self.roster = f"{self.folder}/roster.toml"
        text, stake = open(self.roster).read(), iter(stakes or [1] * count)
        text = re.sub(r"stake = 1\b", lambda _: f"stake = {next(stake)}", text)
        text = text if bls else re.sub(r'bls = "\w+"\n', "", text)
        open(self.roster, "w").write(text)
        self.keys = re.findall(r'key = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.nodes = range(count)
        self.homes = sorted(
            (f"{self.folder}/{d}" for d in os.listdir(self.folder) if d.startswith("validator")),
            key=lambda d: int(d.rsplit("-", 1)[1]),
        )
        self.tokens = [open(f"{home}/token").read().strip() for home in self.homes]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.process:
            self.kill(node)
        shutil.rmtree(self.folder)

    def start(self, node, *flags, env=None):
        with open(f"{self.homes[node]}/log", "a") as log:
            self.process[node] = subprocess.Popen(
                [SWELL, "run", "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
                stderr=log,
                restore_signals=False,
                env=os.environ | (env or {}),
            )
        until(
            lambda: self.process[node].poll() is not None or self.call(node, "/healthz")[0] == 200,
            30,
            f"node {node} does not answer",
        )
        assert self.process[node].poll() is None, (
            f"node {node} did not start: {self.log(node)[-500:]}"
        )

    def start_all(self, *flags):
        for node in self.nodes:
            self.start(node, *flags)
        self.ready(self.nodes)

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def ready(self, nodes, seconds=60):
        for node in nodes:
            until(lambda: self.is_ready(node), seconds, f"node {node} is not ready")

    def kill(self, node, how=signal.SIGKILL):
        self.process[node].send_signal(how)
        return self.process[node].wait()

    def wipe(self, node):
        self.kill(node)
        shutil.rmtree(self.disk(node))

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def disk(self, node):
        return f"{self.homes[node]}/data"

    def call(self, node, path, body=None, seconds=40, method=None):
        """A POST if it has a body. Returns the status, which is None if nothing came, and the
        answer."""
        headers = {"Authorization": "Bearer " + self.tokens[node]}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=seconds)
        ) as connection:
            try:
                connection.request(
                    method or ("GET" if body is None else "POST"), path, body, headers
                )
                reply = connection.getresponse()
                answer = reply.read()
            except (OSError, http.client.HTTPException):
                return None, None
        return reply.status, (
            json.loads(answer) if "json" in reply.getheader("Content-Type", "") else answer
        )

    def events(self, node):
        """A list that grows with the node's events, until the node stops."""
        connection, seen = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=900), []
        connection.request(
            "GET", "/v1/events", headers={"Authorization": "Bearer " + self.tokens[node]}
        )
        reply = connection.getresponse()

        def read():
            with contextlib.suppress(Exception):
                for line in reply:
                    if line.startswith(b"data:"):
                        seen.append(json.loads(line[5:]) | {"at": time.monotonic()})

        threading.Thread(target=read, daemon=True).start()
        return seen

    def advance(self, slot, nodes=None, proposer=None):
        for node in self.nodes if nodes is None else nodes:
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204
            if proposer is not None:
                assert (
                    self.call(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})[0]
                    == 204
                )

    def publish(self, node, slot, block, query="?wait=dispersed"):
        for _ in range(20):
            status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
            if status not in (429, 503):
                break
            time.sleep(0.25)
        assert status == 200, answer
        return answer["root"]

    def supply(self, node, block):
        status, answer = self.call(node, "/v1/blocks", block)
        assert status == 200, answer
        return answer["root"]

    def get(self, node, root, timeout_ms=2000, slot=None):
        """The block, or the word with which it was refused."""
        named = "" if slot is None else f"&slot={slot}"
        status, answer = self.call(
            node,
            f"/v1/blocks/{root}?timeout_ms={timeout_ms}{named}",
            seconds=timeout_ms / 1000 + 10,
        )
        return answer if status == 200 else answer["error"] if status else "no answer"

    def custody(self, node, root):
        """The number of chunks that the node lists, or None for "ask again"."""
        status, answer = self.call(node, f"/v1/blocks/{root}/custody")
        return len(answer["chunks"]) if status == 200 else None


def cut(node, is_cut=True):
    """Drops the node's UDP both ways. It needs a network namespace of its own."""
    rules = (
        f"table inet cut{node} {{ chain in {{ type filter hook input priority 0; udp dport"
        f" {PORT + node} drop; udp sport {PORT + node} drop; }}; }}"
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=rules if is_cut else f"delete table inet cut{node}",
        text=True,
        check=True,
    )


def within(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() >= end:
            return False
        time.sleep(0.05)
    return True


def until(condition, seconds, what):
    assert within(condition, seconds), what


def conclude(trial):
    """`trial(has_trigger)` returns whether the promise was kept. Exits with 1 if not, and 2 if
    nothing can be said."""
    try:
        kept = trial("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise was kept" if kept else "THE BUG SHOWS")
    sys.exit(int(not kept))


class Clock:
    """A wall clock that a script can set wrong. Give `env` to `Network.start`. It is built from the
    checkout's histories/shim.c."""

    def __init__(self, folder):
        self.knobs = f"{folder}/knobs"
        open(self.knobs, "wb").write(bytes(24))
        subprocess.run(
            [
                "cc",
                "-O1",
                "-shared",
                "-fPIC",
                "-o",
                f"{folder}/shim.so",
                "histories/shim.c",
                "-ldl",
            ],
            check=True,
        )
        self.env = {"LD_PRELOAD": f"{folder}/shim.so", "KNOBS": self.knobs, "DATA": "/nowhere"}

    def skew(self, seconds):
        with open(self.knobs, "r+b") as file:
            file.write(int(seconds * 1000).to_bytes(8, sys.byteorder, signed=True))


def delay_links(count, seconds):
    """Starts a process that takes each node's UDP at its roster port, and passes it on late to
    `PORT + 100 + node`, where it must listen."""

    def relay():
        selector, late, outward = selectors.DefaultSelector(), collections.deque(), {}

        def bind(port, data):
            it = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
            it.bind(("127.0.0.1", port))
            it.setblocking(False)
            selector.register(it, selectors.EVENT_READ, data)
            return it

        for node in range(count):
            bind(PORT + node, node)
        while True:
            for key, _ in selector.select(max(0, late[0][0] - time.monotonic()) if late else 1):
                with contextlib.suppress(OSError):
                    for _ in range(64):
                        packet, sender = key.fileobj.recvfrom(65536)
                        way = key.data
                        if isinstance(way, int):
                            if (way, sender) not in outward:
                                outward[way, sender] = bind(0, (key.fileobj, sender))
                            way = outward[way, sender], ("127.0.0.1", PORT + 100 + way)
                        late.append((time.monotonic() + seconds, packet, *way))
            while late and late[0][0] <= time.monotonic():
                _, packet, through, to = late.popleft()
                with contextlib.suppress(OSError):
                    through.sendto(packet, to)

    process = multiprocessing.get_context("fork").Process(target=relay, daemon=True)
    process.start()
    return process
