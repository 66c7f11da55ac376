"""Starts `swell run` processes on loopback and talks to them, for the scripts beside this file."""

import contextlib
import http.client
import json
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback

sys.dont_write_bytecode = True
SWELL = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
PORT = int(os.environ.get("PORT", 21000))

# Linux stops CLOCK_MONOTONIC while a host is suspended. The wall clock and CLOCK_BOOTTIME go on.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile int64_t *slept;
__attribute__((constructor)) static void begin(void) {
    slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0);
}
static struct timespec plus(struct timespec t, int64_t by) {
    int64_t ns = t.tv_sec * 1000000000 + t.tv_nsec + by;
    return (struct timespec){ns / 1000000000, ns % 1000000000};
}
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (!slept || (id != CLOCK_MONOTONIC && id != CLOCK_MONOTONIC_RAW
            && id != CLOCK_MONOTONIC_COARSE))
        return real(id, t);
    int64_t by;
    do by = *slept, real(id, t); while (by != *slept);
    *t = plus(*t, -by);
    return 0;
}
// A futex's deadline is a reading of that clock.
long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long a[6];
    struct timespec t;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    if (slept && number == SYS_futex
        && ((int)a[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && a[3])
        t = plus(*(struct timespec *)a[3], *slept), a[3] = (long)&t;
    return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
"""


class Network:
    """`flags` are those of `swell init`. Node i uses PORT + i."""

    def __init__(self, count, *flags):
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
        self.keys = re.findall(r'key = "(\w+)"', text)
        self.genesis = int((re.search(r"genesis_unix_ms = (\d+)", text) or [0, 0])[1]) / 1000
        self.slot_s = int(re.search(r"slot_ms = (\d+)", text)[1]) / 1000
        self.nodes = list(range(count))
        self.homes = [f"{self.folder}/validator-{i}" for i in self.nodes]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.process:
            self.kill(node)
            if os.environ.get("SHOW_LOGS"):
                print(f"--- {node}\n{self.log(node)[-1500:]}")
        shutil.rmtree(self.folder)

    def add_spare(self, of):
        """A second node with this one's key, and a port and a data directory of its own."""
        node, home = len(self.homes), f"{self.folder}/spare"
        shutil.copytree(self.homes[of], home, ignore=shutil.ignore_patterns("data"))
        text = open(f"{home}/config.toml").read().replace(f":{PORT + of}", f":{PORT + node}")
        open(f"{home}/config.toml", "w").write(text)
        self.homes.append(home)
        return node

    def start(self, node, *flags, prefix=(), **options):
        """Whether it came up."""
        with open(f"{self.homes[node]}/log", "a") as log:
            command = [
                *prefix,
                SWELL,
                "run",
                "--config",
                f"{self.homes[node]}/config.toml",
                *map(str, flags),
            ]
            self.process[node] = subprocess.Popen(command, **({"stderr": log} | options))
        for _ in range(800):
            if self.process[node].poll() is not None:
                return False
            if self.call(node, "/healthz")[0] == 200:
                return True
            time.sleep(0.025)
        raise TimeoutError(f"node {node} does not answer")

    def start_suspendable(self, node):
        shim, slept = f"{self.folder}/shim.so", f"{self.homes[node]}/slept"
        if not os.path.exists(shim):
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-O1", "-o", shim, "-x", "c", "-"],
                input=SHIM,
                text=True,
                check=True,
            )
        open(slept, "wb").write(bytes(8))
        return self.start(node, env=os.environ | {"LD_PRELOAD": shim, "SLEPT": slept})

    @contextlib.contextmanager
    def suspended(self, node, clock_stops=True, stays_cut=False):
        """The process does not run, and no packet reaches it. Its monotonic clock may stand still
        meanwhile."""
        self.process[node].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process[node].pid, os.WSTOPPED)
        began = time.monotonic_ns()
        cut(node)
        try:
            yield
        finally:
            if not stays_cut:
                cut(node, False)
            if clock_stops:
                with (
                    open(f"{self.homes[node]}/slept", "r+b") as file,
                    mmap.mmap(file.fileno(), 8) as slept,
                ):
                    slept[:] = struct.pack(
                        "q", struct.unpack("q", slept[:])[0] + time.monotonic_ns() - began
                    )
            self.process[node].send_signal(signal.SIGCONT)

    def start_all(self, *flags):
        assert all(self.start(node, *flags) for node in self.nodes if node not in self.process), (
            "a node did not start"
        )
        self.ready(self.nodes)

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def ready(self, nodes):
        for node in nodes:
            until(lambda: self.is_ready(node), 40, f"node {node} is not ready")

    def kill(self, node, how=signal.SIGKILL):
        self.process[node].send_signal(how)
        return self.process[node].wait()

    def log(self, node):
        return open(f"{self.homes[node]}/log").read()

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

    def cli(self, node, *words, **options):
        command = [SWELL, *map(str, words), "--config", f"{self.homes[node]}/config.toml"]
        return subprocess.run(
            command,
            **({"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "timeout": 60} | options),
        )

    def advance(self, slot, nodes=None):
        for node in self.nodes if nodes is None else nodes:
            assert self.call(node, f"/v1/slots/{slot}", b"")[0] == 204

    def next_slot(self, is_wanted=lambda slot: True):
        """On a network that follows the clock: waits until such a slot begins."""
        slot = int((time.time() - self.genesis) / self.slot_s) + 1
        while not is_wanted(slot):
            slot += 1
        time.sleep(max(0, self.genesis + slot * self.slot_s + 0.005 - time.time()))
        return slot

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


def cut(node, is_cut=True):
    """Drops the node's UDP both ways. It needs a network namespace of its own."""
    rules = (
        f"table inet cut{node} {{ chain in {{ type filter hook input priority 0; udp dport"
        f" {PORT + node} drop; udp sport {PORT + node} drop; }}; }}"
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=rules if is_cut else f"delete table inet cut{node}",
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
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        kept = trial("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise was kept" if kept else "THE BUG SHOWS")
    sys.exit(int(not kept))
