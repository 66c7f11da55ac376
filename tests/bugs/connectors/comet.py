"""Runs examples/cometbft, unchanged: for each validator, `swell run` and the example's program.

COMET may name that program. Otherwise it is built with `go build`.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from cluster import SWELL, Swell, swell, until


class Comet:
    def __init__(self, count, *flags):
        self.scratch = Path(tempfile.mkdtemp(prefix="comet-"))
        self.validators, self.sidecar, self.chain, self.spawned = range(count), {}, {}, []
        self.program = os.path.abspath(os.environ.get("COMET", self.scratch / "cometbft"))
        if "COMET" not in os.environ:
            build = ["go", "build", "-o", self.program, "."]
            subprocess.run(build, cwd="examples/cometbft", check=True)
        # The example writes its genesis with a program that makes keys, and runs no node.
        stand_in = self.scratch / "swell"
        stand_in.write_text(f'#!/bin/sh\n[ "$1" = run ] && exit 0\nexec "{SWELL}" "$@"\n')
        stand_in.chmod(0o700)
        command = [self.program, "-swell", stand_in, "-loopback", count, *flags]
        env = os.environ | {"TMPDIR": str(self.scratch)}
        example = self.spawn(command, os.devnull, os.devnull, env=env, process_group=0)
        settings = f"*/{count - 1}/settings.json"
        until(lambda: list(self.scratch.glob(settings)), 30, "there is no genesis")
        os.killpg(example.pid, signal.SIGKILL)
        time.sleep(1)
        folder = next(self.scratch.glob("swell-cometbft-*"))
        self.homes = [folder / str(validator) for validator in self.validators]
        for path in list(folder.glob("*/data/*")):
            if path.is_dir():
                shutil.rmtree(path)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.spawned:
            stop(process)
        shutil.rmtree(self.scratch)

    def spawn(self, command, out, err, **options):
        with open(out, "a") as stdout, open(err, "a") as stderr:
            words = list(map(str, command))
            self.spawned.append(subprocess.Popen(words, stdout=stdout, stderr=stderr, **options))
        return self.spawned[-1]

    def config(self, validator):
        return ["--config", self.homes[validator] / "swell/config.toml"]

    def command(self, validator, *words):
        return swell(*words, *self.config(validator))

    def client(self, validator):
        home = self.homes[validator]
        api = json.loads((home / "settings.json").read_text())["API"]
        return Swell(api, home / "swell/token")

    def start_sidecar(self, validator):
        command, log = [SWELL, "run", *self.config(validator)], self.homes[validator] / "swell.log"
        self.sidecar[validator] = self.spawn(command, os.devnull, log)
        self.client(validator).wait_alive(20)

    def start_chain(self, validator):
        home = self.homes[validator]
        command = [self.program, "validator", home]
        self.chain[validator] = self.spawn(command, home / "news", home / "cometbft.log")

    def start(self, *validators):
        for validator in validators:
            self.start_sidecar(validator)
        for validator in validators:
            self.start_chain(validator)

    def news(self, validator, kind):
        lines = (self.homes[validator] / "news").read_text().splitlines()
        news = (json.loads(line) for line in lines if line.endswith("}"))
        return [it for it in news if it["Kind"] == kind]

    def height(self, validator):
        return max((it["Height"] for it in self.news(validator, "finalised")), default=0)

    def heights(self):
        return [self.height(validator) for validator in self.validators]

    def log(self, validator):
        return (self.homes[validator] / "cometbft.log").read_text()


def stop(process, how=signal.SIGKILL):
    process.send_signal(how)
    process.wait()
