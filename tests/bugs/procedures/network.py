"""Runs `swell` processes on loopback, and follows docs/operating.md with them."""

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

SWELL = os.environ.get("SWELL", "target/release/swell")
SWELL_OLD = os.environ.get("SWELL_OLD")
PORT = 23400


def run(*words, program=SWELL, check=True):
    """Runs a command. Gives its exit code and all that it printed."""
    done = subprocess.run([program, *map(str, words)], capture_output=True, text=True, timeout=300)
    said = (done.stdout + done.stderr).strip()
    assert not (check and done.returncode), said
    return done.returncode, said


class Network:
    """`flags` are those of `swell init`. Node N has the port `PORT + N`."""

    def __init__(self, count, *flags, stakes=None, has_bls=True):
        self.folder, self.process = Path(tempfile.mkdtemp(prefix="swell-")), {}
        where = ["--out", self.folder, "--port", PORT]
        run("init", "--validators", count, *where, *flags)
        self.roster = self.folder / "roster.toml"
        stake = iter(stakes or [1] * count)
        text = re.sub(r"stake = 1\b", lambda _: f"stake = {next(stake)}", self.roster.read_text())
        self.roster.write_text(text if has_bls else re.sub(r"bls = .*\n", "", text))
        self.keys = re.findall(r'\bkey = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.slot_s = int(re.search(r"slot_ms = (\d+)", text)[1]) / 1000
        self.validators = list(range(count))
        homes = self.folder.glob("validator-*")
        self.homes = sorted(homes, key=lambda home: int(home.name.split("-")[1]))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.process):
            self.kill(node)
        shutil.rmtree(self.folder)

    def join(self, *flags):
        """Runs `swell join`, for a validator unless the flags differ. Gives the node's number."""
        node = len(self.homes)
        home, address = self.folder / f"joiner-{node}", f"127.0.0.1:{PORT + node}"
        where = ["--out", home, "--roster", self.roster, "--listen", address]
        _, said = run("join", *where, *(flags or ["--address", address]))
        self.homes.append(home)
        self.keys.append(re.search(r"[0-9a-f]{64}", said)[0])
        return node

    def follower(self, *upstreams):
        names = (f"{self.keys[node]}@127.0.0.1:{PORT + node}" for node in upstreams)
        return self.join("--follow", ",".join(names))

    def spare(self, of):
        """Makes a second node with the same key, and with its own port and data directory."""
        node = len(self.homes)
        home = self.folder / f"spare-{node}"
        shutil.copytree(self.homes[of], home, ignore=shutil.ignore_patterns("data", "log"))
        config = home / "config.toml"
        config.write_text(config.read_text().replace(f":{PORT + of}", f":{PORT + node}"))
        self.homes.append(home)
        self.keys.append(self.keys[of])
        return node

    def entry(self, node):
        return self.homes[node] / "entry.toml"

    def hide(self, node):
        """Takes a validator's address out of the roster, as if it were behind NAT."""
        line = f'address = "127.0.0.1:{PORT + node}"\n'
        self.roster.write_text(self.roster.read_text().replace(line, ""))

    def change_roster(self, *flags):
        """Adds an epoch, and reloads every running node."""
        run("roster", "change", self.roster, *flags)
        for process in self.process.values():
            process.send_signal(signal.SIGHUP)
        time.sleep(0.5)

    def set(self, setting, value):
        """Changes a setting in the roster. Each node takes it at its next start."""
        text, count = re.subn(rf"{setting} = \d+", f"{setting} = {value}", self.roster.read_text())
        assert count == 1, setting
        self.roster.write_text(text)

    def start(self, node, *flags, program=SWELL, prefix=()):
        words = [*prefix, program, "run", "--config", self.homes[node] / "config.toml", *flags]
        with open(self.homes[node] / "log", "a") as log:
            self.process[node] = subprocess.Popen(list(map(str, words)), stderr=log)

        def answers():
            assert self.process[node].poll() is None, f"node {node}: {self.log(node)[-600:]}"
            return self.call(node, "/healthz")[0] == 200

        until(answers, 20, f"node {node} does not answer")

    def start_all(self, *flags, program=SWELL):
        for node in self.validators:
            self.start(node, *flags, program=program)
        self.ready(*self.validators)

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def ready(self, *nodes, seconds=60):
        until(lambda: all(map(self.is_ready, nodes)), seconds, f"not all of {nodes} are ready")

    def kill(self, node, how=signal.SIGKILL):
        process = self.process.pop(node)
        process.send_signal(how)
        return process.wait()

    def stop(self, node):
        return self.kill(node, signal.SIGTERM)

    def swell(self, node, command, *flags):
        return run(command, "--config", self.homes[node] / "config.toml", *flags, check=False)

    def log(self, node):
        return (self.homes[node] / "log").read_text()

    def disk(self, node):
        return self.homes[node] / "data"

    def wipe(self, node):
        shutil.rmtree(self.disk(node))

    def call(self, node, path, body=None, seconds=40, method=None):
        """A POST if it has a body. Gives the status (None if nothing came) and the answer."""
        headers = {"Authorization": "Bearer " + (self.homes[node] / "token").read_text().strip()}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        connection = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=seconds)
        with contextlib.closing(connection):
            try:
                connection.request(
                    method or ("GET" if body is None else "POST"), path, body, headers
                )
                reply = connection.getresponse()
                answer = reply.read()
            except (OSError, http.client.HTTPException):
                return None, None
        is_json = "json" in reply.getheader("Content-Type", "")
        return reply.status, json.loads(answer) if is_json else answer

    def status(self, node):
        return self.call(node, "/v1/status")[1]

    def slot(self):
        """The slot by the clock."""
        return int((time.time() - self.genesis) / self.slot_s)

    def reach(self, slot, nodes=None):
        """Waits for a slot by the clock, or tells it to the running nodes."""
        if self.genesis:
            return time.sleep(max(0, self.genesis + slot * self.slot_s + 0.01 - time.time()))
        for node in list(self.process) if nodes is None else nodes:
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204

    def publish(self, node, slot, block, query="?wait=dispersed"):
        status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
        assert status == 200, answer
        return answer["root"]

    def supply(self, node, block):
        status, answer = self.call(node, "/v1/blocks", block)
        assert status == 200, answer
        return answer["root"]

    def ask(self, node, path, seconds=40):
        """The answer to a GET, or the word with which it was refused."""
        status, answer = self.call(node, path, seconds=seconds)
        return answer if status == 200 else answer["error"] if status else "no answer"

    def get(self, node, root, timeout_ms=2000):
        return self.ask(node, f"/v1/blocks/{root}?timeout_ms={timeout_ms}", timeout_ms / 1000 + 10)

    def custody(self, node, root):
        """The number of chunks that the node lists, or the word of its refusal."""
        answer = self.ask(node, f"/v1/blocks/{root}/custody")
        return answer if isinstance(answer, str) else len(answer["chunks"])

    def listed(self, node, slot):
        """The roots in a slot's list, or the word of its refusal."""
        answer = self.ask(node, f"/v1/slots/{slot}/blocks")
        return answer if isinstance(answer, str) else [it["root"] for it in answer["blocks"]]

    def header(self, node, root):
        """The slot of a root's header, or the word of its refusal."""
        answer = self.ask(node, f"/v1/blocks/{root}/header")
        return answer if isinstance(answer, str) else answer["slot"]

    def certificate(self, node, root, timeout_ms=5000):
        answer = self.ask(node, f"/v1/blocks/{root}/certificate?timeout_ms={timeout_ms}")
        return answer if isinstance(answer, str) else "certified"

    def read(self, node, slot, timeout_ms=2000):
        """The verdict with which a reader of the slot ends."""
        answer = self.ask(node, f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}")
        if isinstance(answer, str):
            return answer
        while length := int.from_bytes(answer[:4]):
            answer = answer[4 + length :]
        return json.loads(answer[4:])["verdict"]


def until(condition, seconds, what=None):
    """Waits for a condition. If it does not come, this fails with `what`, or else gives False."""
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            assert what is None, what
            return False
        time.sleep(0.05)
    return True


def conclude(trial):
    """`trial(has_trigger)` says whether the promise was kept. Exits with 2 if it fails to."""
    try:
        kept = trial("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise was kept" if kept else "THE BUG SHOWS")
    sys.exit(int(not kept))
