"""Starts a set of over 128 `swell run` processes on loopback, for the scripts beside this file.
Standard library only."""

import concurrent.futures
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
import time
import traceback

SWELL = os.environ.get("SWELL", "target/release/swell")
PORT = 21000
BEGAN = time.monotonic()
FLAGS = ["--max-up-mbps", 10, "--max-down-mbps", 10, "--coding-threads", 1, "--cache-mb", 0]


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def each(function, items, threads=48):
    items = list(items)
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return dict(zip(items, pool.map(function, items), strict=False))


class Network:
    """`flags` are those of `swell init`. `hidden` validators are behind NAT: the roster has no
    address for them. `epochs` is a list of (first slot, members, schedule), where a schedule lists
    members."""

    def __init__(self, count, *flags, stakes=None, hidden=(), schedule=None, epochs=None, bls=True):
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
        self.head = text[: text.index("[[epoch]]")]
        self.extra = re.sub(
            r"(?m)^(first_slot|seed) = .*\n",
            "",
            text[text.index("[[epoch]]") + 10 : text.index("[[epoch.validators]]")],
        )
        self.keys, self.bls = (
            re.findall(r'key = "(\w+)"', text),
            re.findall(r'bls = "(\w+)"', text) if bls else None,
        )
        self.stakes, self.hidden, self.nodes = (
            stakes or [1] * count,
            set(hidden),
            list(range(count)),
        )
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.slot_s = int(re.search(r"slot_ms = (\d+)", text)[1]) / 1000
        homes = sorted(
            (f"{self.folder}/{d}" for d in os.listdir(self.folder) if d.startswith("validator")),
            key=lambda d: int(d.rsplit("-", 1)[1]),
        )
        self.homes, self.flags, self.seeds = dict(enumerate(homes)), {}, {}
        self.write_roster(epochs or [(0, self.nodes, schedule)])

    def write_roster(self, epochs):
        text, self.epochs = self.head, epochs
        for first, members, schedule in epochs:
            text += (
                f"[[epoch]]\nfirst_slot = {first}\nseed ="
                f' "{self.seeds.setdefault(first, os.urandom(32)).hex()}"\n{self.extra}'
            )
            text += (
                f"schedule = {[list(members).index(it) for it in schedule]}\n" if schedule else ""
            )
            for i in members:
                text += (
                    f'\n[[epoch.validators]]\nkey = "{self.keys[i]}"\nstake = {self.stakes[i]}\n'
                )
                text += "" if i in self.hidden else f'address = "127.0.0.1:{PORT + i}"\n'
                text += f'bls = "{self.bls[i]}"\n' if self.bls else ""
            text += "\n"
        open(self.roster, "w").write(text)

    def lanes(self, epoch=0):
        """The lanes, as docs/protocol.md deals them."""
        import math

        import blake3

        first, members, _ = self.epochs[epoch]
        count = min(16, (math.isqrt(4 * len(members)) + 1) // 2)
        order = sorted(
            members,
            key=lambda i: (
                i in self.hidden,
                blake3.blake3(bytes.fromhex(self.keys[i]), key=self.seeds[first]).digest(),
            ),
        )
        return [order[lane::count] for lane in range(count)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.process.values():
            process.kill()
        for process in self.process.values():
            process.wait()
        shutil.rmtree(self.folder)

    def add(self, like, *flags, key=None):
        """Another process with its own folder and port: a spare of `like`, or with a `key` of its
        own a follower."""
        node = len(self.homes)
        self.homes[node] = f"{self.folder}/other-{node}"
        shutil.copytree(
            self.homes[like], self.homes[node], ignore=shutil.ignore_patterns("data", "log")
        )
        if key:
            open(f"{self.homes[node]}/key", "w").write(key)
        self.flags[node] = [
            "--listen",
            f"127.0.0.1:{PORT + node}",
            "--api",
            f"127.0.0.1:{PORT + node}",
            *flags,
        ]
        return node

    def add_follower(self, *upstreams):
        return self.add(
            0,
            "--upstreams",
            ",".join(f"{self.keys[i]}@127.0.0.1:{PORT + i}" for i in upstreams),
            key=os.urandom(32).hex(),
        )

    def start(self, *nodes):
        for node in nodes:
            with open(f"{self.homes[node]}/log", "a") as log:
                self.process[node] = subprocess.Popen(
                    [
                        SWELL,
                        "run",
                        "--config",
                        f"{self.homes[node]}/config.toml",
                        *map(str, FLAGS + self.flags.get(node, [])),
                    ],
                    stderr=log,
                )
        for node in nodes:
            until(lambda: self.call(node, "/healthz")[0] == 200, 30, f"node {node} does not answer")

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def ready(self, nodes, seconds=60):
        end = time.monotonic() + seconds
        for node in nodes:
            while not self.is_ready(node):
                assert time.monotonic() < end, (
                    f"node {node} is not ready: {self.call(node, '/readyz')}"
                )
                time.sleep(0.05)

    def kill(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.process[node].send_signal(how)
        for node in nodes:
            self.process[node].wait()

    def wipe(self, node):
        shutil.rmtree(self.disk(node))
        for name in os.listdir(self.homes[node]):
            if name.startswith("signed-"):
                os.remove(f"{self.homes[node]}/{name}")

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def disk(self, node):
        return f"{self.homes[node]}/data"

    def call(self, node, path, body=None, seconds=40, method=None):
        """A POST if it has a body. Returns the status, which is None if nothing came, and the
        answer."""
        headers = {"Authorization": "Bearer " + open(f"{self.homes[node]}/token").read().strip()}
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

    def status(self, node):
        return self.call(node, "/v1/status")[1]

    def slot(self):
        return int((time.time() - self.genesis) / self.slot_s)

    def wait_for_slot(self, slot):
        time.sleep(max(0, self.genesis + slot * self.slot_s - time.time()))
        return slot

    def advance(self, slot, nodes, proposer=None):
        def tell(node):
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204
            if proposer is not None:
                assert (
                    self.call(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})[0]
                    == 204
                )

        each(tell, nodes, 8)

    def publish(self, node, slot, block, query="?wait=dispersed"):
        status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
        assert status == 200, answer
        return answer["root"]

    def supply(self, node, block):
        status, answer = self.call(node, "/v1/blocks", block)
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

    def custody(self, node, root):
        status, answer = self.call(node, f"/v1/blocks/{root}/custody")
        return len(answer["chunks"]) if status == 200 else None


def split(side):
    """Drops all UDP between these nodes and the others. It needs a network namespace of its own."""
    ports = "{ " + ", ".join(str(PORT + node) for node in side) + " }"
    rules = (
        f"table inet cut {{ chain in {{ type filter hook input priority 0; udp dport {ports} udp"
        f" sport != {ports} drop; udp sport {ports} udp dport != {ports} drop; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def heal():
    subprocess.run(["nft", "delete table inet cut"], check=True)


def until(condition, seconds, what):
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end, what
        time.sleep(0.05)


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
