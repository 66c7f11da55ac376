"""What is done to the nodes. Each fault mends itself before it returns."""

import asyncio
import contextlib
import json
import shutil
import signal
import time
from collections.abc import Awaitable, Callable

from chain import Chain
from network import Host, address, until
from record import Entry

LOSS = "numgen random mod 100 < 5"


def across(hosts: list[Host]) -> list[str]:
    """Matches the packets that leave a group of hosts, and those that enter it."""
    group = "{ " + ", ".join(address(it.index) for it in hosts) + " }"
    return [f"ip saddr {group} ip daddr != {group}", f"ip saddr != {group} ip daddr {group}"]


class Faults:
    """`reserved` hosts belong to one series of faults, and are not drawn for others."""

    def __init__(self, chain: Chain) -> None:
        self.chain, self.net, self.random = chain, chain.net, chain.random
        self.reserved: list[Host] = []
        self.twins: list[Host] = []
        self.count = len(self.net.file["epoch"][0]["validators"])

    async def series(self, deck: list[Callable[[], Awaitable[None]]], end: float) -> None:
        while deck:
            for fault in self.random.sample(deck, len(deck)):
                await self.rest(1, 4)
                if time.time() > end:
                    return
                await until(self.free)
                await fault()

    def free(self) -> list[Host]:
        return [h for h in self.chain.honest if h.is_up and not h.faults and h not in self.reserved]

    def draw(self, count: int = 1) -> list[Host]:
        return self.random.sample(self.free(), min(count, len(self.free())))

    async def rest(self, least_s: float, most_s: float) -> None:
        await asyncio.sleep(self.random.uniform(least_s, most_s))

    async def fresh_proposer(self) -> Host:
        """Returns a host at the moment when its block has been certified."""
        seen, end = len(self.chain.certified), time.time() + 5
        while time.time() < end or not self.free():
            await asyncio.sleep(0.003)
            for entry in self.chain.certified[seen:]:
                if self.net.hosts[int(entry["host"])] in self.free():
                    return self.net.hosts[int(entry["host"])]
        return self.draw()[0]

    def tempt(self, host: Host) -> None:
        """Asks a host to sign other bytes for its key's latest turns."""
        now = self.net.slot()
        for slot in range(max(0, now - int(3 / self.net.slot_s)), now + 1):
            members = self.net.sets.at(slot)
            if host.key in (members.keys[it] for it in members.proposers(slot)):
                how = self.random.choice(["block", "stream"])
                self.net.background(self.chain.publish(host, slot, 3000, how))

    async def revive(self, hosts: list[Host]) -> None:
        await asyncio.gather(*map(self.net.start, hosts))
        for host in hosts:
            self.tempt(host)

    async def outage(self, what: str, hosts: list[Host], seconds: float) -> None:
        how = signal.SIGTERM if what == "term" else signal.SIGKILL
        with self.net.fault(what, hosts):
            await asyncio.gather(*(self.net.stop(host, how) for host in hosts))
            await asyncio.sleep(seconds)
            await self.revive(hosts)

    async def freeze(self, host: Host, seconds: float) -> None:
        assert host.process
        with self.net.fault("pause", [host]):
            host.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            host.process.send_signal(signal.SIGCONT)
            self.tempt(host)

    async def kill(self) -> None:
        """The node returns with no network, and must serve what it has confirmed."""
        (host,) = self.draw()
        with self.net.fault("kill", [host]):
            await asyncio.wait([self.net.background(self.chain.supply(host))], timeout=1)
            await self.net.stop(host)
            await self.rest(0, 3)
            with self.net.dropping(*across([host])):
                await self.revive([host])
                for debt in host.debts[-20:] + host.debts[:-20:10]:
                    await self.chain.read_back(host, debt["root"], "alone")
                    await self.chain.get(host, debt["root"], "alone", 100)

    async def kill_proposer(self) -> None:
        await self.outage("kill", [await self.fresh_proposer()], self.random.choice([0, 5]))

    async def term(self) -> None:
        await self.outage("term", self.draw(), 0)

    async def kill_all(self) -> None:
        await self.outage("kill", self.free(), 0)

    async def pause(self) -> None:
        await self.freeze(self.draw()[0], self.random.uniform(0.5, 7))

    async def partition(self) -> None:
        hosts = self.draw(self.random.choice([1, 2, self.count // 4, self.count // 2]))
        rules = self.random.sample(across(hosts), self.random.choice([1, 2, 2]))
        with self.net.fault("partition", hosts), self.net.dropping(*rules):
            await self.rest(2, 6)

    async def lag(self) -> None:
        """The chain stops telling some nodes the slots, and later jumps to the present."""
        self.chain.lagging = self.draw(self.random.choice([1, self.count // 2, self.count - 2]))
        with self.net.fault("lag", self.chain.lagging):
            await self.rest(3, 7)
            self.chain.lagging = []

    async def loss(self) -> None:
        with self.net.fault("loss", []), self.net.dropping(LOSS):
            await self.rest(5, 9)

    async def storm(self) -> None:
        away = {it.key for it in self.net.hosts if it.faults}
        hosts = self.draw(max(1, self.count * 3 // 10 - len(away)))
        with self.net.fault("loss", []), self.net.dropping(LOSS):
            await self.outage("storm", hosts, 7)

    async def change_disk(
        self, what: str, host: Host, change: Callable[[], object], away_s: float = 0
    ) -> None:
        """Reads the node's custody back as soon as it says that it is ready."""
        self.reserved.append(host)
        with self.net.fault(what, [host]):
            await self.net.stop(host)
            blocks = list(self.chain.certified)
            await asyncio.to_thread(change)
            for second_guard in host.home.glob("signed-*"):
                second_guard.unlink()
            host.disk, host.debts = host.disk + 1, []
            self.net.record.add("disk", host=host.index, disk=host.disk, what=what)
            await asyncio.sleep(away_s)
            await self.revive([host])
            if away_s and self.random.random() < 0.5:
                await self.rest(1, 6)
                await self.outage("kill", [host], 0)
        if await until(lambda: host.is_ready, 150):
            for block in blocks:
                if self.chain.is_retained(block["slot"]):
                    await self.chain.read_back(host, block["root"], "refill")
        self.reserved.remove(host)

    async def wipe(self) -> None:
        host = await self.fresh_proposer()
        await self.change_disk("wipe", host, lambda: shutil.rmtree(host.home / "data"))

    async def drain(self) -> None:
        """The node has the only copies of some supplied blocks."""
        host = await self.fresh_proposer()
        with contextlib.ExitStack() as draining:
            draining.enter_context(self.net.fault("draining", [host]))
            await asyncio.gather(*(self.chain.supply(host) for _ in range(4)))
            state = await self.net.call(host, "drain", "/v1/drain", b"", json.loads)
            end = time.time() + 60
            while not state.get("safe_to_wipe") and time.time() < end:
                await self.chain.supply(host)
                await asyncio.sleep(0.2)
                state = await self.net.call(host, "drain", "/v1/drain", None, json.loads)
            if not state.get("safe_to_wipe"):
                (await host.session.delete(f"{host.api}/v1/drain")).close()
                return
        pins = [it for it in host.debts if it["kind"] == "supply"]

        async def fetch_pins() -> None:
            await until(lambda: host.disk > state["disk"] and self.free())
            for pin in pins:
                other = self.draw()[0]
                self.net.background(self.chain.fetch(other, pin["root"], pin["slot"], "pin"))

        self.net.background(fetch_pins())
        await self.change_disk("drained", host, lambda: shutil.rmtree(host.home / "data"))

    async def restore(self, host: Host | None = None, gap_s: float = 0) -> None:
        """A snapshot of a running node's disk is put back just after the node has signed again."""
        host = host or await self.fresh_proposer()
        data, backup = host.home / "data", host.home / "backup"
        assert host.process
        self.reserved.append(host)
        with self.net.fault("pause", [host]):
            host.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.2)
            await asyncio.to_thread(shutil.copytree, data, backup)
            host.process.send_signal(signal.SIGCONT)
        await self.rest(2, 4 + 2 * gap_s)
        seen = len(self.chain.certified)
        await until(lambda: any(e["host"] == host.index for e in self.chain.certified[seen:]), 8)
        self.reserved.remove(host)

        def put_back() -> None:
            shutil.rmtree(data)
            backup.rename(data)

        await self.change_disk("restore", host, put_back, gap_s)

    async def slow_restore(self) -> None:
        """The slowest node also misses so much that its refill is long."""
        await self.restore(min(self.free(), key=lambda it: it.mbps), 7)

    async def rot(self) -> None:
        host = await self.fresh_proposer()

        def flip_bits() -> None:
            for path in (host.home / "data").rglob("*"):
                if path.is_file() and (data := bytearray(path.read_bytes())):
                    for _ in range(self.random.randint(0, 1 + len(data) // 500_000)):
                        data[self.random.randrange(len(data))] ^= 1
                    path.write_bytes(data)

        await self.change_disk("rot", host, flip_bits)

    async def fail_over(self) -> None:
        """Kills, pauses or cuts off the active one of two processes that share a key."""
        await until(lambda: any(it.is_ready for it in self.twins), 15)
        active = max(self.twins, key=lambda it: (it.is_ready, self.random.random()))
        luck, seconds = self.random.random(), self.random.uniform(1, 8)
        if luck < 0.35:
            await self.outage("kill", [active], seconds)
        elif luck < 0.7:
            await self.freeze(active, seconds)
        else:
            with self.net.fault("partition", [active]), self.net.dropping(*across([active])):
                await asyncio.sleep(seconds)
        await self.rest(4, 8)

    async def secret_wipe(self) -> None:
        """A control. The record does not show that the disk was lost, so custody must break."""
        (host,) = self.draw()
        await self.net.stop(host)
        shutil.rmtree(host.home / "data")
        await self.revive([host])

    async def split_twins(self) -> None:
        """A control. Each twin keeps half of the peers, so both must be seen to sign."""
        half = [self.twins[0], *self.draw(self.count // 2)]
        with self.net.fault("partition", half), self.net.dropping(*across(half)):
            await asyncio.sleep(25)

    async def change_set(self) -> None:
        """The last validator leaves or returns. Stakes, lanes and the count of proposers change."""
        first, latest = self.net.file["epoch"][0], self.net.file["epoch"][-1]
        count = self.count - (len(latest["validators"]) == self.count)
        epoch = {
            **first,
            "first_slot": self.net.slot() + int(10 / self.net.slot_s),
            "seed": self.random.randbytes(32).hex(),
            "validators": [
                {**it, "stake": self.random.randint(10, 25)} for it in first["validators"][:count]
            ],
        }
        if "proposers_per_slot" in first:
            epoch["proposers_per_slot"] += self.random.randint(-1, 1)
        self.give_set(epoch, self.draw(self.random.choice([0, 1, self.count // 2])))
        await self.rest(15, 25)

    def give_set(self, epoch: Entry, late: list[Host]) -> None:
        """The `late` hosts are told some seconds after the set has begun."""

        async def tell(host: Host) -> None:
            if host in late:
                await until(lambda: self.net.slot() + 1 >= epoch["first_slot"])
                with self.net.fault("late set", [host]):
                    for _ in range(4):
                        await asyncio.sleep(1)
                        self.net.background(self.chain.publish(host, self.net.slot(), 3000))
            while (await self.net.call(host, "", "/v1/epochs", epoch))["status"] != 204:
                await asyncio.sleep(0.5)

        self.net.file["epoch"].append(epoch)
        self.net.save_roster()
        for host in self.net.hosts:
            self.net.background(tell(host))
