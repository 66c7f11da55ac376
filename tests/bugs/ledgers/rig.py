"""Real nodes, each in a network namespace of its own, with this process's as their router.

A script needs root, `ip` and `nft`. It moves itself into a fresh namespace, so no packet leaves.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

SWELL = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
now, sleep = time.time, asyncio.sleep


def sh(*words, stdin=""):
    done = subprocess.run([str(it) for it in words], input=stdin, text=True, capture_output=True)
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout + done.stderr


async def until(condition, seconds):
    end = now() + seconds
    while not condition() and now() < end:
        await sleep(0.01)
    return bool(condition())


async def read_head(reader):
    lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
    fields = (line.partition(": ") for line in lines[1:])
    return int(lines[0].split()[1]), {name.lower(): value for name, _, value in fields}


async def read_body(reader, head):
    if "chunked" not in head.get("transfer-encoding", ""):
        yield await reader.readexactly(int(head.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]


class Host:
    def __init__(self, rig, index, home, key, namespace):
        self.rig, self.index, self.home, self.key = rig, index, home, key
        self.ip, self.namespace = f"10.77.{index}.2", namespace
        self.token = (home / "token").read_text().strip()
        self.roster, self.flags, self.process = rig.work / "roster.toml", [], None

    async def start(self):
        self.process = self.rig.spawn(
            f"host-{self.index}",
            *("nsenter", "-n", "-t", self.namespace, SWELL, "run"),
            *("--config", self.home / "config.toml", "--roster", self.roster),
            *("--listen", f"{self.ip}:7400", "--api-socket", self.home / "api"),
            *("--other-followers", 4, "--coding-threads", 1, *self.flags),
        )
        for _ in range(2000):
            assert self.process.poll() is None, f"node {self.index} does not start"
            with contextlib.suppress(OSError, EOFError):
                return await self.ask("/healthz")
            await sleep(0.01)
        raise AssertionError(f"node {self.index} does not answer")

    async def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        assert await until(lambda: self.process.poll() is not None, 15)

    def wipe(self):
        shutil.rmtree(self.home / "data")
        for second_guard in self.home.glob("signed-*"):
            second_guard.unlink()

    async def open(self, method, path, body=b"", more=""):
        reader, writer = await asyncio.open_unix_connection(str(self.home / "api"))
        head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.token}\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n{more}\r\n".encode() + body)
        return reader, writer

    async def ask(self, path, body=None, method=None):
        """The status and the answer. A request with a body is a POST."""
        method, more = method or ("GET" if body is None else "POST"), ""
        if isinstance(body, dict):
            body, more = json.dumps(body).encode(), "Content-Type: application/json\r\n"
        reader, writer = await self.open(method, path, body or b"", more)
        with contextlib.closing(writer):
            status, head = await read_head(reader)
            answer = b"".join([part async for part in read_body(reader, head)])
        return status, json.loads(answer) if "json" in head.get("content-type", "") else answer

    async def events(self):
        """A list that grows with the node's events from now on."""
        reader, writer = await self.open("GET", "/v1/events")
        (_, head), events = await read_head(reader), []

        async def follow(rest=b""):
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                async for part in read_body(reader, head):
                    *lines, rest = (rest + part).split(b"\n")
                    events.extend(json.loads(it[5:]) for it in lines if it.startswith(b"data:"))

        self.rig.tasks.append(asyncio.ensure_future(follow()))
        return events

    async def is_ready(self):
        return (await self.ask("/readyz"))[0] == 200

    async def give(self, validator_set):
        status, answer = await self.ask("/v1/epochs", validator_set)
        assert status == 204, answer

    async def certify(self, slot, block=None):
        """Publishes a block, and gives its root and certificate."""
        block = os.urandom(100_000) if block is None else block
        status, answer = await self.ask(f"/v1/slots/{slot}/block?wait=dispersed", block)
        assert status == 200, answer
        return answer["root"], answer["certificate"]

    async def denials(self, slot, root):
        """Prints what the header, the list and a reader say of a block. Gives the denials."""
        header, _ = await self.ask(f"/v1/blocks/{root}/header")
        status, listed = await self.ask(f"/v1/slots/{slot}/blocks")
        listed = [it["root"][:8] for it in listed["blocks"]] if status == 200 else status
        _, stream = await self.ask(f"/v1/slots/{slot}/stream?timeout_ms=1000")
        end = json.loads(stream[stream.rindex(b'{"verdict"') :])["verdict"]
        ready = await self.is_ready()
        print(f"node {self.index}, slot {slot}: {ready=}, {header=}, {listed=}, reader={end}")
        said = {"header": header == 404, "list": listed == [], "reader": end == "abandoned"}
        return [call for call, denies in said.items() if denies]


class Rig:
    """`entries` and `file` may be changed until `begin`."""

    def __init__(self, count, *flags):
        self.top = Path(tempfile.mkdtemp(prefix="sw"))
        self.work, self.hosts, self.children, self.tasks = self.top / "w", [], [], []
        sh(SWELL, "init", "--validators", count, "--out", self.work, *flags)
        self.file = tomllib.loads((self.work / "roster.toml").read_text())
        self.entries = list(self.file["epoch"][0]["validators"])
        for index, entry in enumerate(self.entries):
            entry["address"] = f"10.77.{index}.2:7400"
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def spawn(self, name, *words):
        with open(self.top / f"{name}.log", "a") as log:
            words = ["setpriv", "--pdeathsig", "KILL", *map(str, words)]
            self.children.append(subprocess.Popen(words, stdout=log, stderr=log))
        return self.children[-1]

    def save_roster(self, name="roster.toml"):
        def table(title, fields):
            plain = (it for it in fields.items() if it[0] not in ("epoch", "validators"))
            return title + "".join(f"{key} = {json.dumps(value)}\n" for key, value in plain)

        text = table("", self.file)
        for epoch in self.file["epoch"]:
            text += table("[[epoch]]\n", epoch)
            text += "".join(table("[[epoch.validators]]\n", it) for it in epoch["validators"])
        (self.work / name).write_text(text)
        return self.work / name

    async def add(self, home, key):
        index, pid = len(self.hosts), self.spawn("links", "unshare", "-n", "sleep", "infinity").pid
        assert await until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", 5)
        host, router, device = Host(self, index, home, key, pid), f"10.77.{index}.1", f"h{index}"
        sh("ip", "link", "add", device, "type", "veth", "peer", "name", "wan", "netns", pid)
        sh("ip", "-batch", "-", stdin=f"addr add {router}/24 dev {device}\nlink set {device} up\n")
        setup = f"addr add {host.ip}/24 dev wan\nlink set wan up\nlink set lo up\n"
        setup += f"route add default via {router}\n"
        sh("nsenter", "-n", "-t", pid, "ip", "-batch", "-", stdin=setup)
        self.hosts.append(host)
        return host

    async def begin(self, members=None):
        """Starts the first so many validators, who are the first set. Gives all the hosts."""
        self.file["epoch"][0]["validators"] = self.entries[:members]
        self.save_roster()
        homes = sorted(self.work.glob("validator-*"), key=lambda it: int(it.name.split("-")[1]))
        for home, entry in zip(homes, self.entries, strict=True):
            await self.add(home, entry["key"])
        await asyncio.gather(*(it.start() for it in self.hosts[:members]))
        await self.wait_ready(self.hosts[:members])
        return list(self.hosts)

    def new_set(self, first_slot, hosts, **more):
        """A set of these hosts, in which the first has every turn."""
        validators = [self.entries[it.index] for it in hosts]
        fields = {"first_slot": first_slot, "seed": "7" * 64, "schedule": [0]}
        return fields | {"validators": validators} | more

    def clock_slot(self):
        return int((now() * 1000 - self.file["genesis_unix_ms"]) / self.file["slot_ms"])

    async def reach(self, slot):
        assert await until(lambda: self.clock_slot() >= slot, 120)
        return slot

    async def tell(self, hosts, slot, proposer=None):
        for host in hosts:
            assert (await host.ask(f"/v1/slots/{slot}", b""))[0] == 204
            if proposer:
                name = {"key": proposer.key}
                assert (await host.ask(f"/v1/slots/{slot}/proposer", name))[0] == 204

    def drop(self, *rules):
        """From now on the router drops the packets that match, and no others."""
        rules = "".join(f"{it} drop; " for it in rules)
        chain = f"chain f {{ type filter hook forward priority 0; {rules}}}"
        sh("nft", "-f", "-", stdin=f"flush ruleset\ntable ip t {{ {chain}; }}")

    def cut_off(self, side):
        ips = "{" + ",".join(it.ip for it in side) + "}"
        self.drop(f"ip saddr {ips} ip daddr != {ips}", f"ip daddr {ips} ip saddr != {ips}")

    async def wait_ready(self, hosts, seconds=40):
        end = now() + seconds
        for host in hosts:
            while not await host.is_ready():
                assert now() < end, f"node {host.index} is not ready"
                await sleep(0.05)

    def close(self):
        for task in self.tasks:
            task.cancel()
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.top, ignore_errors=True)


def conclude(trial, count, *flags):
    """Plays `trial(rig, has_trigger)`, which says whether the bug showed, and exits."""

    async def play():
        rig = Rig(count, *flags)
        try:
            return await asyncio.wait_for(trial(rig, "--control" not in sys.argv), 300)
        finally:
            rig.close()

    try:
        if "--in-namespace" not in sys.argv:
            sh("unshare", "-n", "true")
            os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--in-namespace"])
        shows = asyncio.run(play())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("THE BUG SHOWS" if shows else "the promise was kept")
    sys.exit(int(bool(shows)))
