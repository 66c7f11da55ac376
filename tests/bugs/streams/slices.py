"""Starts `swell run` processes on loopback, and writes and reads streams. Standard library only."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

SWELL = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
PORT = int(os.environ.get("PORT", 21000))


class Network:
    """`flags` are those of `swell init`."""

    def __init__(self, count, *flags):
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
        text = open(self.roster).read()
        self.keys = re.findall(r'key = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.nodes = list(range(count))
        self.homes = sorted(
            (f"{self.folder}/{d}" for d in os.listdir(self.folder) if d.startswith("validator")),
            key=lambda d: int(d.rsplit("-", 1)[1]),
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.process:
            self.kill(node)
        shutil.rmtree(self.folder)

    def add_follower(self, *upstreams):
        node = len(self.homes)
        home = f"{self.folder}/follower-{node}"
        follow = ",".join(f"{self.keys[it]}@127.0.0.1:{PORT + it}" for it in upstreams)
        address = f"127.0.0.1:{PORT + node}"
        made = subprocess.run(
            [
                SWELL,
                "join",
                "--out",
                home,
                "--follow",
                follow,
                "--roster",
                self.roster,
                "--listen",
                address,
                "--api",
                address,
            ],
            check=True,
            capture_output=True,
            text=True,
        )
        self.keys.append(
            next(
                key
                for key in re.findall(r"\b[0-9a-f]{64}\b", made.stdout + made.stderr)
                if key not in self.keys
            )
        )
        self.homes.append(home)
        self.nodes.append(node)
        return node

    def config(self, node):
        return f"{self.homes[node]}/config.toml"

    def start(self, node, *flags):
        with open(f"{self.homes[node]}/log", "a") as log:
            self.process[node] = subprocess.Popen(
                [
                    SWELL,
                    "run",
                    "--config",
                    self.config(node),
                    "--other-followers",
                    "8",
                    *map(str, flags),
                ],
                stderr=log,
                restore_signals=False,
            )
        for _ in range(800):
            assert self.process[node].poll() is None, (
                f"node {node} did not start: {self.log(node)[-500:]}"
            )
            if self.call(node, "/healthz")[0] == 200:
                return
            time.sleep(0.025)
        raise TimeoutError(f"node {node} does not answer")

    def start_all(self, *flags, slot=None):
        for node in self.nodes:
            self.start(node, *flags)
        if slot is not None:
            self.advance(slot)
        self.ready(self.nodes)

    def ready(self, nodes):
        for node in nodes:
            until(lambda: self.call(node, "/readyz")[0] == 200, 60, f"node {node} is not ready")

    def send(self, node, how):
        self.process[node].send_signal(how)

    def kill(self, node, how=signal.SIGKILL):
        self.send(node, how)
        return self.process[node].wait()

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def token(self, node):
        return open(f"{self.homes[node]}/token").read().strip()

    def call(self, node, path, body=None, seconds=40):
        """A POST if it has a body. Returns the status, which is None if nothing came, and the
        answer."""
        headers = {"Authorization": "Bearer " + self.token(node)}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=seconds)
        ) as connection:
            try:
                connection.request("GET" if body is None else "POST", path, body, headers)
                reply = connection.getresponse()
                answer = reply.read()
            except (OSError, http.client.HTTPException):
                return None, None
        return reply.status, (
            json.loads(answer) if "json" in reply.getheader("Content-Type", "") else answer
        )

    def advance(self, slot, nodes=None, proposer=None):
        for node in self.nodes if nodes is None else nodes:
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204
        if proposer is not None:
            self.name(slot, proposer, nodes)

    def name(self, slot, proposer, nodes=None):
        for node in self.nodes if nodes is None else nodes:
            answer = self.call(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})
            assert answer[0] == 204, answer

    def publish(self, node, slot, block, query="?wait=dispersed"):
        status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
        assert status == 200, answer
        return answer["root"]

    def get(self, node, root, timeout_ms=2000, query=""):
        """The block, or the word with which it was refused."""
        status, answer = self.call(
            node,
            f"/v1/blocks/{root}?timeout_ms={timeout_ms}{query}",
            seconds=timeout_ms / 1000 + 10,
        )
        return answer if status == 200 else answer["error"] if status else "no answer"

    def epoch(self, first_slot, members=None, **more):
        members = range(self.count) if members is None else members
        validators = [
            {"key": self.keys[i], "address": f"127.0.0.1:{PORT + i}", "stake": 1} for i in members
        ]
        return {
            "first_slot": first_slot,
            "seed": os.urandom(32).hex(),
            "validators": validators,
        } | more


class Writer:
    """A stream's chunked POST."""

    def __init__(self, network, node, slot, query="?wait=dispersed", port=None):
        self.socket = socket.create_connection(("127.0.0.1", port or PORT + node), timeout=40)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            f"POST /v1/slots/{slot}/stream{query} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization:"
            f" Bearer {network.token(node)}\r\nTransfer-Encoding: chunked\r\n\r\n".encode()
        )
        self.block = bytearray()

    def write(self, part):
        self.block += part
        self.socket.sendall(b"%x\r\n%s\r\n" % (len(part), part))

    def answer(self):
        with self.socket:
            try:
                reply = http.client.HTTPResponse(self.socket)
                reply.begin()
                return reply.status, json.loads(reply.read())
            except (OSError, ValueError, http.client.HTTPException) as error:
                return None, repr(error)

    def finish(self):
        with contextlib.suppress(OSError):
            self.socket.sendall(b"0\r\n\r\n")
        return self.answer()

    def hang_up(self):
        self.socket.close()


class Reader(threading.Thread):
    """A stream's GET. `end` is its last line, or {"verdict": "refused" or "cut"}."""

    def __init__(self, network, node, slot, proposer=None, timeout_ms=15000):
        super().__init__(daemon=True)
        self.path = f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}" + (
            f"&proposer={network.keys[proposer]}" if proposer is not None else ""
        )
        self.node, self.bearer, self.seconds = node, network.token(node), timeout_ms / 1000 + 20
        self.bytes, self.slices, self.end, self.began = bytearray(), [], None, time.monotonic()
        self.start()

    def run(self):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", PORT + self.node, timeout=self.seconds)
        ) as connection:
            try:
                connection.request(
                    "GET", self.path, None, {"Authorization": "Bearer " + self.bearer}
                )
                reply = connection.getresponse()
                if reply.status != 200:
                    end = {"verdict": "refused", "status": reply.status} | json.loads(reply.read())
                else:
                    while length := int.from_bytes(reply.read(4), "big"):
                        self.bytes += reply.read(length)
                        self.slices.append((time.monotonic(), length))
                    end = json.loads(reply.read())
            except (OSError, ValueError, http.client.HTTPException) as error:
                end = {"verdict": "cut", "why": repr(error)}
        self.ended, self.end = time.monotonic(), end

    def wait(self):
        self.join()
        return self.end


def items(parts):
    return b"".join(len(part).to_bytes(4, "big") + part for part in parts)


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


def until(condition, seconds, what):
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end, what
        time.sleep(0.05)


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
