"""An operator's steps at random: epochs, drains, wipes, restores and full disks.

CI does not run it. Run it with `tests/run -s tests/random/operators_soak.py`.
"""

import json
import os
import random
import re
import time

from regressions.steps import crowd, in_a_loop, replace_disk, start_together
from rig import Fault, background, block, happens
from rig.sandbox import run


def E(n, d):
    return type(d)(os.environ.get(n, d))


def test_soak(network, request):
    seed, N, secs, ms = E("SEED", 1), E("N", 12), E("SECS", 150), E("MS", 300)
    rng = random.Random(seed)
    E("OLD", "")
    net = crowd(network, N, "--slot-ms", ms, "--retained-slots", 100, "--max-block-bytes", 400000)
    t0 = time.time()

    def say(*a):
        print(f"[{time.time() - t0:6.1f} s{net.slot()}]", *a, flush=True)

    def bad(*a):
        say("!!!", *a)

    MANY = E("MANY", 0)
    if MANY:
        t = net.roster.read()
        core = net[: N - 6]
        for i in range(1, int((secs + 60) * 1000 / ms / MANY)):
            e = net.epoch(
                20 + i * MANY,
                {n: rng.choice([1, 2, 3]) for n in core + rng.sample(net[N - 6 :], 3)},
            )
            if E("LAST", 0):
                e["last_slot"] = e["first_slot"] + MANY - 1
            t["epoch"].append(e)
        net.roster.write(t)
        net.set_genesis(0)
    start_together(net)
    net.wait_ready()
    blocks, stats = [], {}
    roster = [net.roster.read()]

    class Cached(type(net.roster)):
        def read(self):
            return roster[0]

    cached = Cached(None)

    def members(slot):
        e = next(it for it in reversed(roster[0]["epoch"]) if it["first_slot"] <= slot)
        keys = {v["key"] for v in e["validators"]}
        return [n for n in net.nodes if n.key in keys]

    def newest():
        return net[:] if MANY else members(2**62)

    busy = set()

    def pub(slot):
        key = cached.proposer_key(slot)
        node = next(n for n in net.nodes if n.key == key)
        data = block(rng.choice([100, 3000, 3000, 70000]))
        r = node.offer(slot, data, wait="dispersed")
        stats[r.error] = stats.get(r.error, 0) + 1
        if r:
            blocks.append((slot, r.root, data))
        elif node not in busy and node.is_running:
            say("publish", slot, node, r)

    last = [0]

    def step():
        s = net.slot()
        if s > last[0] and s % 2 == 0:
            last[0] = s
            background(pub, s)

    in_a_loop(net, step, 0.03)

    def isready(n, why, secs=40):
        t = time.time()
        if not happens(n.is_ready, secs, 0.2):
            bad("not ready", why, n, n.readiness())
        elif time.time() - t > 6:
            say("slow ready", why, n, round(time.time() - t, 1))

    def entry(n, **f):
        d = {"key": n.key, "stake": rng.choice([1, 1, 2]), "address": n.address, "bls": n.bls} | f
        d["stake"] = rng.choice([0, 1, 1, 2, 5]) if n not in net[:4] else 3
        if n.number > 3 and rng.random() < E("NAT", 0.0):
            d["address"] = None
        p = n.home / "entry2.toml"
        p.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in d.items() if v is not None))
        return p

    backups = {}

    def change():
        if MANY:
            return [n.reload() for n in rng.sample(net.running, 2)]
        flags, cur, join = [], newest(), []
        for n in rng.sample(cur, rng.choice([0, 1, 2])):
            if len(cur) - len(flags) // 2 > N - 2:
                flags += ["--remove", n.key]
        if len(cur) < N + 1:
            outs = [n for n in net.nodes if n not in cur]
            if outs and rng.random() < 0.6:
                n = rng.choice(outs)
            else:
                n = net.add_validator()
                n.flags = list(net[0].flags)
            flags += ["--add", entry(n)]
            join.append(n)
        n = rng.choice(cur)
        if n.key not in flags:
            flags += ["--add", entry(n, region=rng.choice([None, "a", "b"]))]
        at = max(net.slot() + rng.choice([6, 10, 20]), roster[0]["epoch"][-1]["first_slot"] + 1)
        run(net.build, "roster", "change", net.roster.path, "--at-slot", at, *flags)
        roster[0] = net.roster.read()
        for n in cur:
            if n not in newest() and n.is_running:
                supply(n)
        late = rng.sample(net.running, rng.choice([0, 0, 1, 2]))
        say("change at", at, [str(f)[-22:] for f in flags], "late", late, "join", join)
        for n in net.running:
            if n not in late:
                n.reload()
        for n in join:
            if not n.is_running:
                n.start()
        busy.update(late)
        if late:
            net.wait_for_slot(at + rng.choice([1, 5, 15]))
            for n in late:
                n.reload() if rng.random() < 0.7 else n.restart()
            for n in late:
                if n in members(net.slot()):
                    isready(n, "late")
        busy.clear()

    def pick():
        n = rng.choice(
            [n for n in (net[:] if MANY else members(net.slot())) if n.is_running and n in newest()]
        )
        busy.add(n)
        return n

    def drain():
        n = pick()
        say("drain", n)
        t = time.time()
        supply(n)
        d = n.swell("drain", "--timeout", 20)
        if d.returncode:
            bad("drain", n, d.stdout[-300:], n.drain_status())
            n.swell("drain", "--cancel")
        else:
            say("drained in", round(time.time() - t, 1))
            replace_disk(n)
        isready(n, "drain")

    sups = []

    def supply(n):
        d = block(rng.choice([0, 50, 90000]))
        r = n.offer_supply(d)
        if r:
            sups.append((net.slot(), r.root, d, n))
        else:
            say("supply", n, r)

    def backup():
        n = pick()
        say("backup", n)
        n.stop()
        backups[n] = n.disk.back_up()
        n.start()
        isready(n, "backup")

    def restore():
        c = [n for n in backups if n in members(net.slot()) and n in newest() and n.is_running]
        if not c:
            return backup()
        n = rng.choice(c)
        busy.add(n)
        say("restore", n)
        n.kill() if rng.random() < 0.5 else n.stop()
        sups[:] = [s for s in sups if s[3] is not n]
        n.disk.restore(backups[n])
        n.start()
        isready(n, "restore")

    def crash():
        n = pick()
        say("crash", n)
        n.kill()
        time.sleep(rng.choice([0, 3]))
        n.start()
        isready(n, "crash")

    def full():
        n = pick()
        say("full", n)
        n.disk.fail(Fault.FULL)
        if rng.random() < 0.5:
            change()
            busy.add(n)
        time.sleep(2)
        if rng.random() < 0.5:
            n.kill()
            n.start()
            time.sleep(1)
        n.disk.mend()
        if n in members(net.slot() + 30):
            isready(n, "full")

    def leaver():
        c = [
            n
            for n in net.running
            if n not in members(net.slot() - 4)
            and n not in newest()
            and n not in members(net.slot())
        ]
        if not c:
            return change()
        n = rng.choice(c)
        say("leaver drain", n)
        t = time.time()
        d = n.swell("drain", "--timeout", 20)
        if d.returncode:
            bad("leaver drain", n, d.stdout[-300:], n.readiness())
            n.swell("drain", "--cancel")
        else:
            say("drained in", round(time.time() - t, 1))
            n.stop()
            n.disk.wipe()

    def audit():
        for n in rng.sample(members(net.slot()), 2):
            if not n.is_running:
                continue
            isready(n, "audit", 20)
            recent = [b for b in blocks if net.slot() - 85 < b[0] < net.slot() - 10]
            for slot, root, data in rng.sample(recent, min(len(recent), 8)):
                if slot < net.slot() - 92:
                    continue
                c = n.custody(root)
                if not c and n in members(slot):
                    bad("no custody", n, slot, c)
                line = n.slot_blocks(slot)
                if not line or root not in [b["root"] for b in line["blocks"]]:
                    bad("list", n, slot, line)
                if rng.random() < 0.3:
                    g = n.fetch(root, 5000)
                    if g.body != data:
                        bad("get", n, slot, g)
                    c = n.certificate(root, timeout_ms=4000)
                    if not c:
                        bad("cert", n, slot, c)
                    elif not (
                        v := rng.choice([m for m in members(net.slot()) if m.is_running]).verify(
                            c.json
                        )
                    ):
                        bad("verify", slot, v)
            for s in [s for s in sups if net.slot() - 90 < s[0] < net.slot() - 70]:
                sups.remove(s)
                g = n.fetch(s[1], 5000)
                if not g or g.body != s[2]:
                    bad("supply lost", s[0], s[3], "at", n, g)
        d = n.swell("doctor")
        out = [
            line
            for line in d.stdout.splitlines()
            if line.startswith(("FAIL", "WARN"))
            and not re.search("buffers|nothing is known|headers were", line)
        ]
        if out:
            say("doctor", n, out)

    while time.time() - t0 < secs:
        rng.choice(
            [change, change, change, drain, drain, backup, restore, restore, crash, full, leaver]
        )()
        busy.clear()
        time.sleep(1)
        audit()
    say(stats)
    seen = {}
    for n in net.nodes:
        for line in (n.log() if n.run else "").splitlines():
            if re.search("WARN|ERROR", line):
                k = re.sub(r"[0-9a-f]{12,}|\d+", "#", line[28:])[:200]
                seen[k] = seen.get(k, 0) + 1
    for k, v in seen.items():
        print(v, k)
