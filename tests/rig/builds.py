"""The programs that cases run. A variable names each; without it, the program is built."""

import fcntl
import functools
import hashlib
import os
import shutil
from pathlib import Path

from .sandbox import run

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()

# The last commit that wrote each earlier disk format, and the variable that names its program.
EARLIER = {
    3: ("02005d91", "SWELL_OLD"),
    4: ("2e02cc78", "SWELL_FORMAT_4"),
    5: ("9ef0a9f2", "SWELL_FORMAT_5"),
}
# The last release, from which a network must roll. It writes disk format 6.
RELEASE = ("2fc3de4f", "SWELL_FORMAT_6")


def _made(name, make):
    """Calls `make`, but not while another worker does."""
    (TARGET / "tests").mkdir(parents=True, exist_ok=True)
    with open(TARGET / f"tests/{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return Path(make())


def _named_or_made(variable, make):
    named = os.environ.get(variable)
    return Path(named).absolute() if named else _made(variable, make)


@functools.cache
def swell():
    """The program under test."""

    def make():
        run("cargo", "build", "-q", "--release", "--manifest-path", REPOSITORY / "Cargo.toml")
        return TARGET / "release/swell"

    return _named_or_made("SWELL", make)


def _of_commit(commit, variable):
    script = REPOSITORY / "scripts/build-earlier"
    return _named_or_made(variable, lambda: run(script, commit).strip())


@functools.cache
def earlier(disk_format):
    return _of_commit(*EARLIER[disk_format])


@functools.cache
def release():
    return _of_commit(*RELEASE)


@functools.cache
def rehearsal():
    """The program with one more feature of the wire, and with messages that only it knows."""

    def make():
        run(REPOSITORY / "scripts/build-rehearsal", TARGET / "rehearsal")
        return TARGET / "rehearsal/debug/swell"

    return _named_or_made("SWELL_REHEARSAL", make)


@functools.cache
def lying_peer(name):
    """`liar` or `crooked`. These speak the wire protocol, so they do use Swell's crates."""

    def make():
        crate, out = REPOSITORY / "tests/bugs", TARGET / "bugs/peers"
        shutil.copy(REPOSITORY / "Cargo.lock", crate)
        where = ["--manifest-path", crate / "Cargo.toml", "--target-dir", out]
        run("cargo", "build", "-q", "--bin", name, *where)
        return out / "debug" / name

    return _named_or_made(name.upper(), make)


@functools.cache
def library(name):
    """A C file of this folder, as a library to preload."""
    source = Path(__file__).with_name(f"{name}.c")
    text = source.read_bytes() + source.with_name("knobs.h").read_bytes()
    out = TARGET / f"tests/{name}-{hashlib.sha256(text).hexdigest()[:12]}.so"

    def make():
        if not out.exists():
            run("cc", "-O1", "-shared", "-fPIC", "-o", out, source, "-ldl")
        return out

    return _made(name, make)
