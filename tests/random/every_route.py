"""Runs a chain under faults, and then asks every node about its blocks on every route.

From the repository's root, as root, with the Python of tests/run and $SWELL set:

    PYTHONPATH=tests python tests/random/every_route.py --validators 13 --faults kill,wipe,flip

It prints how often each question got each answer, and examples of those that break a promise.
"""

import argparse
import collections
import contextlib
import http.client
import json
import random
import shutil
import subprocess
import threading
import time
import traceback
from pathlib import Path

from rig import Network, background, builds, happens, in_parallel
from rig.sandbox import Sandbox

ROUNDS = 10
ROUTES = "get,evidence,header,list,read,custody,verify,one_third,two_thirds,chunk,explain,again"
# These leave the signing record as it was.
HARMLESS = ("kill", "killall", "pause", "machine", "cut", "loss", "freeze", "flip")
SIZES = (0, 1, 900, 20_000, 70_000, 150_000, 400_000, 900_000, 3_000_000, 16_000_000)


class Unrecorded:
    def add(self, kind, **fields):
        return {"t": time.time(), **fields}

    def digest(self, data):
        return ""


class Run:
    def __init__(self, o, sandbox):
        self.o, self.draw, self.over = o, random.Random(o.seed), threading.Event()
        self.step, self.began = ROUNDS if o.slots == "rounds" else 1, time.time()
        self.names_proposers = o.slots in ("named", "rounds")
        flags = ["--slot-ms", o.slot_ms, "--proposers-per-slot", o.per_slot]
        flags += ["--max-block-bytes", o.max_block] if o.max_block else []
        flags += ["--retained-slots", o.retained] if o.retained else []
        flags += {
            "clock": [],
            "told": ["--told-slots"],
            "named": ["--told-slots", "--told-proposers"],
            "rounds": ["--rounds-per-height", ROUNDS],
        }[o.slots]
        first = {} if self.names_proposers else {"schedule": list(range(o.validators))}
        first |= {"last_slot": o.epochs * self.step - 1} if o.epochs and o.last_slots else {}
        stakes = [1] * o.validators + [0] * o.spares
        self.net = net = Network(
            sandbox, Unrecorded(), builds.swell(), len(stakes), *flags,
            stakes=stakes, bls=bool(o.bls), behind_nat=range(3, 3 + o.nat), **first,
        )  # fmt: skip
        self.followers = [net.add_follower(net[1:3]) for _ in range(o.followers)]
        self.crook = net[0] if o.crooked else None
        self.honest = [it for it in net.nodes if it is not self.crook]
        for node in self.honest:
            node.flags = ["--coding-threads", 1, "--cache-mb", 16]
            node.flags += ["--max-up-mbps", o.mbps, "--max-down-mbps", o.mbps] * bool(o.mbps)
            if "machine" in o.faults:
                node.clock.virtualize(suspends=o.slots == "clock")
        if o.slots == "clock":
            net.set_genesis(0, 2)
        self.sets, self.told, self.told_to = [dict(net.roster["epoch"][0])], self.step, {}
        self.last, self.blocks, self.is_loaded, self.is_calm = None, [], False, True
        self.offered, self.tally, self.bad = collections.defaultdict(list), {}, {}
        self.struck, self.backups, self.events = collections.defaultdict(list), {}, {}

    def now(self):
        return round(time.time() - self.began, 1)

    def count(self, question, answer, is_good, node=None, **about):
        role = "follower" if node in self.followers else "validator"
        key = (question, role, str(answer), "" if is_good else "BAD")
        self.tally[key] = self.tally.get(key, 0) + 1
        if not is_good:
            about |= {"t": self.now(), "node": node and node.number, "slot_now": self.slot()}
            self.bad.setdefault(key, []).append(about | {"struck": self.struck[node][-6:]})

    def loop(self, step, pause, *arguments):
        def work():
            while not self.over.wait(pause):
                try:
                    step(*arguments)
                except Exception:
                    traceback.print_exc()

        background(work)

    # The chain.

    def slot(self):
        return max(0, self.net.slot()) if self.o.slots == "clock" else self.told

    def set_of(self, slot):
        return next(it for it in reversed(self.sets) if it["first_slot"] <= slot)

    def members(self, slot):
        keys = [it["key"] for it in self.set_of(slot)["validators"]]
        return [next(it for it in self.net if it.key == key) for key in keys]

    def proposers(self, slot):
        members, count = self.members(slot), self.set_of(slot).get("proposers_per_slot", 1)
        first = (slot // self.step + slot % self.step) * count
        return [members[(first + nth) % len(members)] for nth in range(count)]

    def next_set(self, height):
        """With `vary`, the size, the stakes, the proposers and the BLS keys change too."""
        o, draw = self.o, self.draw
        size = draw.randrange(max(o.core, o.fewest), len(self.net.validators) + 1)
        others = (size if o.vary else o.validators) - o.core
        members = self.net[: o.core] + draw.sample(self.net[o.core :], others)
        draw.shuffle(members)
        stakes = {it: draw.choice((1, 1, 2, 5, 0)) if o.vary else 1 for it in members}
        stakes[members[0]] += not any(stakes.values())
        fields = {"schedule": list(range(len(members)))}
        fields = {"told_proposers": True} if self.names_proposers else fields
        fields |= {"last_slot": (height + o.epochs) * self.step - 1} if o.last_slots else {}
        per_slot = draw.randint(1, min(o.per_slot, len(members))) if o.vary else o.per_slot
        new = self.net.epoch(height * self.step, members, proposers_per_slot=per_slot, **fields)
        has_bls = not o.vary or draw.random() < 0.6
        for entry, node in zip(new["validators"], members, strict=True):
            entry["stake"] = stakes[node]
            _ = has_bls or entry.pop("bls", None)
        return new

    def tick(self):
        o, draw = self.o, self.draw
        if o.slots != "clock":
            time.sleep((o.pace_ms or o.slot_ms) / 1000)
            is_round = self.step > 1 and self.told % self.step < 3 and draw.random() < 0.2
            self.told = self.told + 1 if is_round else (self.told // self.step + 1) * self.step
        if (slot := self.slot()) == self.last:
            return
        self.last = slot
        if o.epochs and slot // self.step + 12 >= (height := len(self.sets) * o.epochs):
            self.sets.append(self.next_set(height))
        for node in self.proposers(slot) if self.is_loaded else ():
            background(self.propose, random.Random(draw.random()), slot, node)

    def tell(self, node, state):
        if not node.is_running:
            return
        if state.get("run") != node.run:
            state.update(run=node.run, sets=1, slot=None)
        slot = self.slot()
        while state["sets"] < len(self.sets):
            if not (reply := node.call("/v1/epochs", self.sets[state["sets"]])):
                self.count("give", word(reply), reply.status != 400, node, reply=reply)
                time.sleep(0.2)
                break
            state["sets"] += 1
        if self.o.slots != "clock" and state["slot"] != slot:
            if node.call(f"/v1/slots/{slot}", b"", epoch=self.set_of(slot)["first_slot"]):
                for it in self.proposers(slot) if self.names_proposers else ():
                    node.call(f"/v1/slots/{slot}/proposer", {"key": it.key})
                state["slot"] = self.told_to[node] = slot

    def contents(self, draw):
        size = draw.choice([it for it in SIZES if self.o.smallest <= it <= self.o.largest])
        earlier = [it["data"] for it in self.blocks[-100:] if it["data"] is not None]
        lot = draw.random()
        if earlier and lot < self.o.repeats:
            return draw.choice(earlier)
        if lot > 0.8:
            pattern = draw.randbytes(draw.choice((1, 50, 3000)))
            return (pattern * (size // len(pattern) + 1))[:size]
        return draw.randbytes(size)

    def propose(self, draw, slot, node):
        if self.o.slots != "clock":
            happens(lambda: self.told_to.get(node, 0) >= slot, 1, 0.02)
        time.sleep(0.02)
        data, how = self.contents(draw), draw.choice(self.o.kinds.split(","))
        block = {"slot": slot, "by": node, "data": data, "how": how, "at": self.now()}
        if node is self.crook:
            return self.lie(draw, block)
        self.offered[slot, node].append(data)
        readers = [
            (it, background(it.read_stream, slot, proposer=node.key, timeout_ms=20_000))
            for it in draw.sample(self.honest, 2)
        ]
        if how == "items":
            length = draw.choice((16, 300, 4000, 100_000))
            items = [data[at : at + length] for at in range(0, len(data), length + 40)][:3000]
            for it in draw.sample(self.honest, draw.randrange(len(self.honest))):
                it.known(draw.sample(items, len(items) * draw.choice((1, 3, 4)) // 4))
            node.known(items) if draw.random() < 0.5 else node.ahead(slot, items)
        if how in ("stream", "abandon"):
            try:
                stream = node.open_stream(slot, wait="dispersed")
            except OSError:
                return None
            cuts = sorted(draw.randrange(len(data) + 1) for _ in range(draw.randrange(1, 4)))
            for start, end in zip([0, *cuts], [*cuts, len(data)], strict=True):
                _ = end > start and stream.write(data[start:end])
                time.sleep(draw.choice((0, 0.05, 0.2)))
            reply = stream.abandon() if how == "abandon" else stream.finish()
        else:
            reply = node.offer(slot, data, wait="dispersed")
        is_calm = self.is_calm
        if reply:
            self.blocks.append(block | {"root": reply.root, "certificate": reply.json})
        if reply is not None and is_calm and (reply or self.slot() <= slot + self.step):
            answer = word(reply) + " late" * (reply.seconds > 5)
            is_good = answer in ("ok", "cannot_disperse")
            self.count(f"publish {how}", answer, is_good, node, slot=slot, size=len(data))
        for it, future in readers:
            read = future.result()
            end = (read.json or {}).get("verdict") if read else word(read)
            is_true = not read or read.body == data[: len(read.body)]
            is_true &= end != "available" or read.body == data
            is_true &= end != "expired" or not self.is_retained(block, 0)
            is_true &= end != "invalid" and not (reply and end == "abandoned")
            is_owed = reply and is_calm and self.is_calm and it in self.members(slot)
            is_good = is_true and (end == "available" or not is_owed)
            self.count(f"live read {how} {bool(reply)}", end, is_good, it, slot=slot)

    def lie(self, draw, block):
        flaw, count = draw.choice(("data", "parity", "none")), draw.choice((1, 1, 2))
        data = draw.randbytes(len(block["data"]))
        if self.crook.offer(
            block["slot"], f"crooked {flaw} {count} {block['slot']}\n".encode() + data
        ):
            for variant in range(count):
                root = self.crook.process.stdout.readline().strip()
                made = {"root": root, "data": data + bytes([variant]) if flaw == "none" else None}
                self.blocks.append(block | made | {"how": f"{flaw}{count}", "certificate": None})

    def follow(self, node, state):
        """Reads the feed, and resumes by its cursor."""
        given = state.setdefault("given", {})
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            query = {"follow": 1, "bytes": "none", "after": state.get("cursor")}
            connection = node.connect(60)
            connection.request("GET", node.target("/v1/blocks", query), None, node.authorization)
            for line in map(json.loads, connection.getresponse()):
                state["cursor"], kind = line.get("cursor", state.get("cursor")), line.get("type")
                if "cursor" in line.get("error", ""):
                    state.clear()
                if kind == "block":
                    name = line["slot"], line["proposer"], line["root"]
                    about = {"line": line, "first": given.get(name)}
                    self.count(
                        "feed", kind + " late" * line["late"], name not in given, node, **about
                    )
                    given[name] = self.now()
                else:
                    self.count("feed", (kind, line.get("reason"), line.get("error")), True, node)

    # Faults.

    def start(self, node):
        node.start()
        with contextlib.suppress(Exception):
            self.events[node, node.run] = node.events(0)

    def fault(self, name, node, seconds, draw):
        self.struck[node].append((name, self.now(), seconds))
        if name == "pause":
            with node.paused():
                time.sleep(seconds)
        elif name == "machine":
            with node.clock.machine_paused():
                time.sleep(seconds)
        elif name == "cut":
            with self.net.links.cut([node]):
                time.sleep(seconds)
        elif name == "loss":
            with self.net.links.lose(10):
                time.sleep(seconds)
        elif name == "freeze":
            with node.disk.frozen():
                time.sleep(seconds)
        elif name == "flip":
            for path in node.disk.path.glob("*.custody"):
                with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                    for _ in range(1 + path.stat().st_size // 300_000):
                        file.seek(at := draw.randrange(path.stat().st_size))
                        byte = file.read(1)[0]
                        file.seek(at)
                        file.write(bytes([byte ^ 1]))
        elif name == "killall":
            in_parallel(lambda it: it.kill(), self.honest)
            in_parallel(self.start, self.honest)
            for it in self.honest:
                self.struck[it].append((name, self.now(), 0))
        else:
            if name == "drain":
                node.begin_drain()
                is_safe = happens(lambda: node.drain_status()["safe_to_wipe"], 30, 0.3)
                self.count("drain", is_safe, is_safe, node, said=node.drain_status())
                if not is_safe:
                    return node.cancel_drain()
            node.kill() if draw.random() < 0.5 else node.stop()
            if name == "restore" and node in self.backups:
                node.disk.restore(self.backups[node])
            elif name == "rot":
                files = [it for it in node.disk.path.iterdir() if it.stat().st_size]
                for path in draw.sample(files, min(len(files), draw.choice((1, 3, 10, 100)))):
                    self.rot(path, draw)
            elif name != "kill":
                node.disk.wipe()
            elif "restore" in self.o.faults:
                self.backups[node] = node.disk.back_up()
            time.sleep(seconds if name == "kill" else 0)
            self.start(node)
            if name != "kill":
                happens(lambda: node.is_ready() or node not in self.owing(), 40, 0.2)

    @staticmethod
    def rot(path, draw):
        """Flips a bit, zeroes a page or cuts the tail."""
        data, lot = bytearray(path.read_bytes()), draw.randrange(4)
        at = draw.choice([at for at in range(0, len(data), 7) if data[at]] or [0])
        if lot < 2:
            data[at] ^= 1
        elif lot == 2:
            data[at & ~4095 : (at | 4095) + 1] = bytes(len(data[at & ~4095 : (at | 4095) + 1]))
        else:
            del data[at:]
        path.write_bytes(data)

    def owing(self):
        return [it for it in self.members(self.slot()) + self.followers if it is not self.crook]

    def strike(self):
        end, open_, draw = time.time() + self.o.spell, {}, random.Random(self.draw.random())
        alone = ("rot", "wipe", "restore", "drain", "killall")
        while self.o.faults and time.time() < end:
            time.sleep(draw.uniform(0.1, 1.5))
            for key in [key for key, it in open_.items() if it[1].done()]:
                open_.pop(key)[1].result()
            name, node = draw.choice(self.o.faults.split(",")), draw.choice(self.honest)
            names = [it[0] for it in open_.values()]
            if node in open_ or len(open_) >= self.o.at_once or "killall" in names:
                continue
            if name in alone and (set(names) & set(alone) or (name == "killall" and names)):
                continue
            seconds = draw.choice((0.2, 1.5, 3, 6, self.o.longest))
            open_[node] = name, background(self.fault, name, node, seconds, draw)
        time.sleep(max(0, end - time.time()))
        for _, future in open_.values():
            future.result()

    # The audit.

    def is_retained(self, block, margin_s):
        if not self.o.retained:
            return self.now() + margin_s < block["at"] + 600
        margin = margin_s * 1000 / (self.o.pace_ms or self.o.slot_ms)
        return (self.slot() - block["slot"]) // self.step + margin < self.o.retained

    def ask(self, node, block, route):
        root, slot, key, data = block["root"], block["slot"], block["by"].key, block["data"]
        path, is_member = f"/v1/blocks/{root}", node in self.members(slot)
        kind = "invalid" if data is None else "valid"
        if route == "get":
            reply = node.fetch(root, 12_500, slot=random.choice((slot, None)))
            is_good = reply.status == 422 if data is None else reply and reply.body == data
        elif route == "evidence":
            node.fetch(root, 12_500)
            reply = node.call(f"{path}/evidence")
            is_good = bool(reply) == (data is None)
        elif route == "header":
            reply = node.header(root, slot=slot, proposer=key)
            is_good = reply and key in reply.body.decode()
        elif route == "list":
            reply = node.slot_blocks(slot)
            is_good = reply and root in reply.body.decode()
        elif route == "read":
            reply = node.read_stream(slot, proposer=key, timeout_ms=12_500)
            end = reply and (reply.json or {}).get("verdict")
            is_good = end == "invalid" if data is None else (end, reply.body) == ("available", data)
            is_good |= block["how"].endswith("2") and end in ("available", "invalid")
        elif route == "custody":
            reply = node.call(f"{path}/custody")
            is_good = not is_member or (reply and reply["chunks"])
        elif route == "chunk":
            listed = node.call(f"{path}/custody")
            if not listed or not listed["chunks"]:
                return
            reply = node.chunk(root, random.choice(listed["chunks"]))
            is_good = reply or any(it[0] in ("flip", "rot") for it in self.struck[node])
        elif route == "explain":
            reply = node.explain(root)
            is_good = reply
        elif route == "again":
            node = block["by"]
            if sum(it[1] is node and it[0] > slot for it in list(self.offered)) > 40:
                return
            reply = node.offer(slot, data, wait="dispersed")
            is_good = reply.root == root or any(it[0] not in HARMLESS for it in self.struck[node])
        elif route == "verify":
            if not block["certificate"]:
                return
            reply = node.verify(block["certificate"]["certificate"])
            is_good = reply
        else:
            reply = node.certificate(
                root, slot=slot, proposer=key, threshold=route, timeout_ms=12_500
            )
            is_good = reply or reply.error == "cannot_disperse"
        if not self.is_retained(block, 1):
            return
        answer = word(reply) if route != "read" or not reply else (reply.json or {}).get("verdict")
        about = {"slot": slot, "how": block["how"], "root": root[:8], "reply": repr(reply)[:330]}
        about |= {"size": data and len(data), "at": block["at"], "s": round(reply.seconds, 1)}
        question = f"{route} {kind}{'' if is_member or node in self.followers else ' other set'}"
        self.count(question, answer, is_good, node, **about)
        if reply and "third" in route:
            other = random.choice(self.owing())
            verified = other.verify(reply.json)
            self.count("verify gathered", word(verified), verified, other, slot=slot)

    def audit(self):
        happens(lambda: all(it.is_ready() for it in self.owing()), 45, 0.3)
        for it in self.owing():
            reply = it.readiness()
            self.count("ready", word(reply), reply, it, reply=reply)
        time.sleep(3)
        self.is_calm = True
        blocks = [it for it in self.blocks if self.is_retained(it, 8) and it["at"] < self.now() - 4]
        routes, end = self.o.routes.split(","), time.time() + self.o.audit

        def work(node):
            while time.time() < end and blocks and node in self.owing():
                block = random.choice(blocks)
                if self.is_retained(block, 5):
                    self.ask(node, block, random.choice(routes))
                time.sleep(0.1)

        in_parallel(work, self.owing() * 2)
        self.is_calm = False

    def judge_events(self):
        truth = {it["root"]: it["data"] is not None for it in self.blocks}
        for (node, run), events in self.events.items():
            seen = collections.defaultdict(list)
            for it in list(events):
                if it["type"] in ("available", "invalid"):
                    seen[it["root"], it["slot"], it.get("proposer")].append(
                        round(it["at"] - time.monotonic() + self.now(), 1)
                    )
                    is_true = truth.get(it["root"]) in (None, it["type"] == "available")
                    self.count("event", it["type"], is_true, node, event=it)
                else:
                    self.count("event", it["type"], True, node)
            if twice := [(it[0][:8], it[1], seen[it]) for it in seen if len(seen[it]) > 1]:
                self.count("event", "twice", False, node, twice=twice[:9])
            spans = [it for it in self.struck[node] if it[0] not in HARMLESS[2:]]
            since = max([it[1] + it[2] + 10 + 30 * (it[0] == "drain") for it in spans], default=0)
            lags = any(it["type"] == "lagged" for it in events[1:])
            for block in self.blocks if run == node.run and not lags else ():
                is_owed = node in self.members(block["slot"]) + self.followers
                if is_owed and block["certificate"] and since < block["at"] < self.now() - 15:
                    has = any(it[:2] == (block["root"], block["slot"]) for it in seen)
                    self.count("verdict event", has, has, node, slot=block["slot"], at=block["at"])

    def play(self):
        self.loop(self.tick, 0.01)
        for node in self.net.nodes:
            self.loop(self.tell, 0.02, node, {})
            self.loop(self.follow, 0.5, node, {})
        if crook := self.crook:
            command = builds.lying_peer("crooked"), crook.config
            crook.process = crook.sandbox.spawn(*command, stdout=subprocess.PIPE, text=True)
        in_parallel(self.start, self.honest)
        self.net.wait_ready(self.owing())
        time.sleep(3)
        self.is_loaded = True
        time.sleep(4)
        for _ in range(self.o.spells):
            self.is_calm = not self.o.faults
            self.strike()
            self.audit()
        self.judge_events()
        self.over.set()
        self.o.out.mkdir(parents=True, exist_ok=True)
        for node in self.honest:
            is_sound = node.is_running and "panicked" not in node.log()
            self.count("alive", is_sound, is_sound, node)
            offences = node.status()["counters"]["offences"] if is_sound else None
            self.count("offences", offences, True, node)
            shutil.copy(node.log_path, self.o.out)
        numbers = {it.key: it.number for it in self.net}
        sets = [
            (it["first_slot"], "bls" in it["validators"][0])
            + tuple(f"{numbers[v['key']]}:{v['stake']}" for v in it["validators"])
            for it in self.sets
        ]
        (self.o.out / "sets.txt").write_text("\n".join(map(str, sets)))
        for key, count in sorted(self.tally.items()):
            print(count, *key, sep=" | ")
        for key, examples in self.bad.items():
            print("##", *key, "nodes", {it["node"] for it in examples})
            for example in random.sample(examples, min(3, len(examples))):
                print("   ", json.dumps(example, default=repr))


def word(reply):
    return f"{reply.error or 'ok'} {'' if reply else (reply.json or {}).get('reason', '')}".strip()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "out": Path("target/every-route"),
        "slots": "told",
        "faults": "kill,kill,pause,cut,wipe,flip",
        "kinds": "plain,plain,items,stream,stream,abandon",
        "routes": ROUTES,
        "seed": 1, "validators": 13, "spares": 0, "followers": 1, "nat": 0, "crooked": 0, "bls": 1,
        "slot_ms": 600, "pace_ms": 0, "retained": 0, "per_slot": 1, "epochs": 0, "last_slots": 0,
        "spells": 2, "spell": 30, "audit": 12, "at_once": 3, "longest": 14, "mbps": 0,
        "core": 3, "vary": 0, "fewest": 1, "max_block": 0, "smallest": 0, "largest": 900_000,
        "repeats": 0.1,
    }  # fmt: skip
    for name, value in defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(value), default=value)
    builds.library("shim")
    with Sandbox() as sandbox:
        Run(parser.parse_args(), sandbox).play()


if __name__ == "__main__":
    main()
