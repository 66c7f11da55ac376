"""Starts `swell run` processes on loopback and talks to them, for the scripts beside this file.
Standard library only."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

SWELL = os.environ.get("SWELL", "target/release/swell")
CROOKED = os.environ.get("CROOKED", "target/release/examples/crooked")
PORT = int(os.environ.get("PORT", 21000))
ASK_AGAIN = (None, 429, 503)


class Network:
    """`flags` are those of `swell init`."""

    def __init__(self, count, *flags, stakes=None, bls=True):
        self.folder, self.process = tempfile.mkdtemp(prefix="swell-"), {}
        self.run(
            "init", "--validators", count, "--out", self.folder, "--port", PORT, *flags
        ).check_returncode()
        self.roster = f"{self.folder}/roster.toml"
        text, self.stakes = open(self.roster).read(), stakes or [1] * count
        stake = iter(self.stakes)
        text = re.sub(r"stake = 1\b", lambda _: f"stake = {next(stake)}", text)
        self.keys, self.bls = re.findall(r'key = "(\w+)"', text), re.findall(r'bls = "(\w+)"', text)
        open(self.roster, "w").write(text if bls else re.sub(r'bls = "\w+"\n', "", text))
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.nodes = list(range(count))
        homes = (
            f"{self.folder}/{name}"
            for name in os.listdir(self.folder)
            if name.startswith("validator")
        )
        self.homes = sorted(homes, key=lambda name: int(name.rsplit("-", 1)[1]))
        self.tokens, self.local, self.pool = {}, threading.local(), ThreadPoolExecutor(32)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.process:
            self.kill(node)
        shutil.rmtree(self.folder)

    def run(self, *words):
        return subprocess.run([SWELL, *map(str, words)], capture_output=True, text=True)

    def add_follower(self, upstreams):
        node = len(self.homes)
        self.homes.append(f"{self.folder}/follower-{node}")
        address, keys = f"127.0.0.1:{PORT + node}", ",".join(self.keys[it] for it in upstreams)
        self.run(
            "join",
            "--out",
            self.homes[node],
            "--follow",
            keys,
            "--roster",
            self.roster,
            "--listen",
            address,
            "--api",
            address,
        ).check_returncode()
        return node

    def start(self, node, *flags):
        with open(f"{self.homes[node]}/log", "a") as log:
            self.process[node] = subprocess.Popen(
                [SWELL, "run", "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
                stderr=log,
            )
        until(lambda: self.call(node, "/healthz")[0] == 200, 60, f"node {node} does not start")

    def start_all(self, *flags):
        self.each(lambda node: self.start(node, *flags))
        self.ready(self.nodes)

    def each(self, step, items=None):
        return list(self.pool.map(step, self.nodes if items is None else items))

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def ready(self, nodes, seconds=60):
        for node in nodes:
            until(lambda: self.is_ready(node), seconds, f"node {node} is not ready")

    def kill(self, node, how=signal.SIGKILL):
        self.process[node].send_signal(how)
        return self.process[node].wait()

    def wipe(self, node):
        shutil.rmtree(f"{self.homes[node]}/data")
        for name in os.listdir(self.homes[node]):
            if name.startswith("signed-"):
                os.remove(f"{self.homes[node]}/{name}")

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def call(self, node, path, body=None, method=None):
        """A POST if it has a body. Returns the status, which is None if nothing came, and the
        answer."""
        if node not in self.tokens:
            self.tokens[node] = open(f"{self.homes[node]}/token").read().strip()
        headers = {"Authorization": "Bearer " + self.tokens[node]}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        open_ones = self.local.__dict__
        for _ in range(2):
            is_new = node not in open_ones
            connection = open_ones.setdefault(
                node, http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=60)
            )
            try:
                connection.request(
                    method or ("GET" if body is None else "POST"), path, body, headers
                )
                reply = connection.getresponse()
                answer = reply.read()
                return reply.status, (
                    json.loads(answer) if "json" in reply.getheader("Content-Type", "") else answer
                )
            except (OSError, http.client.HTTPException):
                open_ones.pop(node).close()
                if is_new:
                    break
        return None, None

    def insist(self, node, path, body=None, seconds=20):
        """Asks again for as long as the node says so."""
        end = time.monotonic() + seconds
        while (answer := self.call(node, path, body))[0] in ASK_AGAIN and time.monotonic() < end:
            time.sleep(0.02)
        return answer

    def tell(self, node, slot, proposers=()):
        answer = self.insist(node, f"/v1/slots/{slot}", b"")
        assert answer[0] == 204, answer
        for proposer in proposers:
            answer = self.insist(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})
            assert answer[0] == 204, answer

    def publish(self, node, slot, block, query="?wait=dispersed"):
        status, answer = self.insist(node, f"/v1/slots/{slot}/block{query}", block)
        assert status == 200, (node, slot, status, answer)
        return answer["root"]

    def start_crooked(self, node):
        """Starts the program that crooked.rs describes in this validator's place."""
        self.process[node] = subprocess.Popen(
            [CROOKED, f"{self.homes[node]}/config.toml"], stdout=subprocess.PIPE, text=True
        )
        until(lambda: self.call(node, "/healthz")[0] == 200, 60, f"node {node} does not start")

    def crooked(self, node, slot, block, flaw="none", count=1, signed_slot=None):
        """Has that program publish, and returns the roots that it has really signed."""
        self.publish(
            node,
            slot,
            f"crooked {flaw} {count} {slot if signed_slot is None else signed_slot}\n".encode()
            + block,
            "",
        )
        return [self.process[node].stdout.readline().strip() for _ in range(count)]

    def follow(self, node):
        """A list that fills with the node's events, from its start on."""
        events, connection = [], http.client.HTTPConnection("127.0.0.1", PORT + node)
        connection.request(
            "GET",
            "/v1/events",
            None,
            {"Authorization": "Bearer " + self.tokens[node], "Last-Event-ID": "0"},
        )
        reply = connection.getresponse()
        assert reply.status == 200, reply.read()

        def read():
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                for line in reply:
                    if line.startswith(b"data:"):
                        events.append(json.loads(line[5:]))

        threading.Thread(target=read, daemon=True).start()
        return events

    def get(self, node, root, timeout_ms=2000):
        """The block, or the word with which it was refused."""
        status, answer = self.call(node, f"/v1/blocks/{root}?timeout_ms={timeout_ms}")
        return answer if status == 200 else answer["error"] if status else "no answer"

    def custody(self, node, root):
        """The number of chunks that the node has confirmed, or None for "ask again"."""
        status, answer = self.call(node, f"/v1/blocks/{root}/custody")
        return len(answer["chunks"]) if status == 200 else None

    def certificate(self, node, root, **query):
        return self.call(
            node,
            f"/v1/blocks/{root}/certificate?"
            + "&".join(f"{key}={value}" for key, value in query.items()),
        )

    def drain(self, node, seconds=60):
        assert self.insist(node, "/v1/drain", b"")[0] in (200, 202)
        until(
            lambda: (self.call(node, "/v1/drain")[1] or {}).get("safe_to_wipe"),
            seconds,
            f"node {node} does not drain",
        )

    def epoch(self, first_slot, members, bls=True, **more):
        def entry(it):
            return {
                "key": self.keys[it],
                "address": f"127.0.0.1:{PORT + it}",
                "stake": self.stakes[it],
            } | ({"bls": self.bls[it]} if bls else {})

        return {
            "first_slot": first_slot,
            "seed": os.urandom(32).hex(),
            "validators": list(map(entry, members)),
        } | more


def word(answer):
    """An answer in short."""
    status, body = answer
    return (
        f"{status} {body['error']}" if isinstance(body, dict) and "error" in body else str(status)
    )


def cut(nodes):
    """Drops these nodes' UDP both ways, and nobody else's. It needs a network namespace of its
    own."""
    drops = "".join(
        f"udp dport {PORT + node} drop; udp sport {PORT + node} drop; " for node in nodes
    )
    rules = (
        f"flush ruleset\ntable inet cut {{ chain in {{ type filter hook input priority 0; {drops}"
        " }; }"
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=rules.replace("flush ruleset", "table inet cut\ndelete table inet cut"),
        text=True,
        check=True,
    )


def waits_for(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def until(condition, seconds, what):
    assert waits_for(condition, seconds), what


def conclude(trial):
    """`trial(has_trigger)` returns whether the promise was kept. Exits with 1 if not, and 2 if
    nothing can be said."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        kept = trial("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise was kept" if kept else "THE BUG SHOWS")
    sys.exit(int(not kept))
