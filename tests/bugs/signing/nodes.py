"""Starts `swell run` processes on loopback and talks to them. Standard library only. It needs a
network namespace of its own."""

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

SWELL = os.environ.get("SWELL", "target/release/swell")
PORT = 21000


class Network:
    """`count` keys. The roster's set has `members`, a dict from node to stake. `flags` are those of
    `swell init`."""

    def __init__(
        self, count, *flags, members=None, schedule=None, last_slot=None, bls=True, hidden=()
    ):
        self.folder, self.process = tempfile.mkdtemp(prefix="swell-"), {}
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
        self.keys, self.bls = re.findall(r'key = "(\w+)"', text), re.findall(r'bls = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.slot_s = int(re.search(r"slot_ms = (\d+)", text)[1]) / 1000
        self.nodes, self.hidden = range(count), hidden
        text = text.split("[[epoch.validators]]")[0]
        text += f"schedule = {schedule}\n" if schedule else ""
        text += f"last_slot = {last_slot}\n" if last_slot is not None else ""
        for entry in self.entries(members or dict.fromkeys(self.nodes, 1), bls):
            text += "\n[[epoch.validators]]\n" + "".join(
                f"{name} = {json.dumps(value)}\n" for name, value in entry.items()
            )
        open(self.roster, "w").write(text)
        self.homes = sorted(
            (f"{self.folder}/{d}" for d in os.listdir(self.folder) if d.startswith("validator")),
            key=lambda d: int(d.rsplit("-", 1)[1]),
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.process:
            self.kill(node)
        heal()
        shutil.rmtree(self.folder)

    def entries(self, members, bls=True):
        def address(i):
            return {} if i in self.hidden else {"address": f"127.0.0.1:{PORT + i}"}

        return [
            {"key": self.keys[i], **address(i), "stake": stake}
            | ({"bls": self.bls[i]} if bls else {})
            for i, stake in members.items()
        ]

    def epoch(self, first_slot, members, bls=True, **more):
        return {
            "first_slot": first_slot,
            "seed": os.urandom(32).hex(),
            "validators": self.entries(members, bls),
            **more,
        }

    def add_to_roster(self, epoch):
        def fields(table):
            return "".join(
                f"{name} = {json.dumps(value)}\n"
                for name, value in table.items()
                if name != "validators"
            )

        with open(self.roster, "a") as roster:
            roster.write(
                "\n[[epoch]]\n"
                + fields(epoch)
                + "".join(
                    "\n[[epoch.validators]]\n" + fields(entry) for entry in epoch["validators"]
                )
            )

    def give(self, epoch, nodes):
        for node in nodes:
            status, answer = self.call(node, "/v1/epochs", epoch)
            assert status == 204, (node, answer)

    def add_spare(self, of):
        """A further node with the key of `of`, its own port and its own data directory. Returns its
        number."""
        node = len(self.homes)
        self.homes.append(f"{self.folder}/spare-{node}")
        shutil.copytree(
            self.homes[of], self.homes[node], ignore=shutil.ignore_patterns("data", "log")
        )
        config = f"{self.homes[node]}/config.toml"
        text = open(config).read().replace(f":{PORT + of}", f":{PORT + node}")
        open(config, "w").write(text)
        return node

    def spawn(self, node, *flags):
        with open(f"{self.homes[node]}/log", "a") as log:
            self.process[node] = subprocess.Popen(
                [SWELL, "run", "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
                stderr=log,
            )

    def start(self, node, *flags):
        self.spawn(node, *flags)
        until(
            lambda: self.call(node, "/healthz")[0] == 200, 15, f"node {node} does not answer", 0.005
        )

    def start_all(self, nodes=None):
        for node in self.nodes if nodes is None else nodes:
            self.start(node)

    def is_ready(self, node):
        return self.call(node, "/readyz", seconds=2)[0] == 200

    def ready(self, nodes, seconds=40):
        for node in nodes:
            until(lambda: self.is_ready(node), seconds, f"node {node} is not ready")

    def status(self, node):
        return self.call(node, "/v1/status")[1]

    def stands_by(self, node):
        return self.status(node)["standby"]

    def send(self, node, how):
        self.process[node].send_signal(how)

    def kill(self, node, how=signal.SIGKILL):
        self.send(node, how)
        return self.process[node].wait()

    def wipe(self, node):
        shutil.rmtree(self.disk(node))
        for name in os.listdir(self.homes[node]):
            if name.startswith("signed-"):
                os.remove(f"{self.homes[node]}/{name}")

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def disk(self, node):
        return f"{self.homes[node]}/data"

    def headers(self, node):
        return {"Authorization": "Bearer " + open(f"{self.homes[node]}/token").read().strip()}

    def call(self, node, path, body=None, seconds=40, method=None):
        """A POST if it has a body. Returns the status, which is None if nothing came, and the
        answer."""
        headers = self.headers(node)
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
        """A list that grows with the node's events."""
        seen, connection = [], http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=600)
        connection.request("GET", "/v1/events", None, self.headers(node))
        reply = connection.getresponse()

        def read():
            with contextlib.suppress(Exception):
                for line in reply:
                    if line.startswith(b"data:"):
                        seen.append(json.loads(line[5:]))

        threading.Thread(target=read, daemon=True).start()
        return seen

    def slot(self):
        return int((time.time() - self.genesis) / self.slot_s)

    def wait_for_slot(self, slot, offset=0.0):
        time.sleep(max(0, self.genesis + slot * self.slot_s + offset - time.time()))

    def advance(self, slot, nodes=None, proposer=None):
        for node in self.nodes if nodes is None else nodes:
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204
            if proposer is not None:
                assert (
                    self.call(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})[0]
                    == 204
                )

    def offer(self, node, slot, block, query=""):
        """Publishes. Returns the root, or None, and what the node said."""
        status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
        return (answer["root"], "200") if status == 200 else (None, word(status, answer))

    def publish(self, node, slot, block):
        status, answer = self.call(node, f"/v1/slots/{slot}/block?wait=dispersed", block)
        assert status == 200, answer
        return answer

    def get(self, node, root, timeout_ms=2000, query=""):
        """The block, or the word with which it was refused."""
        status, answer = self.call(
            node,
            f"/v1/blocks/{root}?timeout_ms={timeout_ms}{query}",
            seconds=timeout_ms / 1000 + 10,
        )
        return answer if status == 200 else word(status, answer)


def word(status, answer):
    return (
        "no answer"
        if status is None
        else f"{status} {answer['error']}"
        if status >= 400
        else str(status)
    )


def cut(nodes, others=None):
    """Drops UDP between `nodes` and `others`, or everybody, both ways."""

    def ports(some):
        return "{ " + ", ".join(str(PORT + node) for node in some) + " }"

    to, back = (f"udp {side} {ports(others)}" if others else "" for side in ("dport", "sport"))
    rules = (
        f"table inet cut {{ chain in {{ type filter hook input priority 0; udp sport {ports(nodes)}"
        f" {to} drop; udp dport {ports(nodes)} {back} drop; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def heal():
    subprocess.run(["nft", "delete", "table", "inet", "cut"], capture_output=True)


def happens(condition, seconds, pause=0.05):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() >= end:
            return False
        time.sleep(pause)
    return True


def until(condition, seconds, what, pause=0.05):
    assert happens(condition, seconds, pause), what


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
