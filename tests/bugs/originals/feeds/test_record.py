"""Indexers of every kind at every node, under faults that spare no node."""

import hashlib
import json
import os
import random
import sqlite3
import subprocess
import sys
import threading
import time
import contextlib
import http.client
from collections import Counter, defaultdict
from pathlib import Path
import pytest
from rig import background, happens
from rig.disks import Fault

TOP = Path(__file__).parents[4]
sys.path.insert(0, str(TOP / "clients/python"))
from swell_client import Swell, Refused  # noqa: E402

E = os.environ.get


def sha(b):
    return hashlib.sha256(b).hexdigest()


class Reader:
    def __init__(self, node, kind, over, seed):
        self.node, self.kind, self.over, self.passes, self.cursor = node, kind, over, [[]], ""
        self.draw, self.errors = random.Random(seed), Counter()
        self.api, self.token = f"127.0.0.1:{node.port}", node.home / "token"
        self.job = background(self.run)

    def take(self, line):
        line["t"] = time.time()
        if line["type"] == "error":
            self.errors[line["error"]] += 1
            if line["error"].startswith("cursor_"):
                self.passes[-1].append(line)
                self.passes.append([])
                self.cursor = ""
            return
        self.passes[-1].append(line)
        self.cursor = line["cursor"]

    def run(self):
        while not self.over.wait(0.3):
            with contextlib.suppress(OSError, http.client.HTTPException):
                getattr(self, self.kind)()

    def poll(self):
        with contextlib.closing(self.node.connect(30)) as c:
            c.request(
                "GET",
                self.node.target("/v1/blocks", {"after": self.cursor or None}),
                None,
                self.node.authorization,
            )
            r = c.getresponse()
            if r.status != 200:
                return self.take({"type": "error", **json.loads(r.read())})
            while (text := r.readline()).endswith(b"\n"):
                line = json.loads(text)
                if "bytes" in line:
                    line["sha"] = sha(bytes.fromhex(line.pop("bytes")))
                self.take(line)

    def python(self):
        try:
            for _, it in zip(
                range(self.draw.choice((20, 500, 9999))),
                Swell(self.api, self.token).blocks(after=self.cursor, follow=True),
                strict=False,
            ):
                if "bytes" in it:
                    it["sha"] = sha(it.pop("bytes"))
                self.take(dict(it))
        except Refused as r:
            self.take({"type": "error", "error": r.error})

    def program(self, *words):
        p = self.node.sandbox.spawn(
            *words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        timer = threading.Timer(self.draw.choice((3, 20, 200)), p.kill)
        timer.daemon = True
        timer.start()
        for text in p.stdout:
            if text.endswith("\n"):
                self.take(json.loads(text))
        if p.wait() == 3:
            self.take({"type": "error", "error": p.stderr.read().splitlines()[-1].split(":")[0]})
        p.stdout.close()
        p.stderr.close()

    def go(self):
        self.program(TOP / "target/goreader", self.api, self.token, self.cursor)

    def follow(self):
        self.program(
            self.node.build,
            "follow",
            "--json",
            "--config",
            self.node.config,
            *(["--after", self.cursor] if self.cursor else []),
        )


@pytest.mark.under_load
@pytest.mark.parametrize("seed", map(int, E("SEEDS", "1").split(",")))
def test_record(network, seed):
    count, slot_ms, kept, seconds = (
        int(E("N", 4)),
        int(E("SLOT", 100)),
        int(E("KEPT", 200)),
        int(E("SECS", 150)),
    )
    told, per, draw, slot_s = seed % 2, 1 + seed // 2 % 2, random.Random(seed), slot_ms / 1000
    net = network(
        count,
        "--slot-ms",
        slot_ms,
        "--retained-slots",
        kept,
        *["--told-slots"] * told,
        *["--public"] * bool(E("PUBLIC")),
        "--proposers-per-slot",
        per,
        schedule=list(range(count)),
    )
    f1 = net.add_follower(net[:1])
    net.add_follower([f1])
    net.add_follower(net[-3:])
    arch = net.add_follower(net[1:4])
    for n in net.nodes:
        n.flags = ["--coding-threads", 1] + ["--trust-upstreams"] * (n not in net.validators)
    if E("PUBLIC"):
        [it.configure(followers=[], other_followers=0) for it in net[-3:]]
    arch.flags += ["--keep-slots", 100000]
    over, stop, t0 = threading.Event(), threading.Event(), net.genesis or time.time() - slot_s
    net.sandbox.callback(over.set)

    def now():
        return int((time.time() - t0) / slot_s)

    certified, sent, ready, faults = {}, defaultdict(set), defaultdict(list), []

    def drive(n):
        last = None
        while not over.wait(0.03):
            if (
                told
                and n in net.validators
                and n.is_running
                and last != (s := (n.run, now()))
                and n.call(f"/v1/slots/{s[1]}", b"")
            ):
                last = s

    def publish(n, s):
        data = os.urandom(
            draw.choice((1, 2000, 9000, 70000) if slot_ms < 1000 else (2000, 300000, 1500000))
        )
        if draw.random() < float(E("REPEAT", 0)):
            data = draw.choice((b"", b"same" * 500))
        sent[s, n.key].add(sha(data))
        if r := n.offer(s, data, wait="dispersed", timeout_ms=12000):
            certified[s, n.key, r.root] = time.time()

    def chain():
        last = 0
        while not stop.wait(0.02):
            if (s := now()) > last and time.time() - t0 - s * slot_s > 0.04:
                last = s
                for i in range(per):
                    if (n := net[(s * per + i) % count]).is_running:
                        background(publish, n, s)

    def watch(n):
        while not over.wait(0.5):
            ready[n].append(
                (time.time(), n.is_running and n.call("/readyz", seconds=1).status == 200)
            )

    for n in net.nodes:
        background(drive, n)
        background(watch, n)
    net.up(nodes=net.nodes)
    kinds = ["poll", "python", "go", "follow"]
    readers = [
        Reader(n, kinds[(n.number + seed + i) % 4], over, seed * 99 + n.number)
        for n in net.nodes
        for i in range(1 + (count < 8))
    ]
    dbs = {n: net.sandbox.folder / f"index{n.number}.db" for n in (net[1], arch)}

    def indexer(n):
        while not over.is_set():
            p = net.sandbox.spawn(
                sys.executable,
                TOP / "examples/indexer.py",
                f"127.0.0.1:{n.port}",
                n.home / "token",
                dbs[n],
                stderr=open(f"{dbs[n]}.err", "a"),
                env=os.environ | {"PYTHONPATH": str(TOP / "clients/python")},
            )
            over.wait(draw.choice((5, 30)))
            if p.poll() is not None:
                print("INDEXER EXITED", n, open(f"{dbs[n]}.err").read()[-300:])
            p.kill()
            p.wait()

    for n in dbs:
        background(indexer, n)
    heard = defaultdict(list)

    def listen(n):
        for e in Swell(f"127.0.0.1:{n.port}", n.home / "token").follow():
            if e["type"] in ("available", "lagged"):
                heard[n].append(e | {"t": time.time()})

    for n in net.nodes:
        background(listen, n)
    time.sleep(1)
    background(chain)
    backups = {}
    busy, long_s, end = set(), kept * slot_s + max(8, 4 * slot_s), time.time() + seconds

    def strike(n, kind, s):
        f = [n.number, kind, round(time.time() - t0, 1), round(s, 1)]
        faults.append(f)
        if kind == "delete":
            n.disk.wipe()
            time.sleep(min(s, 5))
            f[1] = "wipe"
            f.append("running")
        elif kind == "drain":
            n.begin_drain()
            time.sleep(s)
            n.cancel_drain()
        elif kind == "dead":
            n.disk.fail(draw.choice((Fault.DEAD, Fault.SYNCS, Fault.READS)))
            time.sleep(s)
            if draw.random() < 0.5:
                n.kill()
            n.disk.mend()
            n.is_running or n.start()
        elif kind in ("kill", "stop", "wipe", "restore"):
            n.stop() if kind == "stop" else n.kill()
            if kind == "stop":
                backups[n] = n.disk.back_up()
            if kind == "restore" and n in backups:
                n.disk.restore(backups[n])
                f[1] = "wipe"
                f.append("restored")
            if kind == "wipe":
                n.disk.wipe()
            time.sleep(s)
            n.start()
        elif kind == "pause":
            with n.paused():
                time.sleep(s)
        elif kind == "freeze":
            with n.disk.frozen():
                time.sleep(s)
        elif kind == "full":
            n.disk.fail(Fault.FULL)
            time.sleep(s)
            n.disk.mend()
        else:
            with {
                "cut": net.links.cut,
                "deaf": net.links.deafen,
                "lossy": lambda x: net.links.lose(70, x),
            }[kind]([n]):
                time.sleep(s)
        busy.discard(n)

    time.sleep(5)
    jobs = []
    while time.time() < end:
        n = draw.choice(net.nodes)
        is_full = n in net.validators and sum(it in net.validators for it in busy) >= max(
            1, count // 4
        ) + (draw.random() < 0.1)
        if n not in busy and not is_full and len(busy) < 3 + count // 4:
            s = (
                long_s
                if draw.random() < float(E("LONG", 0.3)) and time.time() + long_s < end + 10
                else draw.choice((0.3, 2, 4, 8, 14))
            )
            kind = draw.choice(
                E("KINDS", "kill kill stop wipe pause freeze full cut cut deaf lossy").split()
            )
            busy.add(n)
            jobs.append(background(strike, n, kind, s))
        time.sleep(draw.uniform(0.2, 2) * (1 if slot_ms < 1000 else 4))
    [j.result() for j in jobs]
    if not happens(lambda: all(n.is_ready() for n in net.nodes), 90, 0.5):
        print("UNREADY", [(n, n.readiness()) for n in net.nodes if not n.is_ready()])
    time.sleep(3)
    last_slot = now()
    time.sleep(25)
    stop.set()
    over.set()
    print(f"\nseed {seed} told {told} per {per}: {len(certified)} certified, {len(faults)} faults")

    def calm(n, a, b):
        best, since, prev = 0, None, 0
        for t, ok in ready[n]:
            if a <= t <= b:
                since = (since if since and t - prev < 2 else t) if ok else None
                best, prev = max(best, t - since if since else 0), t
        return best

    problems, tally = defaultdict(list), Counter()
    for r in readers:
        if r.job.done() and r.job.exception():
            problems[r.node.number, r.kind, "crashed"].append(repr(r.job.exception()))
        tally.update({f"{r.kind} {k}": v for k, v in r.errors.items()})
        for p in filter(None, r.passes):

            def say(what, x):
                return problems[r.node.number, r.kind, what].append(x)

            seen, gaps, outs, high, oldest = set(), set(), [], 0, p[0].get("oldest_slot", 0)
            if oldest > (p[0]["t"] - t0) / slot_s - kept + 2 and oldest:
                say("late oldest_slot", (oldest, round(p[0]["t"] - t0)))
            for item in p:
                tally[item["type"] + " late" * bool(item.get("late"))] += 1
                name = item.get("slot"), item.get("proposer"), item.get("root")
                if item["type"] == "block":
                    if name in seen:
                        say("twice", name[0])
                    if name[0] < high and not item["late"]:
                        say("order", name[0])
                    if "sha" in item and item["sha"] not in sent[name[:2]]:
                        say("bytes", name[0])
                    seen.add(name)
                    high = max(high, name[0])
                elif item["type"] == "gap":
                    gaps.add(name)
                elif item["type"] == "outage":
                    outs.append((item["first_slot"], item["last_slot"]))
                    a, b = (t0 + x * slot_s for x in outs[-1])
                    wiped = max(
                        [
                            t0 + f[2]
                            for f in faults
                            if f[:2] == [r.node.number, "wipe"] and t0 + f[2] < item["t"]
                        ],
                        default=0,
                    )
                    if (
                        c := calm(r.node, max(wiped, a + kept * slot_s / 16 + 4 + 2 * slot_s), b)
                    ) > 8:
                        say("outage over calm", (outs[-1], round(c)))
            upto = last_slot if p[-1]["type"] != "error" else high - (20 + kept * slot_s) / slot_s
            for name, at in list(certified.items()):
                if oldest <= name[0] <= upto and name not in seen:
                    tally["missed"] += 1
                    if name not in gaps and not any(a <= name[0] <= b for a, b in outs):
                        say("SILENT", name[0])
                    elif calm(r.node, max(at, p[0]["t"]), t0 + (name[0] + kept) * slot_s) > 10:
                        say("named but within reach", name[0])
    for n, path in dbs.items():
        rows = Counter(sqlite3.connect(path).execute("select slot, proposer, root from blocks"))
        if twice := [k[0] for k, v in rows.items() if v > 1]:
            problems[n.number, "indexer", "twice"] = twice
        had = {
            (item["slot"], item["proposer"], item["root"])
            for r in readers
            if r.node is n
            for item in r.passes[-1]
            if item["type"] == "block" and item["slot"] <= last_slot
        }
        if had - set(rows):
            problems[n.number, "indexer", "lacks"] = sorted(k[0] for k in had - set(rows))
    for n in net.nodes if E("EVENTS") else []:
        got = Counter(
            (e["slot"], e["proposer"], e["root"]) for e in heard[n] if e["type"] == "available"
        )
        lags = [e["t"] for e in heard[n] if e["type"] == "lagged"]
        downs = [
            (t0 + f[2] - 5, t0 + f[2] + f[3] + 5)
            for f in faults
            if f[0] == n.number and f[1] in ("kill", "stop", "wipe", "restore")
        ]
        lacked = [
            k[0]
            for k, at in list(certified.items())
            if k[0] <= last_slot
            and k not in got
            and not any(a <= t0 + k[0] * slot_s <= b for a, b in downs)
            and not any(t > at for t in lags)
        ]
        tally["verdicts"] += len(got)
        if lacked:
            problems[n.number, "events", "no verdict"] = sorted(lacked)
    print(dict(tally))
    for k, v in problems.items():
        print(k, len(v), v[:25])
    if problems:
        print(sorted(faults))
    json.dump(
        {
            "t0": t0,
            "faults": faults,
            "certified": [[*k, v - t0] for k, v in certified.items()],
            "readers": [(r.node.number, r.kind, r.passes) for r in readers],
            "ready": {n.number: v for n, v in ready.items()},
        },
        open(f"{E('TMPDIR')}/rec-{count}-{slot_ms}-{seed}.json", "w"),
    )

    assert not problems
    pytest.skip("clean")
