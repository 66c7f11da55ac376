"""Real nodes, each in a network namespace of its own, and an HTTP client that records every call.
This process's namespace is the router. Run it inside a fresh one."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

SWELL = os.environ.get("SWELL", "target/release/swell")
now, sleep = time.time, asyncio.sleep


def sh(*words, stdin=""):
    done = subprocess.run([str(w) for w in words], input=stdin, text=True, capture_output=True)
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout


async def until(condition, seconds):
    end = now() + seconds
    while not condition() and now() < end:
        await sleep(0.02)
    return bool(condition())


class Host:
    """`life` counts its processes, and `disk` its data directories."""

    def __init__(self, index, home, key, pid, role):
        self.i, self.home, self.key, self.ns, self.role = index, home, key, pid, role
        self.ip, self.data = f"10.77.{index}.2", home / "data"
        self.token = (home / "token").read_text().strip()
        self.process, self.life, self.disk, self.flags, self.env = None, 0, 0, [], {}
        self.up = self.ready = self.busy = self.paused = self.untold = False

    def sent(self):
        lines = Path(f"/proc/{self.ns}/net/dev").read_text().splitlines()[2:]
        return sum(int(it.split(":")[1].split()[8]) for it in lines if "wan:" in it)

    def knobs(self, skew_ms=0, trouble=0, percent=100):
        with open(self.home / "knobs", "r+b") as file:
            file.write(struct.pack("qqq", skew_ms, trouble, percent))


class Rig:
    def __init__(self, count, *flags, out=None):
        self.top = Path(tempfile.mkdtemp(prefix="sw"))
        self.work, self.out = self.top / "w", Path(out or self.top)
        self.out.mkdir(parents=True, exist_ok=True)
        self.log = open(self.out / "record.jsonl", "w")
        self.hosts, self.children, self.rules, self.tasks = [], [], [], set()
        sh(SWELL, "init", "--validators", count, "--out", self.work, *flags)
        self.file = tomllib.loads((self.work / "roster.toml").read_text())
        self.entries = list(self.file["epoch"][0]["validators"])
        for i, entry in enumerate(self.entries):
            entry["address"] = f"10.77.{i}.2:7400"
        self.homes = sorted(self.work.glob("validator-*"), key=lambda p: int(p.name.split("-")[1]))
        self.genesis = self.file.get("genesis_unix_ms", now() * 1000) / 1000
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def clock_slot(self):
        return int((now() - self.genesis) * 1000 / self.file["slot_ms"])

    def note(self, k, **fields):
        fields = {"k": k, "t": now(), "e": now()} | fields
        self.log.write(json.dumps(fields) + "\n")
        return fields

    def go(self, work):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.note("driver_error", error=repr(task.exception()))
                traceback.print_exception(task.exception())

        task = asyncio.ensure_future(work)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    def save_roster(self):
        def table(title, fields):
            return title + "".join(
                f"{k} = {json.dumps(v)}\n"
                for k, v in fields.items()
                if k not in ("epoch", "validators")
            )

        text = table("", self.file)
        for epoch in self.file["epoch"]:
            text += table("[[epoch]]\n", epoch) + "".join(
                table("[[epoch.validators]]\n", it) for it in epoch["validators"]
            )
        (self.work / "roster.toml").write_text(text)

    def spawn(self, name, *words, env=None):
        with open(self.out / f"{name}.log", "a") as file:
            words = ["setpriv", "--pdeathsig", "KILL", *map(str, words)]
            self.children.append(
                subprocess.Popen(
                    words,
                    stdout=file,
                    stderr=file,
                    env=os.environ | (env or {}),
                    restore_signals=False,
                )
            )
        return self.children[-1]

    async def add(self, home, key, mbps=0, role="validator"):
        i, pid = len(self.hosts), self.spawn("links", "unshare", "-n", "sleep", "infinity").pid
        await until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", 5)
        host, router = Host(i, home, key, pid, role), f"10.77.{i}.1"
        sh("ip", "link", "add", f"h{i}", "type", "veth", "peer", "name", "wan", "netns", pid)
        for enter, device, ip in (
            ([], f"h{i}", router),
            (["nsenter", "-n", "-t", pid], "wan", host.ip),
        ):
            setup = f"addr add {ip}/24 dev {device}\nlink set {device} up\n"
            setup += f"link set lo up\nroute add default via {router}\n" if enter else ""
            sh(
                *enter,
                "ip",
                "-batch",
                "-",
                stdin=setup + (f"link set {device} gso_max_segs 1\n" if mbps else ""),
            )
            if mbps:
                sh(
                    *enter,
                    "tc",
                    *f"qdisc add dev {device} root tbf rate {mbps}mbit".split(),
                    *"burst 8000 latency 100ms".split(),
                )
        (home / "knobs").write_bytes(bytes(24))
        self.hosts.append(host)
        self.note("host", h=i, key=key, role=role, mbps=mbps)
        return host

    async def add_validators(self, mbps=0):
        self.save_roster()
        return [
            await self.add(home, entry["key"], mbps)
            for home, entry in zip(self.homes, self.entries, strict=False)
        ]

    async def add_spare(self, of, mbps=0):
        home = self.work / f"spare-{len(self.hosts)}"
        shutil.copytree(of.home, home, ignore=shutil.ignore_patterns("data", "api"))
        return await self.add(home, of.key, mbps, "spare")

    async def add_follower(self, upstreams, mbps=0):
        home = self.work / f"follower-{len(self.hosts)}"
        sh(
            SWELL,
            "join",
            "--out",
            home,
            "--follow",
            ",".join(f"{it.key}@{it.ip}:7400" for it in upstreams),
        )
        return await self.add(home, home.name, mbps, "follower")

    async def start(self, host):
        host.life += 1
        began = now()
        host.process = process = self.spawn(
            f"host-{host.i}",
            "nsenter",
            "-n",
            "-t",
            host.ns,
            "env",
            *(f"{k}={v}" for k, v in host.env.items()),
            SWELL,
            "run",
            "--config",
            host.home / "config.toml",
            "--roster",
            self.work / "roster.toml",
            "--listen",
            f"{host.ip}:7400",
            "--api-socket",
            host.home / "api",
            "--other-followers",
            4,
            "--coding-threads",
            1,
            *host.flags,
        )
        while (
            process.poll() is None
            and now() < began + 30
            and not (await self.call(host, "", "/healthz"))["s"]
        ):
            await sleep(0.01)
        host.up = process.poll() is None
        self.note("start", t=began, h=host.i, life=host.life, disk=host.disk, exit=process.poll())

    async def stop(self, host, how=signal.SIGKILL):
        began, ran = now(), host.process.poll() is None
        host.up = False
        host.process.send_signal(how)
        if not await until(lambda: host.process.poll() is not None, 15):
            host.process.kill()
            host.process.wait()
        host.ready = False
        self.note(
            "stop",
            t=began,
            h=host.i,
            life=host.life,
            signal=int(how),
            ran=ran,
            exit=host.process.poll(),
        )

    def wipe(self, host):
        shutil.rmtree(host.data, ignore_errors=True)
        for second_guard in host.data.parent.glob("signed-*"):
            second_guard.unlink()
        host.disk += 1

    def drop(self, add=(), remove=()):
        """The router drops the packets that match."""
        self.rules += add
        for rule in remove:
            self.rules.remove(rule)
        rules = "".join(f"{it} drop; " for it in self.rules)
        sh(
            "nft",
            "-f",
            "-",
            stdin=(
                "flush ruleset\ntable ip t { chain f { type filter hook forward priority 0;"
                f" {rules}}}; }}"
            ),
        )

    async def open(self, host, method, path, headers=""):
        reader, writer = await asyncio.open_unix_connection(str(host.home / "api"), limit=1 << 22)
        writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer"
            f" {host.token}\r\n{headers}\r\n".encode()
        )
        return reader, writer

    async def call(
        self, host, k, path, body=None, parse=None, method=None, headers="", patience=40, **fields
    ):
        """Status 0 means no answer. A call of no kind is not recorded. `body` may be an async
        generator."""
        fields.update(t=now(), h=host.i, life=host.life, disk=host.disk, s=0)
        if isinstance(body, dict):
            body, headers = (
                json.dumps(body).encode(),
                headers + "Content-Type: application/json\r\n",
            )
        if body is not None:
            headers += (
                f"Content-Length: {len(body)}\r\n"
                if isinstance(body, bytes)
                else "Transfer-Encoding: chunked\r\n"
            )
        writer = answer = feeder = None

        async def feed():
            async for part in body:
                if part is None:
                    return writer.close()
                if not writer.is_closing():
                    writer.write(b"%x\r\n%s\r\n" % (len(part), part))
            if not writer.is_closing():
                writer.write(b"0\r\n\r\n")

        try:
            async with asyncio.timeout(patience):
                reader, writer = await self.open(
                    host, method or ("GET" if body is None else "POST"), path, headers
                )
                if isinstance(body, bytes):
                    writer.write(body)
                elif body is not None:
                    feeder = asyncio.ensure_future(feed())
                status, head = await read_head(reader)
                answer = b"".join([part async for part in read_body(reader, head)])
            fields["s"] = status
            if "json" in head.get("content-type", ""):
                answer = json.loads(answer)
            if status < 300:
                fields.update(parse(answer) if parse else {})
            elif isinstance(answer, dict):
                fields.update(
                    err=answer.get("error"),
                    msg=answer.get("message", "")[:160],
                    retry="retry-after" in head,
                )
        except (OSError, EOFError, TimeoutError) as error:
            fields["err"] = type(error).__name__
        finally:
            for end in ([feeder.cancel] if feeder else []) + (
                [writer.transport.abort] if writer else []
            ):
                with contextlib.suppress(AttributeError):
                    end()
        return (self.note(k, **fields) if k else fields) | {"answer": answer}

    async def wait_ready(self, hosts, seconds=40):
        end = now() + seconds
        for host in hosts:
            while (await self.call(host, "", "/readyz"))["s"] != 200:
                if now() > end:
                    return False
                await sleep(0.05)
        return True

    async def close(self):
        for task in list(self.tasks):
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        for child in self.children:
            child.kill()
            child.wait()
        self.log.close()
        shutil.rmtree(self.top, ignore_errors=True)


async def read_head(reader):
    lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
    status = int(lines[0].split()[1])
    return (
        await read_head(reader)
        if status == 100
        else (status, {k.lower(): v for k, _, v in (it.partition(": ") for it in lines[1:])})
    )


async def read_body(reader, head):
    if "chunked" not in head.get("transfer-encoding", ""):
        yield await reader.readexactly(int(head.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]


def isolate(host):
    return [f"ip saddr {host.ip}", f"ip daddr {host.ip}"]


def conclude(make_rig, trial):
    """`trial(rig, has_trigger)` returns whether the promise was kept. Exits with 1 if not, and 2 if
    nothing can be said."""

    async def play():
        rig = make_rig()
        try:
            return await asyncio.wait_for(trial(rig, "--control" not in sys.argv), 175)
        finally:
            await rig.close()

    try:
        kept = asyncio.run(play())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise was kept" if kept else "THE BUG SHOWS")
    sys.exit(int(not kept))


class Small(Rig):
    """A few more calls, for short scripts."""

    async def begin(self, followers=()):
        hosts = await self.add_validators()
        for upstreams in followers:
            await self.add_follower([hosts[i] for i in upstreams])
        await asyncio.gather(*map(self.start, self.hosts))
        assert await self.wait_ready(
            [
                it
                for it in self.hosts
                if it.role == "follower" or it.i < len(self.file["epoch"][0]["validators"])
            ]
        ), "not ready"
        return self.hosts

    async def ask(self, host, path, body=None, **options):
        """The status and the answer."""
        reply = await self.call(host, "", path, body, **options)
        return reply["s"], reply["answer"]

    async def tell(self, hosts, slot, proposer=None):
        for host in hosts:
            assert (await self.ask(host, f"/v1/slots/{slot}", b""))[0] == 204
            if proposer:
                assert (await self.ask(host, f"/v1/slots/{slot}/proposer", {"key": proposer.key}))[
                    0
                ] == 204

    async def publish(self, host, block, slot=None):
        """Returns the slot and the root, once the block is certified. With no slot, it takes the
        next of the clock."""
        for _ in range(20):
            at = slot
            if slot is None:
                at = self.clock_slot() + 1
                await until(lambda: self.clock_slot() >= at, 10)
            status, answer = await self.ask(host, f"/v1/slots/{at}/block?wait=dispersed", block)
            if status == 200:
                return at, answer["root"]
            await sleep(0.2)
        raise AssertionError(answer)

    async def stream_end(self, host, slot, timeout_ms=3000):
        status, answer = await self.ask(host, f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}")
        return (
            json.loads(answer[answer.rindex(b'{"verdict"') :])
            if status == 200
            else {"verdict": f"status {status}"}
        )
