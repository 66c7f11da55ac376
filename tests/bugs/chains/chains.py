"""Runs examples/cometbft, unchanged, and small programs that embed swell-node, as separate
processes. Standard library only.

Run from the root of a checkout. Programs are built offline, into CARGO_TARGET_DIR or ./target; the
first build takes minutes. COMET may name a built program of examples/cometbft."""

import contextlib
import glob
import http.client
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

SWELL = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
TARGET = os.path.abspath(os.environ.get("CARGO_TARGET_DIR", "target"))
HERE = os.path.dirname(os.path.abspath(__file__))


def comet_program():
    if "COMET" in os.environ:
        return os.path.abspath(os.environ["COMET"])
    env = os.environ | {"PATH": os.environ["PATH"] + ":/usr/local/go/bin", "GOPROXY": "off"}
    subprocess.run(
        ["go", "build", "-o", f"{TARGET}/swell-cometbft", "."],
        cwd="examples/cometbft",
        env=env,
        check=True,
    )
    return f"{TARGET}/swell-cometbft"


def client_program(name):
    """Builds NAME.rs, beside this file, on the checkout's own swell-node."""
    project = f"{TARGET}/clients/{name}"
    os.makedirs(project, exist_ok=True)
    shutil.copy("Cargo.lock", project)
    with open(f"{project}/Cargo.toml", "w") as manifest:
        manifest.write(f"""[package]
name = "{name}"
version = "0.0.0"
edition = "2024"
[workspace]
[[bin]]
name = "{name}"
path = "{HERE}/{name}.rs"
[dependencies]
swell-node = {{ path = "{os.path.abspath("crates/node")}", default-features = false }}
tokio = {{ version = "1", features = ["macros", "rt", "rt-multi-thread", "sync", "time"] }}
[profile.release]
opt-level = 2
""")
    subprocess.run(
        [
            "cargo",
            "build",
            "-q",
            "--release",
            "--offline",
            "--manifest-path",
            f"{project}/Cargo.toml",
            "--target-dir",
            f"{TARGET}/clients/target",
        ],
        check=True,
    )
    return f"{TARGET}/clients/target/release/{name}"


def wait(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def until(condition, seconds, what):
    assert wait(condition, seconds), what


def lines(path):
    with contextlib.suppress(OSError), open(path) as file:
        return [json.loads(line) for line in file if line.endswith("}\n")]
    return []


def end_with_children(process):
    """A demonstration's children die with it. This waits until they have."""
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    children = [
        os.pidfd_open(int(pid))
        for path in glob.glob(f"/proc/{process.pid}/task/*/children")
        for pid in open(path).read().split()
    ]
    process.kill()
    process.wait()
    for child in children:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(child, signal.SIGKILL)
        select.select([child], [], [], 30)
    time.sleep(1)


class Processes:
    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.all:
            process.kill()
            process.wait()
        for mount in self.mounts:
            subprocess.run(["umount", mount])
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.scratch)

    def begin(self):
        self.scratch, self.all, self.mounts = tempfile.mkdtemp(prefix="chain-"), [], []

    def spawn(self, command, out, err, **more):
        with open(out, "a") as out, open(err, "a") as err:
            self.all.append(
                subprocess.Popen(list(map(str, command)), stdout=out, stderr=err, **more)
            )
        return self.all[-1]


class Comet(Processes):
    """examples/cometbft. Its own program writes the genesis. Each validator is `swell run` and
    `PROGRAM validator HOME`."""

    def __init__(self, count, *flags, powers=None):
        self.program, self.nodes, self.sidecar, self.comet = comet_program(), range(count), {}, {}
        self.begin()
        # The demonstration is given a program that makes keys and the roster, and runs no node.
        with open(f"{self.scratch}/swell", "w") as stand_in:
            stand_in.write(f'#!/bin/sh\n[ "$1" = run ] && exit 0\nexec "{SWELL}" "$@"\n')
        os.chmod(f"{self.scratch}/swell", 0o700)
        command = [self.program, "-swell", f"{self.scratch}/swell", "-loopback", count, *flags]
        demonstration = self.spawn(
            command, os.devnull, os.devnull, env=os.environ | {"TMPDIR": self.scratch}
        )
        until(
            lambda: glob.glob(f"{self.scratch}/*/{count - 1}/settings.json"),
            30,
            "there is no genesis",
        )
        end_with_children(demonstration)
        self.folder = glob.glob(f"{self.scratch}/swell-cometbft-*")[0]
        self.api = [json.load(open(f"{self.folder}/{v}/settings.json"))["API"] for v in self.nodes]
        for v in self.nodes:
            for path in glob.glob(f"{self.folder}/{v}/data/*"):
                os.path.isdir(path) and shutil.rmtree(path)
            if powers:
                genesis = json.load(open(f"{self.folder}/{v}/config/genesis.json"))
                for member, power in zip(genesis["validators"], powers, strict=False):
                    member["power"] = str(power)
                json.dump(genesis, open(f"{self.folder}/{v}/config/genesis.json", "w"))

    def disk(self, v):
        return f"{self.folder}/{v}/swell/data"

    def config(self, v):
        return f"{self.folder}/{v}/swell/config.toml"

    def start_sidecar(self, v, *flags):
        self.sidecar[v] = self.spawn(
            [SWELL, "run", "--config", self.config(v), *flags],
            os.devnull,
            f"{self.folder}/{v}/swell.log",
            restore_signals=False,
        )
        until(lambda: self.call(v, "/healthz")[0] == 200, 20, "a sidecar did not start")

    def start_comet(self, v):
        self.comet[v] = self.spawn(
            [self.program, "validator", f"{self.folder}/{v}"],
            f"{self.folder}/{v}/news",
            f"{self.folder}/{v}/cometbft.log",
        )

    def start(self, *which):
        for v in which:
            self.start_sidecar(v)
        for v in which:
            self.start_comet(v)

    def stop(self, process, how=signal.SIGKILL):
        process.send_signal(how)
        process.wait()

    def last(self, v, kind):
        return max(
            [n["Height"] for n in lines(f"{self.folder}/{v}/news") if n["Kind"] == kind], default=0
        )

    def height(self, v):
        return self.last(v, "finalised")

    def heights(self):
        return [self.height(v) for v in self.nodes]

    def log(self, v, name="cometbft"):
        return open(f"{self.folder}/{v}/{name}.log").read()

    def call(self, v, path, body=None, seconds=15):
        headers = {
            "Authorization": "Bearer " + open(f"{self.folder}/{v}/swell/token").read().strip()
        }
        with contextlib.closing(
            http.client.HTTPConnection(self.api[v], timeout=seconds)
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


class Embedded(Processes):
    """Processes of validator.rs. `ask` gives a call's answer, or `again …` for a transient error,
    or `error …`."""

    def __init__(self, slot_ms=1000, retained="-"):
        self.program, self.process, self.settings = (
            client_program("validator"),
            {},
            [slot_ms, retained],
        )
        self.begin()

    def start(self, v, *sets, **env):
        command = list(map(str, [self.program, v, f"{self.scratch}/{v}", *self.settings, *sets]))
        with open(f"{self.scratch}/{v}.events", "a") as events:
            self.process[v] = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=events,
                text=True,
                env=os.environ | env,
            )
        self.all.append(self.process[v])

    def kill(self, v):
        self.process[v].kill()
        self.process[v].wait()

    def ask(self, v, *words):
        print(*words, file=self.process[v].stdin, flush=True)
        assert select.select([self.process[v].stdout], [], [], 90)[0], f"{words} got no answer"
        return self.process[v].stdout.readline().strip()

    def tell(self, nodes, *words):
        for v in nodes:
            answer = self.ask(v, *words)
            assert answer == "()", (v, words, answer)

    def events(self, v):
        return open(f"{self.scratch}/{v}.events").read()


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
