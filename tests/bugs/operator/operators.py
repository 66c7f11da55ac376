"""Starts `swell run` processes on loopback, and does what docs/operating.md tells an operator to
do. Standard library only."""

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

sys.dont_write_bytecode = True
SWELL = os.environ.get("SWELL", "target/release/swell")
SWELL_OLD = os.environ.get("SWELL_OLD")
PORT = 21000


class Network:
    """`flags` are those of `swell init`."""

    def __init__(self, count, *flags, stakes=None, program=SWELL):
        self.folder, self.process = tempfile.mkdtemp(prefix="swell-"), {}
        subprocess.run(
            [
                program,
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
        open(self.roster, "w").write(text)
        self.keys = re.findall(r'\bkey = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.slot_s = int(re.search(r"slot_ms = (\d+)", text)[1]) / 1000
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

    def join(self, *flags):
        """Runs `swell join`, for a validator unless the flags say otherwise. Returns the new node's
        number."""
        node = len(self.homes)
        home, address = f"{self.folder}/joiner-{node}", f"127.0.0.1:{PORT + node}"
        out = subprocess.run(
            [
                SWELL,
                "join",
                "--out",
                home,
                "--roster",
                self.roster,
                "--listen",
                address,
                *(flags or ["--address", address]),
            ],
            check=True,
            capture_output=True,
            text=True,
        )
        self.homes.append(home)
        self.keys.append(re.search(r"[0-9a-f]{64}", out.stdout)[0])
        return node

    def change_roster(self, *flags):
        """Adds an epoch, and reloads every running node."""
        subprocess.run(
            [SWELL, "roster", "change", self.roster, *map(str, flags)],
            check=True,
            capture_output=True,
        )
        for process in self.process.values():
            process.send_signal(signal.SIGHUP)

    def start(self, node, *flags, program=SWELL):
        with open(f"{self.homes[node]}/log", "a") as log:
            self.process[node] = subprocess.Popen(
                [program, "run", "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
                stderr=log,
                restore_signals=False,
            )
        for _ in range(800):
            assert self.process[node].poll() is None, (
                f"node {node} did not start: {self.log(node)[-600:]}"
            )
            if self.call(node, "/healthz")[0] == 200:
                return
            time.sleep(0.025)
        raise TimeoutError(f"node {node} does not answer")

    def start_all(self, *flags, program=SWELL):
        for node in self.nodes:
            self.start(node, *flags, program=program)
        self.ready(self.nodes)

    def ready(self, nodes, seconds=60):
        for node in nodes:
            until(
                lambda: self.call(node, "/readyz")[0] == 200, seconds, f"node {node} is not ready"
            )

    def kill(self, node, how=signal.SIGKILL):
        self.process[node].send_signal(how)
        return self.process[node].wait()

    def stop(self, node):
        return self.kill(node, signal.SIGTERM)

    def swell(self, node, command, *flags):
        """Runs a command with the node's config. Returns its exit code and all that it printed."""
        done = subprocess.run(
            [SWELL, command, "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
            capture_output=True,
            text=True,
            timeout=170,
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def disk(self, node):
        return f"{self.homes[node]}/data"

    def wipe(self, node):
        shutil.rmtree(self.disk(node))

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
        """The slot by the clock."""
        return int((time.time() - self.genesis) / self.slot_s)

    def await_slot(self, slot):
        time.sleep(max(0, self.genesis + slot * self.slot_s + 0.01 - time.time()))

    def advance(self, slot, nodes=None, proposer=None):
        for node in self.nodes if nodes is None else nodes:
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204
            if proposer is not None:
                assert (
                    self.call(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})[0]
                    == 204
                )

    def publish(self, node, slot, block, query="?wait=dispersed"):
        status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
        assert status == 200, answer
        return answer["root"]

    def supply(self, node, block):
        status, answer = self.call(node, "/v1/blocks", block)
        assert status == 200, answer
        return answer["root"]

    def get(self, node, root, timeout_ms=2000):
        """The block, or the word with which it was refused."""
        status, answer = self.call(
            node, f"/v1/blocks/{root}?timeout_ms={timeout_ms}", seconds=timeout_ms / 1000 + 10
        )
        return answer if status == 200 else answer["error"] if status else "no answer"

    def custody(self, node, root):
        """The number of chunks that the node lists, or None if it says "ask again"."""
        status, answer = self.call(node, f"/v1/blocks/{root}/custody")
        return len(answer["chunks"]) if status == 200 else 0 if status == 404 else None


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
