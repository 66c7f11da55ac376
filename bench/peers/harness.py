"""Times one peer on one scenario's kernel links.

`swell lend-links` builds the links and says who proposes. Each host is a process in its own
namespace, which gets its setup and then orders on standard input, and reports on standard output:

  (setup)    listening
  connect    connected   once it has all its neighbours
  prepare    prepared    whatever the peer may do before the clock starts
  publish    have        from a receiver, once it holds every piece and has verified each
  close      closed      once it has left a copy of what it holds

The clock is the harness's: from just before it sends `publish` until it reads `have`. Every copy
is then compared with the block. The next block waits until the links are quiet.
"""

import asyncio
import json
import math
import os
import random
import sys
import tempfile
import time
from pathlib import Path
from subprocess import PIPE, Popen

HERE = Path(__file__).resolve().parent
SWELL = HERE.parents[1] / "target/release/swell"
PROGRAMS = {
    "gossipsub": [HERE / "gossipsub/target/release/gossipsub-peer"],
    "libtorrent": [sys.executable, HERE / "torrent.py"],
}
# Settings that are the kernel's, under net.ipv4 in each host's namespace.
SYSCTL_PREFIX = "tcp_"
ANSWER_WITHIN_S = 60
# Long enough for gossipsub's meshes to settle.
SETTLE_S = 4
# The links are quiet once the hosts use less than this share of their uplinks.
QUIET_SHARE, QUIET_FOR_S, QUIET_WITHIN_S = 0.03, 0.5, 30
# A proposer that sends more than this share of the block early is doing more than shaking hands.
HEAD_START_SHARE = 0.1


class Process:
    """A child that speaks one JSON value a line."""

    @classmethod
    async def start(cls, *command):
        self = cls()
        self.child = Popen(command, stdin=PIPE, stdout=PIPE, bufsize=0)
        self.output = asyncio.StreamReader(limit=1 << 24)
        self.pipe, _ = await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(self.output), self.child.stdout
        )
        return self

    def send(self, value):
        self.child.stdin.write(json.dumps(value).encode() + b"\n")

    async def read(self):
        if not (line := await self.output.readline()):
            raise RuntimeError(f"process {self.child.pid} ended early; see its message above")
        return json.loads(line)

    async def expect(self, report, within_s=ANSWER_WITHIN_S):
        """When the report came. Only a `have` that came too late can be passed over."""
        async with asyncio.timeout(within_s):
            while await self.read() != report:
                pass
        return time.monotonic()

    def kill(self):
        self.child.kill()
        self.pipe.close()


class CpuMeter:
    """The share of the whole machine's CPU in use, by anyone, while blocks are on their way."""

    def __init__(self):
        self.busy = self.total = 0

    def add(self, sign):
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        self.total += sign * sum(ticks)
        self.busy += sign * (sum(ticks) - ticks[3] - ticks[4])

    def __enter__(self):
        self.add(-1)

    def __exit__(self, *_):
        self.add(+1)


def draw_neighbours(count, degree, seed):
    """A random connected graph of about this degree: the union of random rings."""
    if degree >= count - 1:
        return [[other for other in range(count) if other != host] for host in range(count)]
    rng, graph = random.Random(seed), [set() for _ in range(count)]
    for _ in range(degree // 2):
        ring = rng.sample(range(count), count)
        for one, other in zip(ring, ring[1:] + ring[:1], strict=True):
            graph[one].add(other)
            graph[other].add(one)
    return [sorted(neighbours) for neighbours in graph]


def percentile(times, share):
    """By nearest rank, as Swell's summary takes it. None is infinite."""
    found = sorted(times)[math.ceil(share * len(times)) - 1]
    return found if math.isfinite(found) else None


class Run:
    def __init__(self, directory, give_up_s):
        self.directory, self.give_up_s = directory, give_up_s
        self.links, self.hosts, self.cpu = None, [], CpuMeter()
        self.times, self.downloads, self.proposer_uploads = [], [], []

    async def start(self, scenario_args, settings):
        self.links = await Process.start(SWELL, "lend-links", *scenario_args)
        lent = await self.links.read()
        self.plan, addresses = lent["plan"], lent["addresses"]
        program = PROGRAMS[settings.pop("program")]
        graph = draw_neighbours(len(addresses), settings.pop("neighbours"), self.plan["seed"])
        sysctls = "".join(
            f"echo {settings.pop(name)} > /proc/sys/net/ipv4/{name} && "
            for name in list(settings)
            if name.startswith(SYSCTL_PREFIX)
        )
        for index, namespace in enumerate(lent["namespaces"]):
            enter = ["nsenter", f"--net={namespace}", "sh", "-c", sysctls + 'exec "$@"', "sh"]
            self.hosts.append(host := await Process.start(*enter, *program))
            (own := self.directory / str(index)).mkdir()
            host.send(
                {
                    "index": index,
                    "addresses": addresses,
                    "neighbours": graph[index],
                    "up_bps": self.plan["validators"][index]["link"]["up_bps"],
                    "directory": str(own),
                    "settings": settings,
                }
            )
        await asyncio.gather(*(host.expect("listening") for host in self.hosts))
        await self.order("connected", lambda _: {"do": "connect"})
        await asyncio.sleep(SETTLE_S)

    def stop(self):
        processes = [*self.hosts, self.links] if self.links else []
        for process in processes:
            process.kill()
        for process in processes:
            process.child.wait()

    async def order(self, report, order_for):
        for index, host in enumerate(self.hosts):
            host.send(order_for(index))
        await asyncio.gather(*(host.expect(report) for host in self.hosts))

    async def traffic(self):
        self.links.send("traffic")
        return await self.links.read()

    async def until_quiet(self):
        capacity = sum(host["link"]["up_bps"] for host in self.plan["validators"]) / 8
        before = await self.traffic()
        for _ in range(int(QUIET_WITHIN_S / QUIET_FOR_S)):
            await asyncio.sleep(QUIET_FOR_S)
            after = await self.traffic()
            sent = sum(new[0] - old[0] for old, new in zip(before, after, strict=True))
            if sent < QUIET_SHARE * capacity * QUIET_FOR_S:
                break
            before = after
        return after

    async def delivery(self, index):
        try:
            return await self.hosts[index].expect("have", self.give_up_s)
        except TimeoutError:
            return math.inf

    async def carry(self, number, proposer, size_bytes):
        block, source = os.urandom(size_bytes), self.directory / f"block-{number}"
        source.write_bytes(block)
        prepare = {"block": number, "proposer": proposer, "size_bytes": size_bytes}
        idle = await self.traffic()
        await self.order("prepared", lambda _: {"do": "prepare", "source": str(source)} | prepare)
        receivers = [index for index in range(len(self.hosts)) if index != proposer]

        before = await self.traffic()
        if before[proposer][0] - idle[proposer][0] > HEAD_START_SHARE * size_bytes:
            raise RuntimeError(f"block {number} set out before the clock started")
        with self.cpu:
            start = time.monotonic()
            for index in [proposer, *receivers]:
                self.hosts[index].send({"do": "publish"})
            ends = await asyncio.gather(*map(self.delivery, receivers))
        after = await self.until_quiet()

        copies = [self.directory / f"copy-{index}" for index in range(len(self.hosts))]
        await self.order("closed", lambda index: {"do": "close", "copy": str(copies[index])})
        for index, end in zip(receivers, ends, strict=True):
            if math.isfinite(end) and copies[index].read_bytes() != block:
                raise RuntimeError(f"host {index} reported block {number} but has other bytes")
            self.times.append(end - start)
            self.downloads.append((after[index][1] - before[index][1]) / size_bytes)
        self.proposer_uploads.append((after[proposer][0] - before[proposer][0]) / size_bytes)
        for path in [source, *copies]:
            path.unlink(missing_ok=True)

    def summary(self):
        """Under the names that `swell testnet --json` uses."""
        return {
            "nodes": len(self.hosts),
            "blocks": len(self.proposer_uploads),
            "p50_s": percentile(self.times, 0.5),
            "p99_s": percentile(self.times, 0.99),
            "max_s": percentile(self.times, 1),
            "undelivered": self.times.count(math.inf),
            "proposer_upload_max": max(self.proposer_uploads),
            "download_mean": sum(self.downloads) / len(self.downloads),
            "host_cpu_mean": self.cpu.busy / self.cpu.total,
        }


async def measure(scenario_args, settings, give_up_s):
    """Runs the scenario's blocks through one peer, with its files in memory."""
    with tempfile.TemporaryDirectory(prefix="swell-peers-", dir="/dev/shm") as directory:
        run = Run(Path(directory), give_up_s)
        try:
            await run.start(scenario_args, dict(settings))
            for number, block in enumerate(run.plan["blocks"]):
                await run.carry(number, block["proposer"], block["size_bytes"])
            return run.summary()
        finally:
            run.stop()
