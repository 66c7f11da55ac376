"""One `swell run` process, with its files."""

import contextlib
import os
import signal
import subprocess
import time
import tomllib

import tomli_w

from . import builds
from .api import Api
from .clocks import Clock
from .disks import Disk
from .knobs import Knobs
from .steps import require, until


class Node(Api):
    """A case may change `build`, `flags`, `environment` and `prefix`, for the next start.

    `prefix` is a command that runs the node, such as `["prlimit", "--nofile=64"]`.
    """

    def __init__(self, network, number, home, key, host):
        self.network, self.number, self.home, self.key, self.host = network, number, home, key, host
        self.sandbox, self.record = network.sandbox, network.record
        self.port = network.first_port + number
        self.token = (home / "token").read_text().strip()
        self.build, self.flags, self.environment, self.prefix = network.build, [], {}, []
        self.process, self.run, self.bls, self._is_ended = None, 0, None, True
        self.followers, self._running_roster = [], None
        self.log_path = network.logs / f"node-{number}.log"
        self.knobs = Knobs(network.logs / f"knobs-{number}")
        self.disk, self.clock = Disk(self), Clock(self)
        self.configure(listen=self.address, api=f"127.0.0.1:{self.port}")

    def __repr__(self):
        return f"node {self.number}"

    def note(self, kind, **fields):
        """Adds an entry about this node to the record."""
        return self.record.add(kind, **{"node": self.number, "run": self.run, **fields})

    @property
    def address(self):
        return f"{self.host.ip}:{self.port}"

    @property
    def config(self):
        return self.home / "config.toml"

    def configure(self, **settings):
        """Changes the config file. None deletes a setting."""
        merged = tomllib.loads(self.config.read_text()) | settings
        kept = {name: value for name, value in merged.items() if value is not None}
        self.config.write_text(tomli_w.dumps(kept))
        self._roster = self.home / kept.get("roster", "roster.toml")

    def log(self):
        return self.log_path.read_text(errors="replace")

    def swell(self, *words, seconds=170):
        """Runs a command of the node's build with its config, such as `swell("drain")`.
        The result has a `returncode`, and all that was printed in `stdout`."""
        command = [*self.host.prefix, self.build, *words, "--config", self.config]
        entry = self.note("command", words=list(map(str, words)))
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        done = subprocess.run(list(map(str, command)), timeout=seconds, **output)
        self.note("command_ended", words=entry["words"], code=done.returncode)
        return done

    # Starting.

    def spawn(self, *flags, build=None):
        """Starts the process, and does not wait for it. `flags` are for this start only."""
        require(not self.is_running, f"{self} is running already")
        self.note_exit()
        self.build, self.run, flags = build or self.build, self.run + 1, [*self.flags, *flags]
        libraries = [builds.library("shim"), *self.clock.libraries]
        shim = [f"LD_PRELOAD={':'.join(map(str, libraries))}", f"KNOBS={self.knobs.path}"]
        command = [*self.host.prefix, *self.prefix, "env", *shim, f"DATA={self.disk.real_path}"]
        command += [self.build, "run", "--config", self.config, *flags]
        given = flags[flags.index("--roster") + 1] if "--roster" in flags else None
        self._running_roster, is_current = given or self._roster, self.build == builds.swell()
        fields = {"key": self.key, "is_current": is_current, "flags": list(map(str, flags))}
        self.note("start", **fields, **self._read_roster())
        with open(self.log_path, "a") as log:
            # The node inherits that SIGXFSZ is ignored, which `Disk.limit_files` relies on.
            options = {"stderr": log, "env": os.environ | self.environment}
            self.process = self.sandbox.spawn(*command, restore_signals=False, **options)
        self._is_ended = False

    def _read_roster(self):
        """What the record needs of the process's roster file. A case may have spoilt the file."""
        with contextlib.suppress(OSError, ValueError), open(self._running_roster, "rb") as file:
            roster = tomllib.load(file)
            return {"sets": roster.pop("epoch", []), "roster": roster}
        return {}

    def try_start(self, *flags, build=None, seconds=30):
        """Starts the process. Returns True once its API answers, and False if it exits first."""
        self.spawn(*flags, build=build)

        def is_decided():
            return not self.is_running or self.call("/healthz").status == 200

        until(is_decided, seconds, f"{self} does not answer", pause=0.005)
        return self.is_running

    def start(self, *flags, build=None):
        is_up = self.try_start(*flags, build=build)
        require(is_up, f"{self} did not start: {self.log()[-600:]}")
        return self

    def wait_ready(self, seconds=60):
        until(self.is_ready, seconds, f"{self} is not ready")
        return self

    # Stopping.

    @property
    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def note_exit(self):
        """Records the end of a process that the case did not end."""
        if not self._is_ended and not self.is_running:
            self._is_ended = True
            self.note("exit", code=self.process.returncode)

    def kill(self, how=signal.SIGKILL):
        """Ends the process, if there is one, and returns its exit code."""
        self.note_exit()
        if self.is_running:
            self._is_ended = True
            entry = self.note("stop", signal=how.name)
            self.process.send_signal(how)
            entry.update(code=self.process.wait(), end=time.time())
        return self.process and self.process.wait()

    def stop(self):
        return self.kill(signal.SIGTERM)

    def restart(self, *flags, build=None):
        """Stops cleanly, and starts."""
        self.stop()
        return self.start(*flags, build=build)

    def reload(self):
        self.note("reload", **self._read_roster())
        self.process.send_signal(signal.SIGHUP)

    def pause(self):
        self.note("pause")
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)
        self.note("resume")

    @contextlib.contextmanager
    def paused(self):
        self.pause()
        yield
        self.resume()
