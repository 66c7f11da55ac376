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
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

sys.dont_write_bytecode = True
SWELL = os.environ.get("SWELL", "target/release/swell")
PORT = int(os.environ.get("PORT", 21000))

FULL, WRITES, SYNCS, READS, SLOW_SYNCS, SLOW_READS = 1, 2, 4, 8, 16, 32

# Preloaded into a node, this fails or delays the calls on its data directory, and moves its wall
# clock, as the file $KNOBS says.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static volatile struct {
    int64_t kinds, percent, delay_ms; char file[64]; int64_t page, skew_s;
} *knobs;
#define REAL(name) static typeof(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define FAIL(code) (errno = code, -1)
__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("KNOBS"), O_RDONLY);
    knobs = mmap(0, sizeof *knobs, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}
static int strikes(int kind, int file) {
    if (!knobs || !(knobs->kinds & kind) || random() % 100 >= knobs->percent) return 0;
    char link[32], path[512] = {0}, *data = getenv("DATA");
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, data) == path
        && strstr(path + strlen(data), (char *)knobs->file);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    REAL(pwrite64);
    struct stat about;
    if (strikes(1, file) && !fstat(file, &about) && at + length > about.st_size)
        return FAIL(ENOSPC);
    return strikes(2, file) ? FAIL(EIO) : real(file, bytes, length, at);
}
ssize_t pread64(int file, void *bytes, size_t length, off64_t at) {
    REAL(pread64);
    if (strikes(32, file)) usleep(knobs->delay_ms * 1000);
    return strikes(8, file) && (knobs->page < 0 || at / 4096 == knobs->page)
        ? FAIL(EIO) : real(file, bytes, length, at);
}
int clock_gettime(clockid_t id, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(id, time);
    if (knobs && id == CLOCK_REALTIME) time->tv_sec += knobs->skew_s;
    return result;
}
static int flush(int (*real)(int), int file) {
    if (strikes(16, file)) usleep(knobs->delay_ms * 1000);
    return strikes(4, file) ? FAIL(EIO) : real(file);
}
int fsync(int file) { REAL(fsync); return flush(real, file); }
int fdatasync(int file) { REAL(fdatasync); return flush(real, file); }
"""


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

    def trouble(self, node, kinds=0, file="", percent=100, delay_ms=0, page=-1, skew_s=0):
        """Has the node's disk fail, for the files whose names contain `file`. It must be called
        once before the node starts."""
        if not os.path.exists(f"{self.folder}/shim.so"):
            subprocess.run(
                [
                    "cc",
                    "-shared",
                    "-fPIC",
                    "-O1",
                    "-o",
                    f"{self.folder}/shim.so",
                    "-xc",
                    "-",
                    "-ldl",
                ],
                input=SHIM,
                text=True,
                check=True,
            )
        knobs = os.open(f"{self.homes[node]}/knobs", os.O_WRONLY | os.O_CREAT)
        os.pwrite(
            knobs, struct.pack("qqq64sqq", kinds, percent, delay_ms, file.encode(), page, skew_s), 0
        )
        os.close(knobs)

    def start(self, node, *flags):
        """Whether it came up."""
        env, knobs = dict(os.environ), f"{self.homes[node]}/knobs"
        if os.path.exists(knobs):
            env |= {
                "LD_PRELOAD": f"{self.folder}/shim.so",
                "KNOBS": knobs,
                "DATA": os.path.realpath(self.disk(node)),
            }
        with open(f"{self.homes[node]}/log", "a") as log:
            self.process[node] = subprocess.Popen(
                [SWELL, "run", "--config", f"{self.homes[node]}/config.toml", *map(str, flags)],
                stderr=log,
                restore_signals=False,
                env=env,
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

    def token(self, node):
        return open(f"{self.homes[node]}/token").read().strip()

    def wipe(self, node):
        shutil.rmtree(self.disk(node))

    def is_ready(self, node):
        return self.call(node, "/readyz")[0] == 200

    def swell(self, node, command, *flags):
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

    def supply(self, node, block):
        status, answer = self.call(node, "/v1/blocks", block)
        assert status == 200, answer
        return answer["root"]

    def segments(self, node):
        """Their lengths, by name."""
        lengths = {}
        for name in sorted(os.listdir(self.disk(node))):
            with contextlib.suppress(FileNotFoundError):
                lengths |= (
                    {name: os.path.getsize(f"{self.disk(node)}/{name}")}
                    if name.endswith(".custody")
                    else {}
                )
        return lengths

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


class Writer:
    """A stream's chunked POST."""

    def __init__(self, network, node, slot, query="?wait=dispersed", port=None):
        self.socket = socket.create_connection(("127.0.0.1", port or PORT + node), timeout=40)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            f"POST /v1/slots/{slot}/stream{query} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization:"
            f" Bearer {network.token(node)}\r\nTransfer-Encoding: chunked\r\n\r\n".encode()
        )
        self.block = bytearray()

    def write(self, part):
        self.block += part
        self.socket.sendall(b"%x\r\n%s\r\n" % (len(part), part))

    def answer(self):
        with self.socket:
            try:
                reply = http.client.HTTPResponse(self.socket)
                reply.begin()
                return reply.status, json.loads(reply.read())
            except (OSError, ValueError, http.client.HTTPException) as error:
                return None, repr(error)

    def finish(self):
        with contextlib.suppress(OSError):
            self.socket.sendall(b"0\r\n\r\n")
        return self.answer()

    def hang_up(self):
        self.socket.close()


class Reader(threading.Thread):
    """A stream's GET. `end` is its last line, or {"verdict": "refused" or "cut"}."""

    def __init__(self, network, node, slot, proposer=None, timeout_ms=15000):
        super().__init__(daemon=True)
        self.path = f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}" + (
            f"&proposer={network.keys[proposer]}" if proposer is not None else ""
        )
        self.node, self.bearer, self.seconds = node, network.token(node), timeout_ms / 1000 + 20
        self.bytes, self.slices, self.end, self.began = bytearray(), [], None, time.monotonic()
        self.start()

    def run(self):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", PORT + self.node, timeout=self.seconds)
        ) as connection:
            try:
                connection.request(
                    "GET", self.path, None, {"Authorization": "Bearer " + self.bearer}
                )
                reply = connection.getresponse()
                if reply.status != 200:
                    end = {"verdict": "refused", "status": reply.status} | json.loads(reply.read())
                else:
                    while length := int.from_bytes(reply.read(4), "big"):
                        self.bytes += reply.read(length)
                        self.slices.append((time.monotonic(), length))
                    end = json.loads(reply.read())
            except (OSError, ValueError, http.client.HTTPException) as error:
                end = {"verdict": "cut", "why": repr(error)}
        self.ended, self.end = time.monotonic(), end

    def wait(self):
        self.join()
        return self.end


def happens(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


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


@contextlib.contextmanager
def small_disk(net, node, megabytes):
    """Puts the node's data directory on a tmpfs. Gives a function that fills it, but for so many
    bytes; `None` frees it."""
    path = net.disk(node)
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "small", path], check=True)

    def leave(room):
        with open(f"{path}/junk", "wb") as junk:
            about = os.statvfs(path)
            if room is not None:
                os.posix_fallocate(junk.fileno(), 0, about.f_bavail * about.f_frsize - room)

    try:
        yield leave
    finally:
        if node in net.process:
            net.kill(node)
        subprocess.run(["umount", path])
