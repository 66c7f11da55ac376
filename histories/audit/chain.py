"""The clients: they publish, stream, get, read, supply, follow events and read custody back."""

import asyncio
import contextlib
import json
import time
from collections.abc import AsyncIterator

import aiohttp  # type: ignore[import-not-found]
from network import Host, Network
from record import Entry, block_of, digest

GET_MS = 2000
RETAINED_SLOTS = 100
WAIT = "?wait=dispersed&timeout_ms=15000"


def parse_stream(answer: bytes) -> Entry:
    data, at = b"", 0
    while length := int.from_bytes(answer[at : at + 4]):
        data, at = data + answer[at + 4 : at + 4 + length], at + 4 + length
    return {"size": len(data), "digest": digest(data), **json.loads(answer[at + 4 :])}


def parse_custody(answer: bytes) -> Entry:
    runs: list[list[int]] = []
    for index in sorted(json.loads(answer)["chunks"]):
        if runs and runs[-1][1] == index:
            runs[-1][1] += 1
        else:
            runs.append([index, index + 1])
    return {"chunks": runs}


def parse_json(answer: bytes) -> Entry:
    return {"json": json.loads(answer)}


class Chain:
    """`passive` hosts get no block until the end, since a get can mend what a node has missed."""

    def __init__(self, net: Network) -> None:
        self.net, self.random = net, net.random
        self.slots: dict[str, int] = {}
        self.certified: list[Entry] = []
        self.supplied: list[Entry] = []
        self.lagging: list[Host] = []
        self.passive: list[Host] = []

    @property
    def honest(self) -> list[Host]:
        return [host for host in self.net.hosts if host.role != "liar"]

    def is_retained(self, slot: int) -> bool:
        return self.net.slot() < slot + RETAINED_SLOTS

    def is_owed(self, host: Host, slot: int) -> bool:
        return host.role == "follower" or host.key in self.net.sets.at(slot).keys

    def askers(self, slot: int) -> list[Host]:
        return [it for it in self.honest if it not in self.passive and self.is_owed(it, slot)]

    def attend(self, host: Host) -> None:
        self.net.background(self.follow_events(host))
        self.net.background(self.poll_readiness(host))
        if "genesis_unix_ms" not in self.net.file:
            self.net.background(self.tell_slots(host))

    async def next_slot(self) -> int:
        slot = self.net.slot() + 1
        await asyncio.sleep(self.net.genesis + slot * self.net.slot_s + 0.002 - time.time())
        return slot

    async def tell_slots(self, host: Host) -> None:
        while True:
            slot = await self.next_slot()
            if host not in self.lagging:
                await self.net.call(host, "", f"/v1/slots/{slot}", b"")

    async def poll_readiness(self, host: Host) -> None:
        last = None
        while True:
            answer = await self.net.call(host, "", "/readyz")
            host.is_ready = answer["status"] == 200
            if last != (last := (answer["status"], answer["life"], answer.get("message", "")[:25])):
                self.net.record.add("ready", **answer)
            await asyncio.sleep(0.3 if host.is_ready else 0.1)

    async def follow_events(self, host: Host) -> None:
        forever = aiohttp.ClientTimeout()
        while True:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with host.session.get(f"{host.api}/v1/events", timeout=forever) as reply:
                    where = {"host": host.index, "life": host.life, "disk": host.disk}
                    async for line in reply.content:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            event = self.net.record.add("event", **where, **json.loads(line[5:]))
                            self.on_event(host, event)
            await asyncio.sleep(0.1)

    def on_event(self, host: Host, event: Entry) -> None:
        if event["type"] == "announced":
            self.propose(event["root"], event["slot"])
        elif event["type"] == "custody" and event["slot"] and event["disk"] == host.disk:
            host.debts.append(event)

    def propose(self, root: str, slot: int) -> None:
        """Consensus tells every client of a root as soon as one node knows it."""
        if root not in self.slots:
            self.slots[root] = slot
            for host in self.askers(slot):
                self.net.background(self.fetch(host, root, slot))

    async def get(self, host: Host, root: str, why: str, timeout_ms: int = GET_MS) -> Entry:
        path = f"/v1/blocks/{root}?timeout_ms={timeout_ms}"
        fields = {"root": root, "why": why, "timeout_ms": timeout_ms}
        return await self.net.call(
            host, "get", path, None, lambda it: {"digest": digest(it)}, **fields
        )

    async def fetch(self, host: Host, root: str, slot: int, why: str = "vote") -> None:
        """Keeps asking until there is a verdict, or the retention is over."""
        began = time.time()
        while self.is_retained(slot):
            if host.is_up and (await self.get(host, root, why))["status"] in (200, 422):
                if time.time() > began + 2:
                    path = f"/v1/blocks/{root}/explain"
                    await self.net.call(host, "explain", path, None, parse_json, root=root)
                return
            await asyncio.sleep(0.02 if host.is_ready else 0.5)

    async def publish(self, host: Host, slot: int, size: int, how: str = "block") -> Entry:
        """`how` is "block", "stream", or "broken" for a stream whose writer hangs up."""
        name = f"{slot}/{host.index}/{self.random.getrandbits(64)}"
        block, written = block_of(name, size), [time.time()]

        async def pieces() -> AsyncIterator[bytes]:
            cuts = sorted(self.random.randrange(size) for _ in range(3))
            for start, end in zip([0, *cuts], cuts, strict=False):
                yield block[start:end]
                await asyncio.sleep(min(self.net.slot_s, 1) / 4)
            if how == "broken":
                raise ConnectionAbortedError
            written.append(time.time())
            yield block[cuts[-1] :]

        path, body = ("block", block) if how == "block" else ("stream", pieces())
        fields = {"slot": slot, "name": name, "size": size, "how": how, "written": written}
        fields["digest"] = digest(block)
        path = f"/v1/slots/{slot}/{path}{WAIT}"
        entry = await self.net.call(host, "publish", path, body, json.loads, **fields)
        if entry["status"] == 200:
            self.propose(entry["root"], slot)
            self.certified.append(entry)
        return entry

    async def read(self, host: Host, slot: int, proposer: str) -> None:
        path = f"/v1/slots/{slot}/stream?proposer={proposer}&timeout_ms=14000"
        await self.net.call(host, "read", path, None, parse_stream, slot=slot, proposer=proposer)

    async def supply(self, host: Host) -> None:
        name, size = f"supply/{self.random.getrandbits(64)}", self.random.randint(16, 30_000)
        block = block_of(name, size)
        fields = {"slot": self.net.slot(), "name": name, "size": size, "digest": digest(block)}
        entry = await self.net.call(host, "supply", "/v1/blocks", block, json.loads, **fields)
        if entry["status"] == 200:
            host.debts.append(entry)
            self.supplied.append(entry)

    async def read_back(self, host: Host, root: str, why: str = "probe") -> None:
        """Reads the list of custody, and one chunk of it. Neither call starts a fetch."""
        path = f"/v1/blocks/{root}"
        fields: Entry = {"root": root, "why": why}
        held = await self.net.call(
            host, "custody", f"{path}/custody", None, parse_custody, **fields
        )
        if held.get("chunks"):
            index = fields["index"] = self.random.randrange(*self.random.choice(held["chunks"]))
            await self.net.call(host, "chunk", f"{path}/chunks/{index}", None, parse_json, **fields)

    async def produce(self, bytes_per_s: float, streams: float) -> None:
        """Publishes at that mean rate. Slots are uneven, and so are their proposers' shares."""
        net, due = self.net, 0.0
        budget = bytes_per_s * net.slot_s
        while True:
            slot = await self.next_slot()
            members = net.sets.at(slot)
            keys = [members.keys[it] for it in members.proposers(slot)]
            able = {it.key for it in self.honest if it.key in keys and it.is_up and not it.faults}
            weights = {key: self.random.lognormvariate(0, 1) for key in keys if key in able}
            due = min(due + budget, 4 * budget)
            total = min(1.5 * budget, due * self.random.uniform(0.5, 1.5)) if able else 0
            due -= total
            for key in keys:
                share = total * weights[key] / sum(weights.values()) if key in able else 20_000
                odds = [1 - streams, 0.95 * streams, 0.05 * streams]
                how = self.random.choices(["block", "stream", "broken"], odds)[0]
                for host in self.honest:
                    if host.key == key and host.is_up:
                        net.background(self.publish(host, slot, max(int(share), 16), how))
                for host in self.random.sample(self.askers(slot), 1 if how == "block" else 3):
                    net.background(self.read(host, slot, key))

    async def probe(self) -> None:
        """Makes the other calls, at random hosts. It favours blocks that are about to expire."""
        net = self.net
        while True:
            await asyncio.sleep(0.05)
            host, luck = self.random.choice(self.honest), self.random.random()
            host.debts = [it for it in host.debts if self.is_retained(it["slot"])]
            if not host.is_up or not host.debts or not self.certified:
                continue
            debt = self.random.choice(self.random.choice([host.debts, host.debts[:12]]))
            net.background(self.read_back(host, debt["root"]))
            block = self.random.choice(self.certified[-40:])
            if luck < 0.06:
                net.background(self.supply(host))
            elif luck < 0.09 and self.supplied:
                pin = self.random.choice(self.supplied[-20:])
                net.background(self.fetch(host, pin["root"], pin["slot"], "pin"))
            elif luck < 0.11:
                path = f"/v1/blocks/{block['root']}/certificate?timeout_ms=5000"
                net.background(net.call(host, "gather", path, None, parse_json, root=block["root"]))
            elif luck < 0.3:
                net.background(self.get(host, debt["root"], "again", self.random.choice([0, 300])))

    async def sweep(self) -> None:
        """With no fault left, every host gets every confirmed block that has 15 s to live."""
        oldest = self.net.slot() - RETAINED_SLOTS + 15 / self.net.slot_s

        async def at(host: Host) -> None:
            blocks = [it for it in self.certified + self.supplied if it["slot"] > oldest]
            blocks = sorted(blocks, key=lambda it: -it["slot"])

            async def work() -> None:
                while blocks:
                    block = blocks.pop()
                    await self.fetch(host, block["root"], block["slot"], "sweep")

            await asyncio.gather(*(work() for _ in range(6)))

        hosts = [host for host in self.honest if host.is_up]
        await asyncio.wait([self.net.background(at(host)) for host in hosts], timeout=40)
