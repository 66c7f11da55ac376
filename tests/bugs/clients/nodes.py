"""Starts `swell run` processes on loopback and talks to them, for the reproductions beside this
file. Standard library only."""

import contextlib
import http.client
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

SWELL = os.environ.get("SWELL", "target/release/swell")
PORT = int(os.environ.get("PORT", 21000))


class Network:
    """`flags` are those of `swell init`. Validator i proposes the slots that `schedule` gives
    it."""

    def __init__(self, count, *flags, stakes=None, schedule=None):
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
        text = (
            text.replace("\nfirst_slot", f"\nschedule = {schedule}\nfirst_slot")
            if schedule
            else text
        )
        open(self.roster, "w").write(text)
        self.keys = re.findall(r'key = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.nodes = range(count)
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

    def start(self, node, *flags):
        """Whether it came up."""
        with open(f"{self.homes[node]}/log", "w") as log:
            self.process[node] = subprocess.Popen(
                [SWELL, "run", "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
                stderr=log,
                restore_signals=False,
            )
        for _ in range(400):
            if self.process[node].poll() is not None:
                return False
            if self.call(node, "/healthz")[0] == 200:
                return True
            time.sleep(0.025)
        raise TimeoutError(f"node {node} does not answer")

    def start_all(self, *flags):
        assert all(self.start(node, *flags) for node in self.nodes), (
            "a node did not start; are its ports free?"
        )
        self.ready(self.nodes)

    def ready(self, nodes):
        for node in nodes:
            assert any(
                self.call(node, "/readyz")[0] == 200 or time.sleep(0.1) for _ in range(400)
            ), f"node {node} is not ready"

    def kill(self, node, how=signal.SIGKILL):
        self.process[node].send_signal(how)
        return self.process[node].wait()

    def fill_disk(self, node, full=True):
        """Python ignores SIGXFSZ and the node inherits that, so a limit on a file's size acts as a
        full disk."""
        resource.prlimit(
            self.process[node].pid,
            resource.RLIMIT_FSIZE,
            (1 if full else resource.RLIM_INFINITY, resource.RLIM_INFINITY),
        )

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

    def disk(self, node):
        return f"{self.homes[node]}/data"

    def call(self, node, path, body=None, seconds=40):
        """A POST if it has a body. Returns the status, which is None if nothing came, and the
        answer."""
        headers = {"Authorization": "Bearer " + open(f"{self.homes[node]}/token").read().strip()}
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
                assert (
                    self.call(node, f"/v1/slots/{slot}/proposer", {"key": self.keys[proposer]})[0]
                    == 204
                )

    def publish(self, node, slot, block, query="?wait=dispersed"):
        status, answer = self.call(node, f"/v1/slots/{slot}/block{query}", block)
        assert status == 200, answer
        return answer["root"]

    def get(self, node, root, timeout_ms=2000):
        """The block, or the word with which it was refused."""
        status, answer = self.call(
            node, f"/v1/blocks/{root}?timeout_ms={timeout_ms}", seconds=timeout_ms / 1000 + 10
        )
        return answer if status == 200 else answer["error"] if status else "no answer"

    def custody(self, node, root):
        return len(self.call(node, f"/v1/blocks/{root}/custody")[1]["chunks"])

    def epoch(self, first_slot, schedule=None):
        validators = [
            {"key": key, "address": f"127.0.0.1:{PORT + i}", "stake": 1}
            for i, key in enumerate(self.keys)
        ]
        return {
            "first_slot": first_slot,
            "seed": os.urandom(32).hex(),
            "validators": validators,
        } | ({"schedule": schedule} if schedule else {})


def cut(node, is_cut=True):
    """Drops the node's UDP both ways. It needs a network namespace of its own."""
    rules = (
        f"table inet cut {{ chain in {{ type filter hook input priority 0; udp dport {PORT + node}"
        f" drop; udp sport {PORT + node} drop; }}; }}"
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=rules if is_cut else "delete table inet cut",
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
