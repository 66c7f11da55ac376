"""The recipes of docs/operating.md in turn, on one network that a real Prometheus watches.

It has spares with and without etcd, a hidden validator, followers and an archive. It prints each
lost turn beside what the monitors said, each change of the alerts, and `!!!` for what is wrong.

CI does not run it. Run it with `N=12 tests/run -n 0 -s tests/random/the_manual.py`.
`STEPS=drain,move` picks recipes, `SHUFFLE=1` mixes them, and `OLD=0` begins with this build.
`TOLD=1` has the chain tell the slots, and `FLAGS` go to `swell roster new`.
"""

import json
import os
import random
import re
import shutil
import subprocess
import time
import urllib.request
from collections import Counter
from pathlib import Path

from regressions.operation.test_sentries import Sentry, confine
from regressions.steps import in_a_loop
from rig import Fault, background, block, happens, in_parallel
from rig.etcd import Etcd
from rig.hosts import Host
from rig.sandbox import run

ALERTS = Path(__file__).parents[2] / "deploy/alerts.yml"
STEPS = "calm,upgrade,calm,restart,drain,backup,etcd,roster,move,crash,archive,calm"


def setting(name, default):
    return type(default)(os.environ.get(name, default))


class Site:
    def __init__(self, network, swell, first_build):
        self.rng, self.swell, self.began = random.Random(setting("SEED", 1)), swell, time.time()
        self.net = net = network(1, hosts=True, build=first_build)
        self.is_told = setting("TOLD", 0)
        self.validators = [self.join() for _ in range(setting("N", 12))]
        net.roster.path.unlink()
        flags = ["--chain", "tidewater", "--slot-ms", setting("MS", 1000), "--retained-slots", 100]
        flags += ["--max-block-bytes", 1_000_000, *setting("FLAGS", "").split()]
        flags += ["--told-slots"] * self.is_told
        entries = [it.home / "entry.toml" for it in self.validators]
        self.hidden = self.validators[2]
        self.sentries = [Sentry(net, self.hidden.key, nth) for nth in range(2)]
        text = entries[2].read_text()
        entries[2].write_text(text.replace(self.hidden.address, self.sentries[0].address))
        run(first_build, "roster", "new", net.roster.path, *flags, *entries)
        net._read_clock()
        if self.is_told:
            net.slot = lambda: int((time.time() - self.began) / net.slot_s)
        confine(self.hidden, self.sentries)
        one, two, three, four = self.validators[:4]
        self.rpc = net.add_follower([one, two, four])
        self.archive = net.add_follower([one, four, self.rpc])
        self.archive.configure(keep_slots=100_000, trust_upstreams=True)
        self.followers = [self.rpc, self.archive]
        self.etcd = Etcd(net).guard(one, three)
        self.guarded = [one, three]
        self.spares = [net.add_spare(it) for it in (one, two, three)]
        for node in (one, two, *self.spares[:2]):
            node.configure(advertise=[node.address])
        confine(self.spares[2], self.sentries)
        for sentry in self.sentries:
            sentry.start()
        self.nodes = [*self.validators, *self.spares, *self.followers]
        for node in self.nodes:
            self.prepare(node)
        self.blocks, self.tally, self.step, self.alerts, self.last = [], Counter(), "start", {}, 0
        in_a_loop(net, self.tick, 0.02)
        in_parallel(lambda it: it.start(), self.validators)
        in_parallel(self.waits, self.validators)
        in_parallel(lambda it: it.start(), self.spares + self.followers)
        in_parallel(self.waits, self.followers)
        self.watch()
        self.feeds = {it: self.follow(it) for it in self.followers}

    def join(self):
        number = len(self.net.nodes)
        address = f"10.61.{number}.2:{self.net.first_port + number}"
        return self.net._join("validator", "--address", address, "--region", "ab"[number % 2])

    def prepare(self, node):
        node.configure(monitor=f"0.0.0.0:{node.port + 1000}", coding_threads=1)
        node.configure(max_up_mbps=40, max_down_mbps=40)

    def say(self, *words):
        print(
            f"[{time.time() - self.began:5.0f} s{self.net.slot()} {self.step}]", *words, flush=True
        )

    def hosts(self, key):
        return [it for it in self.nodes if it.key == key]

    def active(self, node):
        return next((it for it in self.hosts(node.key) if it.is_running and it.is_ready()), node)

    # The chain, and the monitors.

    def tick(self):
        if (slot := self.net.slot()) > self.last:
            self.last = slot
            background(self.propose, slot)

    def propose(self, slot):
        hosts = self.hosts(self.net.roster.proposer_key(slot))
        if self.is_told:
            told = [it for it in self.net.running if it is not self.archive]
            calls = [background(it.call, f"/v1/slots/{slot}", b"", seconds=2) for it in told]
            happens(lambda: all(it.done() for it in calls), 0.1, 0.01)
        if self.step == "start":
            return
        size = self.rng.choice([500, 20_000, 100_000, 300_000])

        def offer(node):
            data = block(size)
            return data, node.offer(slot, data, wait="dispersed")

        before = in_parallel(lambda it: it.readiness(), hosts)
        replies = in_parallel(offer, hosts)
        signed = [(slot, reply.root, data) for data, reply in replies if reply]
        self.blocks += signed
        self.tally["signed" if signed else "lost"] += 1
        if len(signed) > 1:
            self.say("!!! two signatures", slot)
        if not signed:
            said = [(it.error, (it.json or {}).get("reason")) for _, it in replies]
            ready = [(it.status, (it.json or {}).get("reason")) for it in before]
            mark = "!!! ready, and " if any(before) else ""
            self.say(f"{mark}lost turn", slot, hosts, said, "readyz", ready)

    def targets(self):
        found = [
            {"targets": [f"{it.host.ip}:{it.port + 1000}"], "labels": {"node": str(it.number)}}
            for it in self.nodes
        ]
        (self.net.sandbox.folder / "targets.json").write_text(json.dumps(found))

    def watch(self):
        folder = self.net.sandbox.folder
        self.targets()
        job = {"job_name": "swell", "file_sd_configs": [{"files": ["targets.json"]}]}
        times = {"scrape_interval": "15s", "evaluation_interval": "15s"}
        config = {"global": times, "rule_files": [str(ALERTS)], "scrape_configs": [job]}
        (folder / "prometheus.yml").write_text(json.dumps(config))
        flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb"]
        flags += ["--web.listen-address=127.0.0.1:9090"]
        self.net.sandbox.spawn("prometheus", *flags, stderr=subprocess.DEVNULL)
        in_a_loop(self.net, self.read_alerts, 5)

    def read_alerts(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            found = json.load(opener.open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
        except OSError as error:
            return self.say("Prometheus:", error)
        now = {(it["labels"]["alertname"], it["labels"]["node"]): it["state"] for it in found}
        new = sorted(it for it in now if now[it] == "firing" != self.alerts.get(it))
        gone = sorted(it for it in self.alerts if self.alerts[it] == "firing" and it not in now)
        if new or gone:
            self.say("ALERTS fire", new, "end", gone)
        self.alerts = now

    def follow(self, node):
        path = self.net.logs / f"feed-{node.number}.log"
        words = [self.swell, "follow", "--json", "--config", node.config]
        with open(path, "w") as out:
            self.net.sandbox.spawn(*node.host.prefix, *words, stdout=out, stderr=out)
        return path

    # What the recipes share.

    def waits(self, node, seconds=90):
        began = time.time()
        if node.build != self.swell and len(self.hosts(node.key)) > 1:
            # The command of release 0.2.0 fails at a spare.
            return happens(lambda: node.is_ready() or node.status()["standby"], seconds, 0.3)
        done = node.swell("status", "--wait-ready", seconds)
        if done.returncode:
            self.say("!!! not ready", node, done.stdout[-500:])
        elif time.time() - began > 5:
            self.say(f"{node} took {time.time() - began:.0f} s")
        return done.returncode == 0

    def restart_host(self, node, build=None):
        began, code = time.time(), node.stop()
        if code or time.time() - began > 7:
            self.say("!!! stop", node, code, time.time() - began)
        self.waits(node.start(build=build))

    def restart_key(self, node, build=None):
        hosts = sorted(self.hosts(node.key), key=lambda it: it.is_ready())
        for host in hosts:
            self.restart_host(host, build)
        self.waits(hosts[0])

    def some(self):
        return [*self.validators[:3], self.validators[-1]]

    def audit(self):
        slot = self.net.slot()
        recent = [it for it in self.blocks if slot - 80 < it[0] < slot - 4]
        for node in [*map(self.active, self.some()), *self.followers]:
            chosen = self.blocks if node is self.archive else recent
            for at, root, data in self.rng.sample(chosen, min(len(chosen), 12)):
                if (got := node.get(root, 5000)) != data:
                    self.say("!!! get", node, at, got[:40])
                listed = node.slot_blocks(at)
                if not listed or root not in [it["root"] for it in listed["blocks"]]:
                    self.say("!!! list", node, at, listed)

    def doctors(self):
        for node in {*self.some(), *self.spares, *self.followers}:
            lines = node.swell("doctor").stdout.splitlines()
            for line in lines:
                if re.match("FAIL|WARN|warn", line) and not re.search(
                    "buffers|file system|nothing is known|is free|standby|spare has no", line
                ):
                    self.say("doctor", node, line)

    # The recipes.

    def calm(self):
        time.sleep(setting("CALM", 20))
        self.doctors()

    def upgrade(self):
        for node in [*self.validators, *self.followers]:
            others = [it for it in self.validators[3:] if it.key != node.key] or self.followers
            other, fault = self.rng.choice(others), self.rng.choice(["loss", "pause", "kill"])
            self.say("upgrade", node, "beside", fault, other)
            if fault == "loss":
                with self.net.links.lose(5):
                    self.restart_key(node, self.swell)
                continue
            other.pause() if fault == "pause" else other.kill()
            done = background(self.restart_key, node, self.swell)
            time.sleep(2)
            other.resume() if fault == "pause" else other.start()
            done.result()
            self.waits(other)
        self.net.build = self.swell
        for sentry in self.sentries:
            sentry.kill()
            sentry.start()
            time.sleep(3)

    def restart(self):
        for node in [*self.some(), *self.followers]:
            self.restart_key(node)

    def drain(self):
        for node in map(self.active, self.some()):
            data, began = block(50_000), time.time()
            root = node.offer_supply(data).root
            done = node.swell("drain", "--timeout", 60)
            self.say("drain", node, done.returncode, f"{time.time() - began:.0f} s")
            if done.returncode:
                self.say("!!!", done.stdout[-400:])
                node.swell("drain", "--cancel")
                continue
            node.stop()
            node.disk.wipe()
            node.start()
            in_parallel(self.waits, self.hosts(node.key))
            if root and (got := self.rpc.get(root, 12_000)) != data:
                self.say("!!! supply", node, got[:40])

    def backup(self):
        copies = {}
        for node in [*map(self.active, self.some()), self.rpc]:
            node.stop()
            copies[node] = node.disk.back_up()
            node.start()
            in_parallel(self.waits, self.hosts(node.key))
        time.sleep(10)
        for node, copy in copies.items():
            self.restart_key(node)
            node.stop()
            node.disk.restore(copy)
            node.start()
            in_parallel(self.waits, self.hosts(node.key))

    def restore_etcd(self):
        copy = self.etcd.back_up()
        time.sleep(10)
        hosts = [it for node in self.guarded for it in self.hosts(node.key)]
        self.etcd.cut(hosts)
        self.etcd.restore(copy)
        for node in self.guarded:
            # The command runs on the router, which reaches etcd while the nodes do not.
            self.say(run(node.build, "guard", "init", "--config", node.config).strip()[-200:])
            shutil.copy(node.home / "key.guard-id", self.hosts(node.key)[1].home)
        self.etcd.heal()
        in_parallel(self.waits, hosts)
        for node in self.guarded:
            if not happens(lambda node=node: self.active(node).is_ready(), 30, 0.5):
                self.say("!!! no active host", node)

    def roster(self):
        joiner, leaver = self.join(), self.validators[-1]
        self.prepare(joiner)
        flags = ["--add", joiner.home / "entry.toml", "--at-slot", self.net.slot() + 15]
        is_leaving = len(self.validators) > 4
        self.net.change_roster(*flags, *["--remove", leaver.key[:12]] * is_leaving)
        self.nodes.append(joiner.start())
        self.targets()
        time.sleep(20)
        self.waits(joiner)
        if is_leaving:
            done = leaver.swell("drain", "--timeout", 60)
            self.say("leaver's drain", done.returncode, done.stdout[-150:])
            leaver.stop()
            self.validators.remove(leaver)
            self.nodes.remove(leaver)
            self.targets()
        self.validators.append(joiner)

    def move(self):
        for node in (self.validators[3], self.rpc):
            node.stop()
            self.tally["moves"] += 1
            node.host = Host(self.net.sandbox, 120 + self.tally["moves"])
            node.configure(listen=node.address, advertise=[node.address])
            self.waits(node.start())
            self.targets()
            if node in self.feeds:
                self.feeds[node] = self.follow(node)
            time.sleep(10)
            self.audit()

    def crash(self):
        for node in map(self.active, self.validators[:3]):
            spare = next(it for it in self.hosts(node.key) if it is not node)
            node.kill()
            began = time.time()
            if node.key == self.validators[1].key:
                time.sleep(5)
                self.say("promote", spare.swell("promote").stdout.strip()[-200:])
            is_ready = happens(spare.is_ready, 40, 0.3)
            self.say("takeover" if is_ready else "!!! no takeover", spare, time.time() - began)
            self.waits(node.start())

    def outage(self):
        """The whole site crashes, and comes back in any order."""
        parts = [*self.nodes, *self.sentries, *self.etcd.members]
        for part in parts:
            part.kill()
        for part in self.rng.sample(parts, len(parts)):
            part.start()
            time.sleep(0.3)
        in_parallel(self.waits, self.nodes)

    def shutdown(self):
        for node in self.rng.sample(self.nodes, len(self.nodes)):
            node.stop()
        for node in self.rng.sample(self.nodes, len(self.nodes)):
            node.start()
            time.sleep(0.3)
        in_parallel(self.waits, self.nodes)

    def full(self):
        for node in [*map(self.active, self.some()), *self.followers]:
            node.disk.fail(Fault.FULL)
            time.sleep(6)
            if self.rng.random() < 0.5:
                node.kill()
                node.start()
            node.disk.mend()
            in_parallel(self.waits, self.hosts(node.key))

    def new_sentries(self):
        old, first = self.sentries, 2 + 2 * self.tally["sentries"]
        self.tally["sentries"] += 1
        self.sentries = [Sentry(self.net, self.hidden.key, first + nth) for nth in range(2)]
        self.net.links.heal()
        for sentry in self.sentries:
            sentry.start()
        for node in self.hosts(self.hidden.key):
            node.configure(sentries=[it.address for it in self.sentries])
        self.restart_key(self.hidden)
        for sentry in old:
            sentry.kill()
        for node in self.hosts(self.hidden.key):
            confine(node, self.sentries)
        time.sleep(10)

    def copy_archive(self):
        self.archive.stop()
        self.archive.disk.restore(self.archive.disk.back_up())
        time.sleep(15)
        self.waits(self.archive.start())

    def report(self):
        time.sleep(3)
        self.say(dict(self.tally), self.alerts)
        for node, path in self.feeds.items():
            lines = path.read_text().splitlines()
            given = Counter(re.findall(r'"root":"(\w+)"', "\n".join(lines)))
            first = next((it[0] for it in self.blocks if it[1] in given), 0)
            lacks = [it[0] for it in self.blocks[:-6] if it[1] not in given and it[0] > first]
            odd = [it for it in lines if not re.search('"(block|idle|start)"', it)]
            self.say("feed", node, len(given), "lacks", lacks, odd[:8])
        seen = Counter()
        for node in self.nodes:
            for line in re.findall("(?:WARN|ERROR).*", node.log()):
                seen[re.sub(r"[0-9a-f]{12,}|\d+", "#", line)[:220]] += 1
        for line, count in seen.most_common():
            print(count, line)


def test_the_manual(network, swell, release):
    site = Site(network, swell, release if setting("OLD", 1) else swell)
    steps = setting("STEPS", STEPS).split(",")
    if setting("SHUFFLE", 0):
        site.rng.shuffle(steps)
    for site.step in steps:
        site.say("begins")
        getattr(
            site, {"etcd": "restore_etcd", "archive": "copy_archive"}.get(site.step, site.step)
        )()
        site.audit()
    site.report()
