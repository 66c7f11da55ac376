"""Runs `swell run` processes on loopback, for the scripts beside this file.

Run them from the repository's root, best in a network namespace of their own.
"""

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
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("clients/python"))
from swell_client import Refused, Swell  # noqa: E402, F401

SWELL = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
PORT = int(os.environ.get("PORT", 21000))


def swell(*words, **options):
    return subprocess.run([SWELL, *map(str, words)], capture_output=True, **options)


class Cluster:
    """`flags` are those of `swell init`. Followers are numbered after the validators."""

    def __init__(self, count, *flags):
        self.folder = Path(tempfile.mkdtemp(prefix="swell-"))
        where = ["--out", self.folder, "--port", PORT]
        swell("init", "--validators", count, *where, *flags, check=True)
        self.roster = self.folder / "roster.toml"
        self.keys = re.findall(r'key = "(\w+)"', self.roster.read_text())
        self.validators = list(range(count))
        homes = self.folder.glob("validator-*")
        self.homes = sorted(homes, key=lambda home: int(home.name.split("-")[1]))
        self.process = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.process:
            self.kill(node)
        shutil.rmtree(self.folder)

    @property
    def nodes(self):
        return list(range(len(self.homes)))

    def add_follower(self, *upstreams):
        node = len(self.homes)
        home, address = self.folder / f"follower-{node}", f"127.0.0.1:{PORT + node}"
        names = ",".join(f"{self.keys[it]}@127.0.0.1:{PORT + it}" for it in upstreams)
        where = ["--out", home, "--roster", self.roster, "--listen", address, "--api", address]
        said = swell("join", "--follow", names, *where, check=True, text=True)
        self.keys.append(re.search(r"\b[0-9a-f]{64}\b", said.stdout + said.stderr)[0])
        self.homes.append(home)
        return node

    def config(self, node):
        return ["--config", str(self.homes[node] / "config.toml")]

    def start(self, node, *flags):
        command = [SWELL, "run", *self.config(node), "--other-followers", "8", *map(str, flags)]
        with open(self.homes[node] / "log", "a") as log:
            self.process[node] = subprocess.Popen(command, stderr=log, restore_signals=False)
        until(lambda: self.call(node, "/healthz")[0] == 200, 20, f"node {node} did not start")

    def start_all(self, *flags):
        for node in self.nodes:
            self.start(node, *flags)
        self.ready(*self.nodes)

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def ready(self, *nodes):
        until(lambda: all(map(self.is_ready, nodes)), 60, f"not all of {nodes} are ready")

    def kill(self, node, how=signal.SIGKILL):
        self.process[node].send_signal(how)
        return self.process[node].wait()

    def spawn(self, *words):
        """Starts another program, which ends with the cluster."""
        process = subprocess.Popen(list(map(str, words)))
        self.process["other", process.pid] = process
        return process

    def wipe(self, node):
        shutil.rmtree(self.homes[node] / "data")
        for path in self.homes[node].glob("signed-*"):
            path.unlink()

    def client(self, node, **options):
        return Swell(f"127.0.0.1:{PORT + node}", self.homes[node] / "token", **options)

    def call(self, node, path, body=None, seconds=40):
        """A POST if it has a body. Gives the status, or None if nothing came, and the answer."""
        headers = {"Authorization": "Bearer " + (self.homes[node] / "token").read_text().strip()}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        connection = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=seconds)
        with contextlib.closing(connection):
            try:
                connection.request("GET" if body is None else "POST", path, body, headers)
                reply = connection.getresponse()
                answer = reply.read()
            except (OSError, http.client.HTTPException):
                return None, None
        is_json = "json" in reply.getheader("Content-Type", "")
        return reply.status, json.loads(answer) if is_json else answer

    def status(self, node):
        return self.call(node, "/v1/status")[1]

    def advance(self, slot, nodes=None, proposer=None):
        """Tells the running nodes of a slot, and perhaps of its proposer."""
        for node in self.nodes if nodes is None else nodes:
            if node in self.process and self.process[node].poll() is None:
                assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204
                if proposer is not None:
                    name = {"key": self.keys[proposer]}
                    assert self.call(node, f"/v1/slots/{slot}/proposer", name)[0] == 204

    def publish(self, node, slot, block):
        """Gives the root, once the block has a certificate."""
        status, answer = self.call(node, f"/v1/slots/{slot}/block?wait=dispersed", block)
        assert status == 200, answer
        return answer["root"]

    def read(self, node, slot, timeout_ms=3000, proposer=None):
        """Gives the bytes of a slot's stream, and its end."""
        parts = self.client(node).read_stream(slot, timeout_ms=timeout_ms, proposer=proposer)
        *slices, end = parts
        return b"".join(slices), end


@contextlib.contextmanager
def cut_off(node, protocol="udp"):
    """Drops a node's packets both ways. It needs root, and a network namespace of its own."""
    drops = "".join(f"{protocol} {end} {PORT + node} drop; " for end in ("dport", "sport"))
    rules = f"table inet cut {{ chain in {{ type filter hook input priority 0; {drops}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet cut"], check=True)


def go_program(folder, source):
    """Builds a program that uses clients/go."""
    project = folder / "go"
    project.mkdir()
    (project / "main.go").write_text(source)
    client = os.path.abspath("clients/go")
    module = f"module program\ngo 1.24\nrequire swell v0.0.0\nreplace swell => {client}\n"
    (project / "go.mod").write_text(module)
    subprocess.run(["go", "build", "."], cwd=project, check=True)
    return project / "program"


def wait(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def until(condition, seconds, what):
    assert wait(condition, seconds), what


def conclude(trial):
    """`trial(has_trigger)` says whether the promise was kept. Any exception means exit 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        kept = trial("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise was kept" if kept else "THE BUG SHOWS")
    sys.exit(int(not kept))
