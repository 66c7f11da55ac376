"""Runs validators, spares, etcd, sentries, followers and an archive in one network, under faults.

From the repository's root, as root, with the Python of tests/run and $SWELL set:

    PYTHONPATH=tests python tests/random/all_roles.py --slots told --epochs 20 --seed 1

Both hosts of a key are offered other bytes for each turn. It judges its own record, and prints how
often each promise was tried, with examples of each breach.
"""

import argparse
import collections
import contextlib
import http.client
import json
import os
import random
import shutil
import time
import traceback
from pathlib import Path

from blake3 import blake3

from rig import Fault, Network, background, builds, happens, in_parallel
from rig.etcd import Etcd
from rig.sandbox import Sandbox

SIZES = (1, 900, 20_000, 20_000, 70_000, 200_000)
LOSSES = ("wipe", "drain", "restore", "newhost")
FAULTS = "kill,kill,term,term,pause,cut,partition,wipe,drain,drain,restore,newhost,freeze,full,"
FAULTS += "etcd,sentry,starve,lag,skew"


class Unrecorded:
    def add(self, kind, **fields):
        return {"t": time.time(), **fields}

    def digest(self, data):
        return ""


def digest(data):
    return blake3(data).hexdigest(8)


def word(reply):
    return f"{reply.error or 'ok'} {'' if reply else (reply.json or {}).get('reason', '')}".strip()


class Run:
    def __init__(self, o, sandbox):
        self.o, self.draw, self.began = o, random.Random(o.seed), time.time()
        self.is_over, self.is_loaded, self.is_calm = False, False, False
        flags = ["--slot-ms", o.slot_ms, "--proposers-per-slot", o.per_slot]
        flags += ["--retained-slots", o.retained] * bool(o.retained)
        flags += ["--told-slots"] * (o.slots != "clock")
        flags += ["--told-proposers"] * (o.slots == "named")
        first = {} if o.slots == "named" else {"schedule": list(range(o.validators))}
        stakes = [1] * o.validators + [0] * (2 if o.epochs else 0)
        self.net = net = Network(
            sandbox, Unrecorded(), builds.swell(), len(stakes), *flags, stakes=stakes, **first
        )
        self.relay = net.add_follower(net[:3])
        self.archive = net.add_follower([net[0], net[2], self.relay])
        self.trusting = net.add_follower([net[1], net[2], net[0]])
        self.followers = [self.relay, self.archive, self.trusting]
        for node in net.nodes:
            node.flags = ["--coding-threads", 1, "--cache-mb", 8]
        self.archive.flags += ["--keep-slots", o.keep_slots]
        self.trusting.flags += ["--trust-upstreams"]
        if o.slots == "clock":
            net.set_genesis(0, 2)
        self.etcd = Etcd(net, 1).guard(net[1], net[3])
        self.sentries, hidden = {}, net[4]
        hidden.configure(sentries=[f"127.0.0.1:{port}" for port in (22000, 22001)])
        self.addresses = {hidden.key: "127.0.0.1:22000"}
        net.roster.set_epoch(validators=self.readdressed(net.roster["epoch"][0])["validators"])
        self.spares = [net.add_spare(net[it]) for it in (1, 2, 3)]
        for node in net[1:4] + self.spares:
            node.configure(advertise=[node.address])
        self.sets, self.told, self.last = [dict(net.roster["epoch"][0])], 1, None
        self.told_to, self.lagging, self.backups, self.store = {}, set(), {}, {}
        self.blocks, self.supplies, self.faults, self.feeds = [], [], [], {}
        self.roots, self.receipts = collections.defaultdict(set), collections.defaultdict(set)
        self.tally, self.bad, self.begun = collections.Counter(), collections.defaultdict(list), {}

    def readdressed(self, epoch):
        for entry in epoch["validators"]:
            entry["address"] = self.addresses.get(entry["key"], entry["address"])
        return epoch

    def now(self):
        return round(time.time() - self.began, 1)

    def judge(self, promise, answer, holds, node=None, **about):
        key = promise, str(answer), "" if holds else "BAD"
        self.tally[key] += 1
        if not holds:
            struck = [it[1:] for it in self.faults if node and it[0].key == node.key]
            about |= {"t": self.now(), "now": self.slot(), "node": node and node.number}
            self.bad[key].append(about | {"struck": struck[-5:]})
            if len(self.bad[key]) == 1:
                print("first:", *key, about, flush=True)

    def loop(self, step, pause, *arguments):
        def work():
            while not self.is_over:
                time.sleep(pause)
                try:
                    step(*arguments)
                except (OSError, http.client.HTTPException):
                    time.sleep(0.2)
                except Exception:
                    traceback.print_exc()

        background(work)

    # The chain.

    def slot(self):
        return max(0, self.net.slot()) if self.o.slots == "clock" else self.told

    def keys(self, slot):
        found = next(it for it in reversed(self.sets) if it["first_slot"] <= slot)
        return [it["key"] for it in found["validators"]]

    def proposers(self, slot):
        keys, count = self.keys(slot), self.o.per_slot
        return [keys[(slot * count + nth) % len(keys)] for nth in range(count)]

    def hosts(self, key):
        return [it for it in self.net.nodes if it.key == key]

    def tick(self):
        o = self.o
        if o.slots != "clock":
            time.sleep((o.pace_ms or o.slot_ms) / 1000)
            self.told += 1
        if (slot := self.slot()) == self.last:
            return
        self.last, self.begun[slot] = slot, self.now()
        if o.epochs and slot + 20 >= (first := len(self.sets) * o.epochs):
            members = self.net[:3] + self.draw.sample(self.net[3:], o.validators - 3)
            self.draw.shuffle(members)
            turns = {"schedule": list(range(o.validators))}
            turns = {"told_proposers": True} if o.slots == "named" else turns
            turns |= {"proposers_per_slot": o.per_slot, "last_slot": first + o.epochs - 1}
            self.sets.append(self.readdressed(self.net.epoch(first, members, **turns)))
        for key in self.proposers(slot) if self.is_loaded else ():
            background(self.turn, slot, key)

    def tell(self, node, state):
        if not node.is_running or node in self.lagging or node is self.trusting:
            return
        if state.get("run") != node.run:
            state.update(run=node.run, sets=1, slot=None)
        slot = self.slot()
        while state["sets"] < len(self.sets):
            if not (reply := node.call("/v1/epochs", self.sets[state["sets"]])):
                holds = reply.status not in (400, 409) or reply.error == "too_many_epochs"
                self.judge("A35 a set is taken", word(reply), holds, node, r=reply)
                time.sleep(0.2)
                break
            state["sets"] += 1
        if self.o.slots != "clock" and state["slot"] != slot:
            if node.call(f"/v1/slots/{slot}", b""):
                for key in self.proposers(slot) if self.o.slots == "named" else ():
                    node.call(f"/v1/slots/{slot}/proposer", {"key": key})
                state["slot"] = self.told_to[node] = slot

    # Clients.

    def turn(self, slot, key):
        was_calm = self.is_calm
        replies = in_parallel(lambda it: self.propose(slot, it), self.hosts(key))
        if was_calm and self.is_calm:
            answer = "ok" if any(replies) else sorted(map(word, replies))
            self.judge("P22 a turn in a calm", answer, any(replies), self.hosts(key)[0], slot=slot)

    def propose(self, slot, node):
        if self.o.slots != "clock":
            happens(lambda: self.told_to.get(node, 0) >= slot, 1, 0.03)
        time.sleep(0.03)
        data = os.urandom(random.choice(SIZES))
        if self.store and random.random() < 0.05:
            data = random.choice(list(self.store.values())[-300:])
        reply = node.offer(slot, data, wait="dispersed", timeout_ms=5000)
        if root := (reply.json or {}).get("root"):
            self.roots[slot, node.key].add(root)
            self.store[root] = data
        if reply:
            self.blocks.append({"root": root, "slot": slot, "key": node.key, "at": self.now()})
            for receipt in reply["certificate"]["receipts"]:
                self.receipts[root, slot].add(receipt["signer"])
        return reply

    def supply(self):
        node, slot, data = random.choice(self.net.nodes), self.slot(), os.urandom(30_000)
        at = self.now()
        if reply := node.offer_supply(data, slot=None if self.o.slots == "clock" else slot):
            self.store[reply.root] = data
            self.supplies.append({"root": reply.root, "slot": slot, "by": node, "at": at})

    def is_retained(self, block, margin_s=0):
        if not self.o.retained:
            return self.now() + margin_s < block["at"] + 595
        margin = 1 + margin_s * 1000 / (self.o.pace_ms or self.o.slot_ms)
        return self.slot() - block["slot"] + margin < self.o.retained

    def losses(self, node, since):
        ours = [it for it in self.faults if it[0] is node and it[2] in LOSSES]
        return {it[2] for it in ours if (it[4] or 1e9) >= since}

    def ask(self, node):
        """At any time, no node denies what its key has confirmed."""
        if not node.is_running or not self.blocks:
            return
        block = random.choice(self.blocks[-random.choice((10, 100, 300)) :])
        root, slot, route = block["root"], block["slot"], random.choice(("get", "custody", "list"))
        is_owed = node.key in self.receipts[root, slot]
        if route == "get":
            if not is_owed and random.random() < 0.8:
                return
            reply = node.fetch(root, random.choice((0, 300)), slot=slot)
            self.judge("P1 bytes", "", not reply or reply.body == self.store[root], node)
            is_denied = reply.status in (404, 422)
            is_owed |= reply.error == "expired"
        elif route == "custody":
            reply = node.call(f"/v1/blocks/{root}/custody")
            is_denied = reply.status == 404 or (reply and not reply["chunks"])
        else:
            reply = node.slot_blocks(slot)
            is_denied = reply.status == 404 or (reply and root not in reply.body.decode())
        if is_owed and self.is_retained(block):
            answer = "denied" if is_denied else word(reply)
            self.judge(f"P35 {route} of a confirmed block", answer, not is_denied, node, **block)

    def listen(self, node):
        if node.is_running:
            with contextlib.closing(node.connect(900)) as connection:
                connection.request("GET", "/v1/events", None, node.authorization)
                for line in connection.getresponse():
                    event = json.loads(line[5:]) if line.startswith(b"data:") else {}
                    if event.get("type") == "announced":
                        self.roots[event["slot"], event["proposer"]].add(event["root"])
                    elif event.get("type") in ("invalid", "equivocation"):
                        self.judge("P44 no bad event", event["type"], False, node, event=event)

    def follow(self, node):
        passes = self.feeds.setdefault(node, [{"cursor": None, "lines": []}])
        query = {"follow": 1, "bytes": "raw", "after": passes[-1]["cursor"]}
        with contextlib.closing(node.connect(60)) as connection:
            connection.request("GET", node.target("/v1/blocks", query), None, node.authorization)
            response = connection.getresponse()
            for _ in range(random.choice((20, 500)) if response.status == 200 else 1):
                if not (text := response.readline()).endswith(b"\n") and response.status == 200:
                    return
                line = {"type": "error", "t": self.now()} | json.loads(text)
                if line["type"] == "block":
                    if len(data := response.read(line["block_bytes"])) < line["block_bytes"]:
                        return
                    line["got"] = digest(data)
                passes[-1]["lines"].append(line)
                passes[-1]["cursor"] = line.pop("cursor", passes[-1]["cursor"])
                if line.get("error", "").startswith("cursor_"):
                    is_due = self.losses(node, passes[-1]["lines"][0]["t"])
                    self.judge("F21 a refused cursor", line["error"], is_due, node, line=line)
                    passes.append({"cursor": None, "lines": []})

    # Faults.

    def start_sentry(self, port):
        words = "sentry", "--listen", f"127.0.0.1:{port}", "--for", self.net[4].key
        with open(self.net.logs / "sentries.log", "a") as log:
            self.sentries[port] = self.net.sandbox.spawn(self.net.build, *words, stderr=log)

    def start(self, node):
        node.start()
        background(self.sign_again, node)

    def sign_again(self, node):
        for _ in range(10):
            slots = range(self.slot() + 1, max(0, self.slot() - 20), -1)
            slot = next((it for it in slots if node.key in self.proposers(it)), None)
            _ = slot and self.is_loaded and self.propose(slot, node)
            time.sleep(0.3)

    def fault(self, name, node, seconds, draw):
        entry, links = [node, node.number, name, self.now(), None], self.net.links
        self.faults.append(entry)
        if name == "drain":
            node.begin_drain()
            is_safe = happens(lambda: (node.drain_status().json or {}).get("safe_to_wipe"), 20, 0.3)
            self.judge("O20 a drain ends", is_safe, True)
            name = entry[2] = name if is_safe else "undrain"
        if name in ("kill", "term", *LOSSES):
            node.kill() if name == "kill" or name != "term" and draw.random() < 0.5 else node.stop()
            backup = self.backups.pop(node, None)
            if name == "restore" and backup:
                node.disk.restore(backup)
            elif name in LOSSES:
                node.disk.wipe_host() if name == "newhost" else node.disk.wipe()
            else:
                self.backups[node] = node.disk.back_up()
            shutil.rmtree(backup or "", ignore_errors=True)
            if name == "kill" and node.key == self.net[2].key and seconds > 4:
                time.sleep(4)
                _ = [it.call("/v1/promote", b"") for it in self.hosts(node.key)]
            time.sleep(seconds if name in ("kill", "term") else 0)
            self.start(node)
            if name in LOSSES:
                happens(lambda: self.is_whole(node), 45, 0.3)
        elif name == "undrain":
            node.cancel_drain()
        elif name == "pause":
            with node.paused():
                time.sleep(seconds)
        elif name in ("cut", "partition"):
            side = {node, *draw.sample(self.net.nodes, 5 * (name == "partition"))}
            with links.drop(*self.between(side)):
                time.sleep(seconds)
        elif name in ("freeze", "full"):
            node.disk.fail(Fault.FROZEN if name == "freeze" else Fault.FULL)
            time.sleep(seconds)
            node.disk.mend()
        elif name == "etcd":
            self.etcd.members[0].hang()
            time.sleep(seconds)
            self.etcd.members[0].resume()
        elif name == "sentry":
            if process := self.sentries.pop(port := draw.choice((22000, 22001)), None):
                process.kill()
                process.wait()
                time.sleep(seconds)
                self.start_sentry(port)
        elif name == "starve":
            end = time.time() + seconds
            while time.time() < end:
                with node.paused():
                    time.sleep(draw.choice((0.1, 0.3, 0.8)))
                time.sleep(0.01)
        elif name == "lag":
            self.lagging.add(node)
            time.sleep(seconds)
            self.lagging.discard(node)
        elif name == "skew":
            node.clock.skew(draw.choice((-3600, -20, -2, 2, 20, 100, 86400)))
            time.sleep(seconds)
            node.clock.skew(0)
        entry[4] = self.now()

    def between(self, side):
        ports = f"{{ {', '.join(str(it.port) for it in side)} }}"
        return f"udp sport {ports} udp dport != {ports}", f"udp dport {ports} udp sport != {ports}"

    def is_whole(self, node):
        is_in = node in self.followers or node.key in self.keys(self.slot())
        return not is_in or any(it.is_ready() for it in self.hosts(node.key))

    def strike(self):
        end, open_, draw = time.time() + self.o.spell, {}, random.Random(self.draw.random())
        while self.o.faults and time.time() < end:
            time.sleep(draw.uniform(0.1, 1.2))
            for key in [key for key, it in open_.items() if it[1].done()]:
                open_.pop(key)[1].result()
            name = draw.choice(self.o.faults.split(","))
            node = draw.choice(self.net.nodes + self.net[1:5] + self.spares + [self.archive])
            has_loss = any(it[0] in LOSSES for it in open_.values())
            if name in LOSSES and (has_loss or node is self.archive):
                continue
            if node not in open_ and len(open_) < self.o.at_once:
                seconds = draw.choice((0.2, 1.5, 3, 6, self.o.longest))
                open_[node] = name, background(self.fault, name, node, seconds, draw)
        for _, future in open_.values():
            future.result()

    # The audits.

    def active(self, key):
        return next((it for it in self.hosts(key) if it.is_ready()), None)

    def audit(self):
        def keys():
            return self.keys(self.slot()) + [it.key for it in self.followers]

        def needs_promotion(node):
            return (node.call("/v1/status").json or {}).get("signing", {}).get("needs_promotion")

        time.sleep(4)
        if all(map(needs_promotion, twins := self.hosts(self.net[2].key))):
            is_promoted = any(it.call("/v1/promote", b"") for it in twins)
            self.judge("O31 one of two spares is promoted", "", is_promoted, twins[0])
        happens(lambda: all(map(self.active, keys())), 40, 0.5)
        for key in keys():
            replies = [it.readiness() for it in self.hosts(key)]
            answer = "ok" if any(replies) else sorted(map(word, replies))
            self.judge("P22 ready in a calm", answer, any(replies), self.hosts(key)[0], r=replies)
        time.sleep(4)
        if not (nodes := [it for it in map(self.active, keys()) if it]):
            return
        self.is_calm = True

        def fetch(promise, node, block):
            reply = node.fetch(block["root"], 12_500, slot=block["slot"])
            if self.is_retained(block):
                holds = reply and reply.body == self.store[block["root"]]
                self.judge(promise, word(reply), holds, node, **block)

        work = [
            ("B14 a certified block in a calm", random.choice(nodes), it)
            for it in list(self.blocks)
            if self.is_retained(it, 3)
        ]
        for it in list(self.supplies):
            by = it["by"]
            if self.is_retained(it, 3) and self.losses(by, it["at"]) <= {"drain"}:
                asked = by if by in self.followers else random.choice(nodes[:3])
                work.append((f"P32 a supply in a calm {self.losses(by, it['at'])}", asked, it))
        for at in range(0, len(work), 40):
            in_parallel(lambda it: fetch(*it), work[at : at + 40])
        time.sleep(3)
        self.is_calm = False

    def judge_archive(self):
        given = [it for each in self.feeds[self.archive] for it in each["lines"] if "got" in it]
        for line in given:
            if self.slot() < line["slot"] + self.o.keep_slots - 20:
                reply = self.archive.fetch(line["root"], 3000, slot=line["slot"])
                holds = reply and digest(reply.body) == line["got"]
                self.judge("F15 an archived block", word(reply), holds, self.archive, line=line)
                reply = self.archive.slot_blocks(line["slot"])
                holds = reply.status == 503 or (reply and line["root"] in reply.body.decode())
                self.judge("F15 an archived list", word(reply), holds, self.archive, line=line)

    def judge_feed(self, node, lines):
        blocks, highest = collections.Counter(), -1
        for it in lines:
            self.judge("F22 lines", (it["type"], it.get("reason"), it.get("error")), True)
            if it["type"] == "block":
                blocks[it["root"], it["slot"], it["proposer"]] += 1
                holds = blocks[it["root"], it["slot"], it["proposer"]] == 1
                self.judge("F20 a block comes once", "", holds, node, line=it)
                holds = it["root"] not in self.store or it["got"] == digest(self.store[it["root"]])
                self.judge("P1 bytes", "", holds, node, line=it)
                self.judge("F17 order", "", it["late"] or it["slot"] >= highest, node, line=it)
                highest = max(highest, it["slot"])
        gaps = {(it["root"], it["slot"]): it for it in lines if it["type"] == "gap"}
        outages = [it for it in lines if it["type"] == "outage"]
        for block in self.blocks if lines and lines[0]["type"] == "start" else ():
            root, slot = block["root"], block["slot"]
            if lines[0]["oldest_slot"] <= slot < highest and block["at"] < lines[-1]["t"] - 25:
                if blocks[root, slot, block["key"]]:
                    answer = "block"
                elif (root, slot) in gaps:
                    answer = f"only a gap {gaps[root, slot]['reason']}"
                else:
                    is_out = any(it["first_slot"] <= slot <= it["last_slot"] for it in outages)
                    answer = "only an outage" if is_out else "silence"
                holds = answer != "silence" and (answer == "block" or not self.is_retained(block))
                # A host that ends on standby has yet to hear of its last slots.
                is_twin = len(self.hosts(node.key)) > 1
                holds |= is_twin and (answer != "silence" or slot > highest - 20)
                self.judge("F20 a line for a block", answer, holds, node, **block)

    def play(self):
        self.loop(self.tick, 0.01)
        in_parallel(self.start_sentry, (22000, 22001))
        for node in self.net.nodes:
            self.loop(self.tell, 0.04, node, {})
            self.loop(self.follow, 0.3, node)
            self.loop(self.listen, 0.3, node)
            self.loop(self.ask, 0.25, node)
        in_parallel(self.start, [it for it in self.net.nodes if it not in self.spares])
        happens(lambda: all(map(self.active, self.keys(self.slot()))), 40)
        time.sleep(2)
        in_parallel(self.start, self.spares)
        time.sleep(4)
        self.is_loaded = True
        self.loop(self.supply, 0.4)
        while self.now() < self.o.seconds:
            self.strike()
            self.audit()
        time.sleep(10)
        self.is_loaded = False
        self.judge_archive()
        self.is_over = True
        self.report()

    def report(self):
        for node, passes in self.feeds.items():
            for each in passes:
                self.judge_feed(node, list(each["lines"]))
        for (slot, key), roots in list(self.roots.items()):
            self.judge("P44 one root", "", len(roots) == 1, self.hosts(key)[0], slot=slot)
        self.o.out.mkdir(parents=True, exist_ok=True)
        for node in self.net.nodes:
            is_sound = node.is_running and "panicked" not in node.log()
            self.judge("P67 alive", "", is_sound, node)
            offences = is_sound and node.status()["counters"]["offences"]
            self.judge("P66 no offence", "", not any((offences or {}).values()), node, o=offences)
            shutil.copy(node.log_path, self.o.out)
        record = {"began": self.began, "slots": self.begun, "blocks": self.blocks}
        record |= {"feeds": {node.number: passes for node, passes in self.feeds.items()}}
        record |= {"faults": [it[1:] for it in self.faults], "bad": list(self.bad.items())}
        record |= {"keys": [it.key for it in self.net.nodes], "sets": self.sets}
        (self.o.out / "record.json").write_text(json.dumps(record, default=repr))
        for key, count in sorted(self.tally.items()):
            print(count, *key, sep=" | ")
        for key, examples in self.bad.items():
            print("##", *key, "nodes", dict(collections.Counter(it["node"] for it in examples)))
            for example in random.sample(examples, min(2, len(examples))):
                print("   ", json.dumps(example, default=repr))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "out": Path("target/all-roles"), "slots": "told", "faults": FAULTS, "seed": 1,
        "validators": 12, "slot_ms": 400, "pace_ms": 0, "retained": 100, "per_slot": 1, "epochs": 0,
        "keep_slots": 5000, "seconds": 100, "spell": 45, "at_once": 3, "longest": 14,
    }  # fmt: skip
    for name, value in defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(value), default=value)
    builds.library("shim")
    with Sandbox() as sandbox:
        Run(parser.parse_args(), sandbox).play()


if __name__ == "__main__":
    main()
