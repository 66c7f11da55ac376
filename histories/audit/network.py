"""Real nodes behind links that the kernel caps, and an HTTP client that records every call."""

import asyncio
import contextlib
import json
import random
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp  # type: ignore[import-not-found]
from record import Entry, Record, Sets

PORT = 7400
PATIENCE_S = 60
# Links of this speed or more have no cap and no delay, so that nodes take their fast path.
LOCAL_MBPS = 1000


@dataclass(eq=False)
class Host:
    """`life` counts a host's processes, and `disk` its data directories."""

    index: int
    key: str
    mbps: float
    home: Path
    namespace_pid: int
    session: aiohttp.ClientSession
    api: str = "http://localhost"
    role: str = "validator"
    process: subprocess.Popen[bytes] | None = None
    life: int = 0
    disk: int = 0
    faults: int = 0
    is_up: bool = False
    is_ready: bool = False
    debts: list[Entry] = field(default_factory=list)

    def sent_bytes(self) -> int:
        """The kernel's count, with Ethernet headers."""
        lines = Path(f"/proc/{self.namespace_pid}/net/dev").read_text().splitlines()[2:]
        return sum(int(it.split(":")[1].split()[8]) for it in lines if " lo:" not in it)


def address(index: int) -> str:
    return f"10.77.{index}.2"


def run(*command: object, stdin: str = "") -> None:
    words = [str(word) for word in command]
    done = subprocess.run(words, input=stdin, text=True, capture_output=True, check=False)
    assert done.returncode == 0, f"{words}: {done.stderr}"


def session(connector: aiohttp.BaseConnector, token: Path) -> aiohttp.ClientSession:
    headers = {"Authorization": f"Bearer {token.read_text().strip()}"}
    timeout = aiohttp.ClientTimeout(total=PATIENCE_S)
    return aiohttp.ClientSession(connector=connector, headers=headers, timeout=timeout)


async def until(condition: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    end = time.time() + seconds
    while not condition() and time.time() < end:
        await asyncio.sleep(0.05)
    return bool(condition())


class Network:
    """This process's network namespace is the router. Each host has a namespace of its own."""

    def __init__(self, swell: str, out: Path, seed: int) -> None:
        self.swell, self.out, self.work = swell, out, out / "work"
        self.random = random.Random(seed)
        self.record = Record(out / "record.jsonl")
        self.hosts: list[Host] = []
        self.file: Entry = {}
        self.genesis = 0.0
        self.rules: list[str] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        self.tasks: set[asyncio.Task[Any]] = set()

    def background(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        def done(task: asyncio.Task[Any]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.record.add("driver_error", error=repr(task.exception()))
                task.print_stack()

        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    def spawn(self, log: str, *command: object) -> subprocess.Popen[bytes]:
        words = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        with (self.out / f"{log}.log").open("a") as file:
            self.processes.append(subprocess.Popen(words, stdout=file, stderr=file))
        return self.processes[-1]

    async def hold_namespace(self, *enter: object) -> int:
        pid = self.spawn("links", *enter, "sleep", "infinity").pid
        await until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n")
        return pid

    async def close(self) -> None:
        for task in list(self.tasks):
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        for process in self.processes:
            process.kill()
            process.wait()
        for host in self.hosts:
            await host.session.close()
        self.record.file.close()
        shutil.rmtree(self.work, ignore_errors=True)

    @property
    def slot_s(self) -> float:
        return float(self.file["slot_ms"] / 1000)

    def slot(self) -> int:
        return int((time.time() - self.genesis) / self.slot_s)

    def init(self, count: int, *flags: object) -> None:
        run(self.swell, "init", "--validators", count, "--out", self.work, *flags)
        self.file = tomllib.loads((self.work / "roster.toml").read_text())
        self.genesis = self.file.get("genesis_unix_ms", time.time() * 1000) / 1000
        for index, entry in enumerate(self.file["epoch"][0]["validators"]):
            entry.update(address=f"{address(index)}:{PORT}", stake=self.random.randint(10, 25))

    def save_roster(self) -> None:
        def table(title: str, fields: Entry) -> str:
            flat = {k: v for k, v in fields.items() if k not in ("epoch", "validators")}
            return title + "".join(f"{k} = {json.dumps(v)}\n" for k, v in flat.items())

        text = table("", self.file)
        for epoch in self.file["epoch"]:
            text += table("[[epoch]]\n", epoch)
            text += "".join(table("[[epoch.validators]]\n", it) for it in epoch["validators"])
        (self.work / "roster.new").write_text(text)
        (self.work / "roster.new").rename(self.work / "roster.toml")
        self.sets = Sets(self.file)
        self.record.add("roster", file=self.file, genesis=self.genesis)

    def enlist(self, host: Host) -> Host:
        self.hosts.append(host)
        self.record.add("host", host=host.index, key=host.key, mbps=host.mbps, role=host.role)
        return host

    async def add_host(self, home: Path, key: str, mbps: float, role: str = "validator") -> Host:
        index, pid = len(self.hosts), await self.hold_namespace("unshare", "-n")
        router = f"10.77.{index}.1"
        run("ip", "link", "add", f"h{index}", "type", "veth", "peer", "name", "wan", "netns", pid)
        inside = ["nsenter", "-n", "-t", str(pid)]
        for enter, device, ip in ([], f"h{index}", router), (inside, "wan", address(index)):
            setup = f"addr add {ip}/24 dev {device}\nlink set {device} up\n"
            setup += f"link set lo up\nroute add default via {router}\n" if enter else ""
            run(*enter, "ip", "-batch", "-", stdin=setup)
            if mbps < LOCAL_MBPS:
                # Without segmentation offload, every packet's headers are counted.
                run(*enter, "ip", "link", "set", device, "gso_max_segs", 1)
                cap = f"qdisc add dev {device} root tbf rate {mbps}mbit burst 6000 latency 100ms"
                run(*enter, "tc", *cap.split())
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        client = session(aiohttp.UnixConnector(str(home / "api"), limit=0), home / "token")
        return self.enlist(Host(index, key, mbps, home, pid, client, role=role))

    async def add_spare(self, of: Host) -> Host:
        home = self.work / f"spare-{len(self.hosts)}"
        shutil.copytree(of.home, home, ignore=shutil.ignore_patterns("data", "api"))
        return await self.add_host(home, of.key, of.mbps)

    async def add_follower(self, upstreams: list[Host], mbps: float) -> Host:
        home = self.work / f"follower-{len(self.hosts)}"
        run(self.swell, "join", "--out", home, "--follow", ",".join(it.key for it in upstreams))
        return await self.add_host(home, home.name, mbps, "follower")

    async def start(self, host: Host) -> None:
        host.life += 1
        host.process = process = self.spawn(
            f"host-{host.index}",
            *("nsenter", "-n", "-t", host.namespace_pid),
            *(self.swell, "run", "--config", host.home / "config.toml"),
            *("--roster", self.work / "roster.toml", "--listen", f"{address(host.index)}:{PORT}"),
            *("--api-socket", host.home / "api", "--other-followers", 4, "--coding-threads", 1),
        )
        while process.poll() is None and not (await self.call(host, "", "/healthz"))["status"]:
            await asyncio.sleep(0.03)
        host.is_up = process.poll() is None
        self.record.add("start", host=host.index, life=host.life, exit=process.poll())

    async def stop(self, host: Host, how: int = signal.SIGKILL) -> None:
        process, began = host.process, time.time()
        assert process
        was_running = process.poll() is None
        host.is_up = False
        process.send_signal(how)
        await until(lambda: process.poll() is not None)
        host.is_ready = False
        result = {"signal": how, "was_running": was_running, "exit": process.poll()}
        self.record.add("stop", t=began, host=host.index, **result)

    @contextlib.contextmanager
    def fault(self, what: str, hosts: list[Host]) -> Iterator[None]:
        """Records that these hosts are not live meanwhile."""
        began = time.time()
        for host in hosts:
            host.faults += 1
        try:
            yield
        finally:
            for host in hosts:
                host.faults -= 1
            self.record.add("fault", t=began, what=what, hosts=[it.index for it in hosts])

    @contextlib.contextmanager
    def dropping(self, *matches: str) -> Iterator[None]:
        """The router drops the packets that match, meanwhile."""

        def install() -> None:
            rules = "".join(f"{match} drop; " for match in self.rules)
            chain = f"chain f {{ type filter hook forward priority 0; {rules}}}"
            run("nft", "-f", "-", stdin=f"flush ruleset\ntable ip audit {{ {chain}; }}")

        self.rules += matches
        install()
        try:
            yield
        finally:
            for match in matches:
                self.rules.remove(match)
            install()

    async def call(
        self,
        host: Host,
        kind: str,
        path: str,
        body: Any = None,
        parse: Callable[[bytes], Entry] = lambda _: {},
        **fields: Any,
    ) -> Entry:
        """A POST if it has a body. Status 0 means no answer. A call of no kind is not recorded."""
        fields.update(t=time.time(), host=host.index, life=host.life, disk=host.disk, status=0)
        content: Entry = {"json" if isinstance(body, dict) else "data": body}
        method = "GET" if body is None else "POST"
        try:
            async with host.session.request(method, host.api + path, **content) as reply:
                answer = await reply.read()
        except (aiohttp.ClientError, OSError) as error:
            fields["error"] = type(error).__name__
        else:
            fields["status"] = reply.status
            if reply.status == 200:
                fields.update(parse(answer))
            elif reply.content_type == "application/json":
                fields.update(json.loads(answer))
        return self.record.add(kind, **fields) if kind else fields
