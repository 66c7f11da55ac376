"""Loads a cluster, makes it fail, and records every call in OUT/record.jsonl, for check.py.

    unshare -n python3 load.py OUT seed=1 mode=told faults=kill,pause,wipe

The settings are in `Settings`. The faults are the methods `f_…`."""

import asyncio
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import struct
import sys
from pathlib import Path

from blake3 import blake3
from check import chunk_is_proven, proposers
from hosts import REPOSITORY, SWELL, Rig, isolate, now, read_body, read_head, sh, sleep, until


class Settings:
    seed, seconds = 1, 120
    mode = "clock"  # or "told", or "rounds"
    slot_ms, per_slot = 300, 1
    pace_ms = 0  # how long a told slot really lasts, if not `slot_ms`
    retained = 100  # 0 for the default of ten minutes
    n, followers, nat, spares = 6, 1, 0, 0
    outside = 0  # validators that the first set leaves out
    term, last = 0, 0  # the heights that each set lasts, and whether it names its last slot
    rich = 0  # more stake for validator 1
    bls = 1
    crooked = 0  # whether the last validator is $CROOKED
    offline, loss = 0, 0  # for the whole run: how many validators, and the percentage of packets
    delay_ms = 0  # the longest one-way delay
    mbps, size = 0, 60000
    even = 0  # all blocks have `size`, and uploads are counted
    again, streams = 8, 25  # percentages of blocks that repeat old bytes, and that are streamed
    reads, supplies = 60, 2  # in a second
    series = 2  # faults at a time
    faults = "kill,term,pause,cut,oneway,split,loss,wipe,restore,drain,disk,untold,blind,killall"


c = Settings()
for word in sys.argv[2:]:
    name, value = word.split("=")
    setattr(c, name, type(getattr(c, name))(value))
PACE_S = (c.pace_ms or c.slot_ms) / 1000
r, R = random.Random(c.seed), 10 if c.mode == "rounds" else 1


def sha(data):
    return blake3(data).hexdigest(10)


def items(parts):
    return b"".join(struct.pack(">I", len(it)) + it for it in parts)


def digest_status(status):
    kept = "slot epoch standby custody store unobtainable_roots up_mbps down_mbps backlog_s"
    more = {"offences": sum(status["counters"]["offences"].values()), "peers": len(status["peers"])}
    return {name: status[name] for name in kept.split()} | more


def usage(host):
    with contextlib.suppress(OSError):
        pages = int(Path(f"/proc/{host.process.pid}/statm").read_text().split()[1])
        return {
            "memory": 4096 * pages,
            "bytes": sum(it.stat().st_size for it in host.data.iterdir()),
        }
    return {}


def runs(numbers):
    return [
        [(g := list(group))[0][1], g[-1][1] + 1]
        for _, group in itertools.groupby(enumerate(numbers), lambda p: p[1] - p[0])
    ]


class Soak(Rig):
    slot, calm, over, halted, auditing = 0, False, False, False, False

    def set_of(self, slot):
        return [it for it in self.sets if it["first_slot"] <= slot][-1]

    def turn(self, slot):
        if c.mode != "rounds":
            return proposers(self.set_of(slot), slot)
        return self.named.setdefault(
            slot, [it["key"] for it in r.sample(self.set_of(slot)["validators"], c.per_slot)]
        )

    def spawn(self, name, *words, env=None):
        if c.crooked and name == f"host-{c.n - 1}":
            host = self.hosts[c.n - 1]
            config = host.home / "config.toml"
            kept = [it for it in config.read_text().splitlines() if not it.startswith("listen")]
            lines = [f'listen = "{host.ip}:7400"', f'api_socket = "{host.home}/api"', *kept]
            config.write_text("\n".join(lines))
            words = ("nsenter", "-n", "-t", host.ns, os.environ["CROOKED"], config)
        return super().spawn(name, *words, env=env)

    async def boot(self, host):
        await self.start(host)
        if host.role == "crooked":
            return
        self.go(self.listen(host, host.life))
        self.go(self.sweep(host, "start", 8))
        await sleep(r.choice([0, 0, 0, 0.3, 2]))
        await self.give_sets(host)

    async def give_sets(self, host):
        for it in self.sets[1:]:
            if (
                not getattr(host, "late", 0)
                and (host.life, host.disk, it["first_slot"]) not in host.given
            ):
                reply = await self.call(host, "epoch", "/v1/epochs", it, first=it["first_slot"])
                if reply["s"] in (0, 503, 507):
                    return
                host.given.add((reply["life"], reply["disk"], it["first_slot"]))

    async def listen(self, host, life):
        last = ""
        while host.life == life and host.up:
            with contextlib.suppress(OSError, EOFError):
                reader, writer = await self.open(
                    host, "GET", "/v1/events", last and f"Last-Event-ID: {last}\r\n"
                )
                with contextlib.closing(writer):
                    _, head = await read_head(reader)
                    self.note("listen", h=host.i, life=life)
                    rest, last = b"", last or head.get("swell-event-id", "")
                    async for part in read_body(reader, head):
                        *frames, rest = (rest + part).split(b"\n\n")
                        for frame in frames:
                            fields = dict(
                                it.partition(": ")[::2] for it in frame.decode().split("\n")
                            )
                            if "data" in fields:
                                last = fields.get("id", last)
                                self.heard(host, life, last, json.loads(fields["data"]))
                        if r.random() < 0.003:
                            break
            await sleep(0.1)

    def heard(self, host, life, number, event):
        self.note("event", h=host.i, life=life, disk=host.disk, id=number, **event)
        root = event.get("root")
        if event["type"] == "wanted" and root in self.bytes and c.supplies and r.random() < 0.02:
            self.go(self.supply(host, self.bytes[root], "wanted"))
        if event["type"] == "announced" and (root, event["slot"]) not in self.announced:
            self.announced.add((root, event["slot"]))
            self.go(self.adopt(event))
        if event["type"] == "equivocation" and r.random() < 0.05:
            self.verify_offline("equivocation", json.dumps(event).encode())

    async def adopt(self, event):
        """Clients also ask for the blocks whose publishing failed, and for a liar's."""
        await sleep(0.5 if c.crooked else 7)
        if not any(it[:2] == (event["root"], event["slot"]) for it in self.roots[-300:]):
            self.roots.append((event["root"], event["slot"], None))

    def verify_offline(self, what, data):
        async def verify():
            file = self.top / os.urandom(8).hex()
            file.write_bytes(data)
            roster = [] if what == "evidence" else ["--roster", self.work / "roster.toml"]
            process = self.spawn("verify", SWELL, "verify", what, file, *roster)
            await until(lambda: process.poll() is not None, 20)
            self.note("offline", what=what, exit=process.poll())

        self.go(verify())

    async def watch(self, host):
        for count in itertools.count():
            await sleep(max(0.2, c.n / 100))
            if host.up and not host.paused:
                if host.process.poll() is not None:
                    self.note("died", h=host.i, exit=host.process.poll())
                    host.up = False
                    await self.boot(host)
                was, host.ready = (
                    host.ready,
                    (await self.call(host, "ready", "/readyz"))["s"] == 200,
                )
                if host.ready and not was:
                    self.go(self.sweep(host, "ready", 40))
                if count % 10 == 0:
                    await self.call(host, "status", "/v1/status", parse=digest_status)
                    self.note("usage", h=host.i, **usage(host))
                    await self.give_sets(host)

    def fresh(self):
        if c.even:
            return os.urandom(c.size)
        if self.roots and r.randrange(100) < c.again:
            return self.bytes.get(self.pick()[0], b"")
        size = (
            r.choice([0, 1, 100, 2000])
            if r.random() < 0.08
            else min(int(r.expovariate(1 / c.size)), 6 * c.size)
        )
        return os.urandom(size) if r.random() < 0.8 else (os.urandom(size // 8 + 1) * 8)[:size]

    def learn(self, reply, block, slot):
        if reply["s"] == 200:
            self.bytes[reply["root"]] = block
            self.roots.append((reply["root"], slot, reply["h"]))

    async def publish(self, host, slot, block, how="plain"):
        wait = "?wait=dispersed&timeout_ms=6000" if r.random() < 0.8 else ""

        def parse(a):
            return {"root": a["root"], "cert": a.get("certificate")}

        fields = dict(
            parse=parse, slot=slot, sha=sha(block), len=len(block), how=how, wait=bool(wait)
        )
        if c.even:
            self.go(self.count_upload(host, len(block), slot))

        async def parts():
            cuts = sorted(r.randint(1, len(block)) for _ in range(3))
            for a, b in zip([0] + cuts, cuts + [len(block)], strict=False):
                if b > a:
                    yield block[a:b]
                await sleep(r.random() * PACE_S / 2)
            if how == "broken":
                yield None

        if how in ("stream", "broken"):
            reply = await self.call(
                host, "publish", f"/v1/slots/{slot}/stream{wait}", parts(), **fields
            )
        else:
            reply = await self.call(
                host, "publish", f"/v1/slots/{slot}/block{wait}", block, **fields
            )
        self.learn(reply, block, slot)
        if reply.get("cert") and c.reads:
            self.chase(reply["root"], slot, host.key)
        if not c.even and how != "retry" and r.random() < (0.1 if reply["s"] == 200 else 0.6):
            await sleep(r.random() * 0.5)
            await self.publish(host, slot, r.choice([block, os.urandom(300)]), "retry")

    def chase(self, root, slot, key):
        """Asks about a block at the moment of its certificate, above all at nodes in trouble."""
        for host in self.hosts:
            if (
                host.up
                and host.role != "crooked"
                and r.random() < (0.5 if host.busy else 0.06) / c.per_slot
            ):
                calls = [
                    (self.header, root),
                    (self.list, slot),
                    (self.read, slot, key),
                    (self.certificate, root, slot),
                    (self.get, root),
                ]
                call, *arguments = r.choice(calls)
                self.go(call(host, *arguments))

    async def cheat(self, host, slot):
        flaw, count = r.choice([("data", 1), ("parity", 1), ("none", 2), ("none", 3), ("data", 2)])
        block = os.urandom(r.choice([100, 5000, 200_000]))
        log = self.out / f"host-{host.i}.log"
        at = log.stat().st_size
        await self.call(
            host, "", f"/v1/slots/{slot}/block", f"crooked {flaw} {count} {slot}\n".encode() + block
        )
        await sleep(0.1)
        roots = [it for it in log.read_bytes()[at:].decode().splitlines() if len(it) == 64]
        for variant, root in enumerate(roots[:count]):
            self.note("cheat", slot=slot, root=root, flaw=flaw, count=count, key=host.key)
            if flaw == "none":
                self.bytes[root] = block + bytes([variant])

    async def count_upload(self, host, size, slot):
        began, before = now(), host.sent()
        await sleep(6)
        self.note("upload", t=began, h=host.i, len=size, slot=slot, sent=host.sent() - before)

    async def propose(self, host, slot):
        if host.role == "crooked":
            return await self.cheat(host, slot)
        block = self.fresh()
        if not c.even and len(block) > 4000 and r.random() < 0.15:
            parts = items([block[at : at + 1000] for at in range(0, len(block) - 1000, 1500)])
            if r.random() < 0.5:
                await asyncio.gather(
                    *(
                        self.call(it, "known", "/v1/known", parts)
                        for it in self.hosts
                        if it.up and not it.paused and r.random() < 0.8
                    )
                )
            else:
                await self.call(host, "ahead", f"/v1/slots/{slot}/ahead", parts, slot=slot)
        how = (
            r.choice(["stream"] * 6 + ["broken"])
            if block and r.randrange(100) < c.streams
            else "plain"
        )
        await self.publish(host, slot, block, how)

    async def begin(self, host, slot, keys):
        if c.mode != "clock":
            if host.untold or host.paused or c.mode == "rounds" and r.random() < 0.03:
                return
            if r.random() < 0.1:
                await sleep(r.random() * 2 * PACE_S)
            await self.call(host, "advance", f"/v1/slots/{slot}", b"", slot=slot)
            for key in keys if c.mode == "rounds" else []:
                await self.call(host, "name", f"/v1/slots/{slot}/proposer", {"key": key}, slot=slot)
        if host.key in keys and r.random() < 0.95:
            if r.random() < 0.08 and not c.even and host.role != "crooked":
                self.go(self.read(r.choice(self.honest), slot, host.key))
                await sleep(r.random() * max(4, 4 * PACE_S))
            await self.propose(host, slot)
        elif r.random() < 0.1 and c.reads and host.role != "crooked":
            await self.read(host, slot, r.choice(keys))

    async def chain(self):
        self.slot = self.clock_slot() if c.mode == "clock" else 0
        while not self.over:
            if c.mode == "clock":
                await until(lambda: self.clock_slot() > self.slot, 60)
                self.slot = self.clock_slot()
            else:
                await sleep(PACE_S * r.choice([0.3, 0.7, 1, 1, 1, 2]))
                if self.halted:
                    continue
                self.slot = self.slot + 1 if r.random() < 0.2 else (self.slot // R + 1) * R
            if c.term and not self.calm or c.last:
                newest = self.sets[-1]
                if self.slot // R + 3 / PACE_S + 2 >= newest["first_slot"] // R + c.term:
                    self.next_set()
            keys = self.turn(self.slot)
            self.note("slot", slot=self.slot, keys=keys)
            self.slots.append(self.slot)
            for host in self.hosts:
                if host.up:
                    self.go(self.begin(host, self.slot, keys))

    async def supply(self, host, block, why="new"):
        named = self.slot if c.mode != "clock" and r.random() < 0.6 else None
        path = "/v1/blocks" + (f"?slot={named}" if named is not None else "")
        fields = {"sha": sha(block), "len": len(block), "why": why, "named": named}
        self.learn(await self.call(host, "supply", path, block, parse=dict, **fields), block, None)

    def pick(self):
        return self.roots[
            -1
            - r.randrange(
                min(
                    len(self.roots),
                    r.choice(
                        [
                            5,
                            40,
                            150 * c.per_slot,
                            150 * c.per_slot,
                            300 * c.per_slot,
                            300 if c.retained else 10**6,
                        ]
                    ),
                )
            )
        ]

    async def get(self, host, root, timeout=None, slot=None, **fields):
        timeout, block, headers = (
            r.choice([0, 100, 1000, 2000, 3000]) if timeout is None else timeout,
            self.bytes.get(root),
            "",
        )
        if block and r.random() < 0.1:
            a = r.randrange(len(block))
            b = a + r.randrange(len(block))
            block, headers = block[a : b + 1], f"Range: bytes={a}-{b}\r\n"
        path = f"/v1/blocks/{root}?timeout_ms={timeout}" + (
            f"&slot={slot}" if slot is not None else ""
        )
        want = None if block is None else sha(block)
        reply = await self.call(
            host,
            "get",
            path,
            parse=lambda a: {"sha": sha(a)},
            headers=headers,
            root=root,
            timeout=timeout,
            slot=slot,
            want=want,
            **fields,
        )
        if reply["s"] == 422 and r.random() < 0.05:
            evidence = await self.call(host, "evidence", f"/v1/blocks/{root}/evidence", root=root)
            if evidence["s"] == 200:
                self.verify_offline("evidence", evidence["answer"])
        return reply

    async def insist(self, host, root, why=None):
        began, life = now(), host.life
        while (
            (reply := await self.get(host, root, 2000))["s"] not in (0, 200, 206, 422)
            and now() < began + 16
            and reply.get("err") != "expired"
        ):
            await sleep(0.1)
        self.note(
            "insist",
            t=began,
            h=host.i,
            life=life,
            root=root,
            s=reply["s"],
            err=reply.get("err"),
            why=why,
        )

    async def custody(self, host, root, **fields):
        def parse(a):
            return {"chunks": runs(a["chunks"]), "slot": a.get("slot")}

        reply = await self.call(
            host, "custody", f"/v1/blocks/{root}/custody", parse=parse, root=root, **fields
        )
        if reply.get("chunks"):
            host.listed[root] = reply["chunks"]
        if root in host.listed and root in self.bytes and r.random() < 0.3:
            index = r.randrange(*r.choice(host.listed[root]))
            await self.call(
                host,
                "chunk",
                f"/v1/blocks/{root}/chunks/{index}",
                parse=lambda a: {"proven": chunk_is_proven(a, root, index, self.bytes[root])},
                root=root,
                index=index,
            )

    async def header(self, host, root):
        await self.call(
            host, "header", f"/v1/blocks/{root}/header", parse=lambda a: {"header": a}, root=root
        )

    async def list(self, host, slot):
        await self.call(host, "list", f"/v1/slots/{slot}/blocks", parse=dict, slot=slot)

    async def read(self, host, slot, key):
        def parse(answer):
            at, parts = 0, []
            while size := int.from_bytes(answer[at : at + 4], "big"):
                parts.append(answer[at + 4 : at + 4 + size])
                at += 4 + size
            return {"sha": sha(b"".join(parts)), "slices": len(parts)} | json.loads(
                answer[at + 4 :] or '{"verdict":"cut"}'
            )

        named = f"&proposer={key}" if c.per_slot > 1 or r.random() < 0.5 else ""
        await self.call(
            host,
            "read",
            f"/v1/slots/{slot}/stream?timeout_ms=13000{named}",
            parse=parse,
            slot=slot,
            key=key,
            named=bool(named),
        )

    async def certificate(self, host, root, slot):
        threshold = r.choice(["one_third", "two_thirds"])
        slot = slot if r.random() < 0.5 else None
        path = f"/v1/blocks/{root}/certificate?threshold={threshold}" + (
            f"&slot={slot}" if slot is not None else ""
        )
        reply = await self.call(
            host,
            "certificate",
            path,
            parse=lambda a: {"header": a["header"]},
            root=root,
            slot=slot,
            threshold=threshold,
        )
        if reply["s"] == 200:
            await self.call(
                r.choice(self.honest),
                "verify",
                "/v1/certificates/verify",
                reply["answer"],
                parse=lambda a: {"says": a},
                header=reply["header"],
                threshold=threshold,
                by=host.i,
            )
            header = reply["header"] | {"slot": reply["header"]["slot"] - 1}
            if r.random() < 0.2 and header["slot"] > 0:
                await self.call(
                    host, "forged", "/v1/certificates/verify", reply["answer"] | {"header": header}
                )

    async def sweep(self, host, why, count):
        recent = self.roots[-17 * c.retained * c.per_slot // 10 :]
        own = [it for it in recent if it[1] is None and it[2] == host.i]
        for root, slot, _ in (
            own[:count] + r.sample(recent, min(count, len(recent))) if c.reads else []
        ):
            await self.custody(host, root, why=why)
            if slot is not None:
                self.go(self.header(host, root) if r.random() < 0.5 else self.list(host, slot))
            if why != "ready":
                self.go(self.ask(host))

    async def ask(self, host):
        root, slot, _ = self.pick()
        old = self.slots[
            -1
            - r.randrange(
                min(len(self.slots), r.choice([10, 130, c.retained + 30 if c.retained else 10**6]))
            )
        ]
        await r.choice(
            [lambda: self.get(host, root)] * 3
            + [lambda: self.custody(host, root)] * 6
            + [lambda: self.header(host, root)] * 3
            + [
                lambda: self.get(host, root, slot=slot),
                lambda: self.insist(host, root),
                lambda: self.list(host, old),
                lambda: self.list(host, old),
            ]
            + [
                lambda: self.read(host, old, r.choice(self.turn(old))),
                lambda: (
                    self.certificate(host, root, slot)
                    if slot
                    else self.get(host, os.urandom(32).hex())
                ),
            ]
        )()

    async def clients(self):
        weights = [r.choice([1, 1, 3]) for _ in self.honest]
        while not self.over:
            await sleep(0.05)
            burst = 8 if r.random() < 0.02 else 1
            for host in r.choices(
                self.honest,
                [w * (1 + 2 * it.busy) for w, it in zip(weights, self.honest, strict=False)],
                k=int(c.reads / 20 * burst + r.random()),
            ):
                if (
                    host.up
                    and self.roots
                    and self.slots
                    and len(self.tasks) < 1500
                    and (not host.paused or r.random() < 0.2)
                ):
                    self.go(self.ask(host))
            if (
                r.random() < c.supplies / 20
                and not self.auditing
                and (host := r.choice(self.honest)).up
            ):
                self.go(self.supply(host, self.fresh()))

    @contextlib.contextmanager
    def fault(self, what, hosts, rules=(), **fields):
        began = now()
        if rules:
            self.drop(add=rules)
        try:
            yield
        finally:
            healed = now()
            if rules:
                self.drop(remove=rules)
            self.note(
                "fault", t=began, healed=healed, what=what, hosts=[it.i for it in hosts], **fields
            )

    async def spell(self):
        await sleep(r.choice([0.05, 0.5, 1.5, 3, 5, 8, 14]) * (0.5 + r.random()))

    async def down(self, what, host, how=signal.SIGKILL, between=lambda: None):
        with self.fault(what, [host]):
            if host.up:
                await self.stop(host, how)
            between()
            await self.spell()
            await self.boot(host)

    async def f_kill(self, host):
        await self.down("kill", host)

    async def f_term(self, host):
        await self.down("term", host, signal.SIGTERM)

    async def f_wipe(self, host):
        await self.down("wipe", host, between=lambda: self.wipe(host))

    async def f_long(self, host):
        """Away for about a retention."""
        how = r.choice(["kill", "pause", "cut"])
        with self.fault(how, [host], isolate(host) if how == "cut" else ()):
            if how == "kill":
                await self.stop(host)
            self.pause(host, how == "pause")
            await sleep(min(45, PACE_S * r.uniform(70, 130)))
            self.pause(host, False)
            if how == "kill":
                await self.boot(host)

    async def together(self, host, share, fault):
        hosts = [host] + [it for it in self.honest if not it.busy and r.random() < share]
        for it in hosts:
            it.busy = True
        await asyncio.gather(*map(fault, hosts))
        for it in hosts[1:]:
            it.busy = False

    async def f_killall(self, host):
        await self.together(host, 0.8, self.f_kill)

    async def f_termall(self, host):
        await self.together(host, 0.8, self.f_term)

    async def f_several(self, host):
        await self.together(
            host,
            0.35,
            lambda it: r.choice([self.f_kill, self.f_pause, self.f_cut, self.f_term])(it),
        )

    async def f_loop(self, host):
        with self.fault("kill", [host]):
            for _ in range(r.randint(2, 5)):
                await self.stop(host, r.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
                await self.boot(host)
                await sleep(r.random() * 1.5)

    async def f_hints(self, host):
        """Loses a file without which custody must last."""
        file = host.data / r.choice(["ages", "slots", "rates", "deleted"])
        await self.down("hints", host, between=lambda: file.unlink(missing_ok=True))

    async def f_damage(self, host):
        def damage():
            host.disk += 1
            for file in host.data.glob("*.custody"):
                if (size := file.stat().st_size) and r.random() < 0.5:
                    with open(file, "r+b") as opened:
                        if r.random() < 0.3:
                            opened.truncate(r.randrange(size))
                        else:
                            opened.seek(r.randrange(size) // 4096 * 4096)
                            opened.write(bytes(4096))

        await self.down("damage", host, between=damage)

    async def f_vanish(self, host):
        """The directory goes under a running node."""
        with self.fault("vanish", [host]):
            host.disk += 1
            host.data.rename(self.top / "gone")
            shutil.rmtree(self.top / "gone", ignore_errors=True)
            await sleep(1)
            host.disk += 1

    async def f_pairs(self, host):
        others = r.sample(
            [it for it in self.hosts if it is not host], r.randint(1, len(self.hosts) - 2)
        )
        ips = "{" + ",".join(it.ip for it in others) + "}"
        rules = [f"ip saddr {host.ip} ip daddr {ips}", f"ip daddr {host.ip} ip saddr {ips}"]
        with self.fault("pairs", [host, *others], rules):
            await self.spell()

    async def f_short(self, host):
        with self.fault(
            "short", [host], [f"{it} meta length > {r.choice([150, 600])}" for it in isolate(host)]
        ):
            await self.spell()

    async def f_mtu(self, host):
        with self.fault("mtu", [host], [f"{it} meta length 1281-1500" for it in isolate(host)]):
            await self.spell()

    def pause(self, host, paused):
        host.paused = paused
        host.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    async def f_restore(self, host):
        backup = host.home / "backup"
        with self.fault("pause", [host]):
            self.pause(host, True)
            await sleep(0.05)
            await (await asyncio.create_subprocess_exec("cp", "-a", host.data, backup)).wait()
            self.pause(host, False)
        await self.spell()
        await self.down(
            "restore", host, between=lambda: (self.wipe(host), backup.rename(host.data))
        )

    async def f_drain(self, host):
        with self.fault("drain", [host]):
            await self.call(host, "drain", "/v1/drain", b"")
            for _ in range(100):
                await sleep(0.1)
                if (
                    await self.call(
                        host,
                        "drained",
                        "/v1/drain",
                        parse=lambda a: {"safe": a["safe_to_wipe"], "left": a["roots"][:3]},
                    )
                ).get("safe"):
                    if r.random() < 0.75:
                        await self.stop(host)
                        await self.rescue(host)
                        return await self.down("safewipe", host, between=lambda: self.wipe(host))
                    break
            await self.call(host, "undrain", "/v1/drain", method="DELETE")

    async def rescue(self, drained):
        """Asks others for what a drained node had."""
        own = [it[0] for it in self.roots[-400:] if it[2] == drained.i]
        for root in r.sample(own, min(len(own), 12)):
            if others := [it for it in self.honest if it.ready and not it.busy]:
                self.go(self.insist(r.choice(others), root, "drained"))

    async def f_pause(self, host):
        with self.fault("pause", [host]):
            self.pause(host, True)
            await self.spell()
            self.pause(host, False)
            host.ready = False
        await self.sweep(host, "resume", 8)

    async def f_cut(self, host):
        with self.fault("cut", [host], isolate(host)):
            await self.spell()

    async def f_blind(self, host):
        """A restart while cut off."""
        with self.fault("cut", [host], isolate(host)):
            await r.choice([self.f_kill, self.f_wipe] if "wipe" in c.faults else [self.f_kill])(
                host
            )
            await self.spell()

    async def f_oneway(self, host):
        way = r.randrange(2)
        with self.fault(["mute", "deaf"][way], [host], [isolate(host)[way]]):
            await self.spell()

    async def f_split(self, host):
        side = r.sample(self.hosts, r.randint(2, len(self.hosts) // 2))
        ips = "{" + ",".join(it.ip for it in side) + "}"
        with self.fault(
            "split",
            self.hosts,
            [f"ip saddr {ips} ip daddr != {ips}", f"ip daddr {ips} ip saddr != {ips}"],
            side=[it.i for it in side],
        ):
            await self.spell()

    async def f_loss(self, host):
        with self.fault(
            "loss",
            [host],
            [f"{it} numgen random mod 100 < {r.choice([5, 30, 55, 80])}" for it in isolate(host)],
        ):
            await self.spell()

    async def f_disk(self, host):
        name, bits = r.choice(
            [("full", 1), ("full", 1), ("writes", 2), ("syncs", 4), ("reads", 8), ("slow", 16)]
        )
        with self.fault("disk_" + name, [host]):
            host.knobs(0, bits, r.choice([20, 100]))
            await self.spell()
            if r.random() < 0.3:
                await self.f_kill(host)
                await self.spell()
            host.knobs()
            if not host.up:
                await self.boot(host)

    async def f_clock(self, host):
        skew = r.choice([-1, 1]) * r.choice([2000, 10000, 60000, 3600000])
        with self.fault("clock", [host], skew=skew):
            host.knobs(skew)
            await self.spell()
            host.knobs()

    async def f_untold(self, host):
        if c.mode != "clock":
            with self.fault("untold", [host]):
                host.untold = True
                await self.spell()
                host.untold = False

    async def f_halt(self, host):
        self.halted = True
        await self.spell()
        self.halted = False

    def next_set(self):
        newest = self.sets[-1]
        first = (newest["first_slot"] // R + c.term) * R
        members = self.entries[:2] + r.sample(self.entries[2:], c.n - 2)
        new = newest | {"first_slot": first, "seed": os.urandom(32).hex()}
        new["validators"] = [it | {"stake": r.randint(10, 20)} for it in members]
        if c.last:
            new["last_slot"] = first + c.term * R - 1
        self.sets.append(new)
        self.note("set", set=new)
        for it in self.hosts:
            if it.up:
                self.go(self.give_sets(it))

    async def f_late(self, host):
        """The host is not told of new sets."""
        with self.fault("late", [host]):
            host.late = True
            await sleep(4)
            await self.spell()
            host.late = False
            await self.give_sets(host)

    async def watch_cores(self):
        """Notes when this process is held up, or its cores are full. Nice work yields."""
        names = {f"cpu{it}" for it in os.sched_getaffinity(0)}

        def idle_s():
            lines = (it.split() for it in Path("/proc/stat").read_text().splitlines())
            return sum(int(it[2]) + int(it[4]) + int(it[5]) for it in lines if it[0] in names) / 100

        while True:
            began, idle = now(), idle_s()
            await sleep(0.25)
            if now() - began > 0.35 or idle_s() - idle < 0.03 * 0.25 * len(names):
                self.note("starved", t=began)

    async def series(self):
        while not self.calm:
            await sleep(r.uniform(0.5, 6))
            if (free := [it for it in self.honest if not it.busy]) and not self.calm:
                host = r.choice(
                    free + [it for it in free if sum(o.key == it.key for o in self.hosts) > 1] * 2
                )
                host.busy = True
                await getattr(self, "f_" + r.choice(c.faults.split(",")))(host)
                host.busy = False

    async def add_delays(self):
        self.spawn("delay", sys.executable, Path(__file__).with_name("delay.py"), c.delay_ms)
        assert await until(lambda: "far:" in Path("/proc/net/dev").read_text(), 10)
        for device in ("all", "far"):
            Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
        setup = "link set far up txqueuelen 5000\nroute add default dev far table 7\n"
        setup += "".join(f"rule add iif h{it.i} table 7\n" for it in self.hosts)
        sh("ip", "-batch", "-", stdin=setup)

    async def play(self):
        self.bytes, self.roots, self.slots, self.named, self.announced = {}, [], [], {}, set()
        for entry in self.entries:
            entry["stake"] = 10 if c.offline else r.randint(10, 20)
            if not c.bls:
                del entry["bls"]
        self.entries[1]["stake"] += c.rich
        for i in range(c.n - c.nat, c.n):
            del self.entries[i]["address"]
            self.drop(add=[f"ip daddr 10.77.{i}.2 ct state new"])
        self.file["epoch"][0]["validators"] = self.entries[: c.n]
        self.sets = [self.file["epoch"][0]]
        if c.last:
            self.sets[0]["last_slot"] = c.term * R - 1
        self.note("settings", settings={k: getattr(c, k) for k in dir(c) if k[0] != "_"}, rounds=R)
        self.note("set", set=self.sets[0])
        validators = await self.add_validators(c.mbps)
        for i in range(c.spares):
            await self.add_spare(validators[2 + i], c.mbps)
        for i in range(c.followers):
            await self.add_follower(validators[: 2 - i % 2], c.mbps)
        if c.crooked:
            validators[-1].role = "crooked"
        if c.delay_ms:
            await self.add_delays()
        self.honest = [it for it in self.hosts if it.role != "crooked"]
        if "disk" in c.faults or "clock" in c.faults:
            sh(
                "cc",
                "-shared",
                "-fPIC",
                "-O1",
                "-o",
                self.top / "shim.so",
                REPOSITORY / "histories/shim.c",
                "-ldl",
            )
            for host in self.hosts:
                host.env = {
                    "LD_PRELOAD": self.top / "shim.so",
                    "KNOBS": host.home / "knobs",
                    "DATA": host.data,
                }
        for host in self.hosts:
            host.given, host.listed = set(), {}
        for host in self.honest:
            self.go(self.watch(host))
        await asyncio.gather(*(self.boot(it) for it in self.hosts if it.role != "spare"))
        await self.wait_ready(validators[: c.n])
        await asyncio.gather(*(self.boot(it) for it in self.hosts if it.role == "spare"))
        await sleep(3)
        away = validators[c.n - c.offline : c.n]
        for host in away:
            host.busy = True
            await self.stop(host)
            self.note("fault", e=now() + 1e4, healed=now() + 1e4, what="offline", hosts=[host.i])
        if c.loss:
            self.drop(add=[f"numgen random mod 100 < {c.loss}"])
        await sleep(3 * bool(away))
        self.go(self.watch_cores())
        self.go(self.chain())
        self.go(self.clients())
        series = [self.go(self.series()) for _ in range(c.series)]
        await sleep(c.seconds)
        self.calm = True
        await asyncio.gather(*series, return_exceptions=True)
        self.note("calm")
        self.auditing = True
        await sleep(6)

        def lacking():
            members = {it["key"] for it in self.set_of(self.slot)["validators"]}
            due = [it for it in self.honest if it.key in members or it.role == "follower"]
            return sorted(
                {it.key for it in due if it not in away} - {it.key for it in due if it.ready}
            )

        await until(lambda: not lacking(), 45)
        self.note("end", unready=lacking())
        await self.audit()
        await self.last_drain()
        self.over = True
        self.secrets()

    async def audit(self):
        """Once the faults have ended, every ready node is asked about the newest blocks."""

        async def examine(host):
            recent = self.roots[-(c.retained or 2000) * c.per_slot :]
            for root, slot, _ in r.sample(recent, min(len(recent), 80)):
                await self.custody(host, root, why="audit")
                if slot is not None:
                    await self.call(
                        host, "list", f"/v1/slots/{slot}/blocks", parse=dict, slot=slot, why="audit"
                    )
                    await self.call(
                        host,
                        "header",
                        f"/v1/blocks/{root}/header",
                        parse=lambda a: {"header": a},
                        root=root,
                        why="audit",
                    )
                await self.insist(host, root, "audit")

        await asyncio.wait(
            [self.go(examine(it)) for it in self.honest if it.ready] + [self.go(sleep(0))],
            timeout=13,
        )

    async def last_drain(self):
        """Nothing has failed for a while, so a drain must end."""
        members = {it["key"] for it in self.set_of(self.slot)["validators"]}
        hosts = [it for it in self.honest if it.ready and it.key in members]
        if not hosts or c.offline or c.crooked:
            return
        host, began = r.choice(hosts), now()
        with self.fault("drain", [host]):
            drain = await self.call(host, "drain", "/v1/drain", b"")
            while drain["s"] == 200 and not drain["answer"]["safe_to_wipe"] and now() < began + 15:
                await sleep(0.2)
                drain = await self.call(host, "", "/v1/drain")
        if drain["s"] == 200:
            self.note(
                "last_drain",
                t=began,
                h=host.i,
                safe=drain["answer"]["safe_to_wipe"],
                left=drain["answer"]["roots"][:3],
            )

    def secrets(self):
        for host in self.honest:
            log = (self.out / f"host-{host.i}.log").read_text()
            shown = any((host.home / name).read_text().strip() in log for name in ("key", "token"))
            self.note("log", h=host.i, secret=shown, panic="panicked" in log)


async def main():
    flags = ["--slot-ms", c.slot_ms, "--proposers-per-slot", c.per_slot] + (
        ["--retained-slots", c.retained] if c.retained else []
    )
    flags += {"clock": [], "told": ["--told-slots"], "rounds": ["--rounds-per-height", R]}[c.mode]
    soak = Soak(c.n + c.outside, *flags, out=sys.argv[1])
    try:
        await asyncio.wait_for(soak.play(), c.seconds + 200)
    finally:
        await soak.close()


asyncio.run(main())
