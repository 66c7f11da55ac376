"""The Python client under changing sets and random faults. Variables choose the run.

CI does not run it. Run it with `tests/run -s tests/random/clients_under_faults.py`.
"""

import collections
import json
import os
import random
import subprocess
import threading
import time
import traceback

import pytest

from regressions.api.clients import Refused, swell_client
from rig import background, happens, in_parallel
from rig.sandbox import run
from .test_record import Reader

SEEDS = [int(x) for x in os.environ.get("S", "1").split(",")]
WILD = os.environ.get("WILD")
CALM = os.environ.get("CALM")
RET = os.environ.get("RET")
LAG = os.environ.get("LAG")
LATE = os.environ.get("LATE")
FOL = os.environ.get("FOL")
DUR = int(os.environ.get("DUR", 70))


@pytest.mark.parametrize("seed", SEEDS)
def test_rand(network, seed):
    rng = random.Random(seed)
    R = rng.choice([1, 1, 100])
    SLOT = 0.15 if RET else 0.4
    N = 7
    has_last = rng.random() < 0.5
    names = rng.random() < 0.6
    bls = rng.random() < 0.5
    WIPE = os.environ.get("WIPE")
    flags = ("--rounds-per-height", R) if R > 1 else ("--told-slots", "--told-proposers")
    L = rng.choice([12, 20, 30] if WILD else [5, 12, 30])
    if RET:
        L = rng.choice([40, 60])
        flags += ("--retained-slots", 100)
    first = dict(last_slot=L * R - 1) if has_last else {}
    net = network(
        N, *flags, "--slot-ms", int(SLOT * 1000), stakes=[1, 1, 1, 1, 1, 0, 0], bls=bls, **first
    )
    print("CONFIG", dict(R=R, L=L, has_last=has_last, names=names, bls=bls))
    nodes = list(net)
    {n.key: n for n in nodes}
    f = net.folder
    fols = [net.add_follower(nodes)] if FOL else []
    everyone = nodes + fols
    free = [net.add_follower(nodes), net.add_follower(nodes[:3])]
    for it in free:
        it.flags = ["--trust-upstreams"]
    free[0].flags += ["--keep-slots", 5000]
    TOLD = {}
    lag = {
        n: rng.choice([0, 1, 2]) if LAG and R == 1 else rng.choice([0, 1]) if LAG else 0
        for n in everyone
    }
    late = {n: rng.choice([0, 3, 6]) for n in rng.sample(everyone, 2)} if LATE else {}
    print("LAG", lag, "LATE", late)
    run(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-noenc",
        "-days",
        "2",
        "-subj",
        "/CN=swell",
        "-addext",
        "subjectAltName=DNS:localhost",
        "-keyout",
        f / "tls.key",
        "-out",
        f / "tls.crt",
    )
    os.chmod(f / "tls.key", 0o600)

    def client(n, p=25):
        k = n.number % 3
        api = [f"127.0.0.1:{n.port}", f"unix:{f}/s{n.number}", f"https://localhost:{n.port + 100}"][
            k
        ]
        return swell_client.Swell(
            api, n.home / "token", patience_s=p, **({"ca_file": f / "tls.crt"} if k == 2 else {})
        )

    for n in everyone:
        n.configure(
            api_socket=f"{f}/s{n.number}",
            api_tls=f"127.0.0.1:{n.port + 100}",
            tls_cert_file=f"{f}/tls.crt",
            tls_key_file=f"{f}/tls.key",
        )
        n.flags = ["--coding-threads", 1]
    C = {n: client(n) for n in everyone}
    H = int(DUR / SLOT) + 400
    sets = [(dict(net.roster["epoch"][0]), nodes[:5])]
    for e in range(1, H // L + 3):
        m = list(sets[-1][1])
        if rng.random() < 0.7 and len(m) > 4:
            m.remove(rng.choice(m))
        if rng.random() < 0.8 and len(m) < N:
            m.append(rng.choice([n for n in nodes if n not in m]))
        if RET:
            m = (
                rng.sample(nodes[(e // 4 * 3) % 7 :] + nodes[: (e // 4 * 3) % 7], 7)
                and (nodes * 3)[(e // 2 * 2) % 7 :][:4]
            )
        elif WILD:
            m = rng.sample(nodes, rng.choice([1, 2, 3, 3, 4, 4, 5]))
        rng.shuffle(m)
        kw = dict(told_proposers=True, proposers_per_slot=rng.choice([1, 1, 2, 3]))
        if R == 1 and rng.random() < 0.4:
            kw.update(told_proposers=False, schedule=[rng.randrange(len(m)) for _ in range(7)])
        if has_last:
            kw["last_slot"] = (e + 1) * L * R - 1
        sets.append((net.epoch(e * L * R, {n: rng.choice([10, 11, 12]) for n in m}, **kw), m))
    for s, _ in sets[1:]:
        if WILD and len(s["validators"]) > 3 and rng.random() < 0.4:
            s["validators"][0]["stake"] = 0
    offline = net.roster.copy(f / "all.toml")
    offline.set(epoch=[s for s, _ in sets])
    plan = []
    for h in range(1, H):
        s, m = sets[h // L]
        pps = s.get("proposers_per_slot", 1)
        for r in range(1 if R == 1 or rng.random() < 0.8 else 2):
            slot = h * R + r
            if "schedule" in s:
                ps = list({m[s["schedule"][(slot * pps + i) % 7]] for i in range(pps)})
            else:
                ps = rng.sample(m, min(pps, len(m)))
            plan.append((slot, h // L, ps))
    cur = [0]
    stop = threading.Event()
    t0 = time.time()

    def now():
        return round(time.time() - t0, 2)

    odd = []
    tally = collections.Counter()
    faults = []

    def note(kind, *a):
        tally[kind] += 1
        if tally[kind] <= 6:
            odd.append((now(), plan[cur[0]][0], kind, *a))

    def teller(n):
        c = client(n, 0)
        run_, given, told = None, 0, -1
        while not stop.is_set():
            try:
                if run_ != n.run:
                    run_, given, told = n.run, 0, -1
                i = max(0, cur[0] - lag[n])
                if i == told:
                    time.sleep(0.01)
                    continue
                if RET and told < 0:
                    given = max(given, (plan[i][0] // R - 110) // L - 1)
                while given < (plan[max(0, i - late[n])][1] if n in late else plan[i][1] + 1):
                    c.set_validators(sets[given + 1][0])
                    given += 1
                    if n in late and told >= 0:
                        told = max(0, i - late[n] - 1)
                for j in range(i if told < 0 else told + 1, i + 1):
                    slot, e, ps = plan[j]
                    c.advance_slot(slot, epoch=e * L * R if names else None)
                    if sets[e][0].get("told_proposers") and e <= given:
                        for p in ps:
                            c.set_proposer(slot, p.key)
                    told = j
                    TOLD[n] = slot
            except Refused as x:
                if x.status not in (429, 503):
                    note("tell " + x.error, n, str(x))
                if x.error == "too_many_epochs":
                    guard("adv", n, lambda: c.advance_slot(plan[cur[0]][0]))
                time.sleep(0.1)
            except Exception:
                time.sleep(0.02)

    events = {n: [] for n in everyone}

    def follower(n):
        for ev in client(n, 60).follow():
            events[n].append(ev | {"t": now()})
            if stop.is_set():
                return

    blocks = []
    old = []
    failed = []

    def guard(name, n, fn, *ctx):
        tb = now()
        try:
            res = fn()
            if now() - tb > 9:
                note("slow " + name, n, *ctx, tb, round(now() - tb, 1))
            return res
        except Refused as x:
            note(f"{name} {x.status} {x.error} {x.reason}", n, *ctx, str(x)[:90])
        except (OSError, ConnectionError) as x:
            if now() - tb > 9:
                note(
                    "slow conn " + name,
                    n,
                    *ctx,
                    tb,
                    round(now() - tb, 1),
                    repr(x),
                    repr(x.__cause__),
                )
            tally[f"{name} {type(x).__name__}"] += 1
        except Exception as x:
            note(f"{name} EXC {type(x).__name__}", n, *ctx, repr(x))

    def reader(n, slot, p, data):
        def go():
            parts = list(C[n].read_stream(slot, proposer=p.key, timeout_ms=20000))
            end = parts.pop()
            b = b"".join(parts)
            if not data.startswith(b) or (end["verdict"] == "available" and b != data):
                note("BAD read bytes", n, slot)
            return end

        return guard("read", n, go, slot)

    def propose(slot, e, p, r):
        m = sets[e][1]
        data = (
            r.choice(old)
            if old and r.random() < 0.15
            else os.urandom(r.choice([0, 1, 2000, 2000, 60000, 70000, 300000]))
        )
        old.append(data)
        happens(lambda: TOLD.get(p, 0) >= slot, 2, 0.01)
        if r.random() < 0.1:
            guard("presupply", p, lambda: C[r.choice(m)].supply(data, slot=slot), slot)
        if r.random() < 0.2:
            for n in m:
                background(
                    guard,
                    "known",
                    n,
                    lambda n=n: C[n].known([data[i : i + 500] for i in range(0, len(data), 700)]),
                )
        rn = r.choice(m + fols)
        rd = background(reader, rn, slot, p, data)
        streamed = r.random() < 0.25

        def parts():
            yield data[: len(data) // 2]
            time.sleep(0.25)
            yield data[len(data) // 2 :]

        try:
            tp = time.time()
            ans = (
                C[p].stream(slot, parts(), dispersed=len(m) > 1)
                if streamed
                else C[p].publish(slot, data, dispersed=len(m) > 1)
            )
            if time.time() - tp > (3.6 if CALM else 9):
                note("slow publish", p, slot, round(time.time() - tp, 1))
            if len(m) == 1:
                return
        except Refused as x:
            note(f"publish {x.error} {x.reason}", p, slot) if CALM else tally.update(
                [f"publish {x.error} {x.reason}"]
            )
            failed.append((slot, p, data, x.error, str(x)[:80], streamed, now()))
            return
        except Exception as x:
            tally[f"publish {type(x).__name__}"] += 1
            failed.append((slot, p, data, "conn", repr(x), streamed, now()))
            return
        root = ans["root"]
        blocks.append((slot, e, p, root, data, now()))
        tally["certified"] += 1
        end = rd.result()
        if end and end["verdict"] != "available":
            note("reader of certified: " + end["verdict"], rn, slot, end)
        for n in r.sample(m + fols, 2):
            got = guard("get", n, lambda: C[n].fetch(root, 12000, slot=slot), slot)
            if got is not None and got != data:
                note("BAD get", n, slot)
            if got is not None and r.random() < 0.3:
                s = guard("supply", n, lambda: C[n].supply(data, slot=slot), slot)
                if s and s != root:
                    note("BAD supply")
        time.sleep(r.choice([0, 1, 3, 6] if RET else [0, 1, 5, 10]))
        k = r.random()
        if k < 0.4:
            again = guard("again", p, lambda: C[p].publish(slot, data), slot, streamed)
            if again and again["root"] != root:
                note("BAD again")
            tally["again ok"] += bool(again)
            if again and r.random() < 0.3:
                (f / f"c{slot}-{p.number}").write_text(json.dumps(again))
                d = subprocess.run(
                    [
                        net.build,
                        "verify",
                        "certificate",
                        f / f"c{slot}-{p.number}",
                        "--roster",
                        offline.path,
                    ],
                    capture_output=True,
                    text=True,
                )
                if d.returncode:
                    note("BAD offline", slot, d.stderr)
        elif k < 0.8:
            a, b = r.choice(m + fols), r.choice(sets[plan[cur[0]][1]][1] + fols)
            cert = guard(
                "cert",
                a,
                lambda: C[a].certificate(root, 12000, slot=slot, proposer=p.key),
                slot,
                "in" if a in sets[plan[cur[0]][1]][1] else "left",
            )
            if cert:
                v = guard("verify", b, lambda: C[b].verify_certificate(cert), slot)
                if v and (v["root"], v["slot"], v["proposer"]) != (root, slot, p.key):
                    note("BAD verify")
                tally["verified"] += bool(v)
        else:
            b = r.choice(sets[plan[cur[0]][1]][1] + fols)
            guard(
                "header",
                b,
                lambda: C[b].header(root, slot=slot),
                slot,
                "was" if b in m else "joiner",
            )
            line = guard("list", b, lambda: C[b].slot_blocks(slot), slot)
            if line and not any(
                x["root"] == root and x["proposer"] == p.key for x in line["blocks"]
            ):
                note(
                    "list lacks",
                    b,
                    slot,
                    b in m,
                    line["proposers"] == [],
                    line["knows_all_proposers"],
                )
            end = reader(b, slot, p, data)
            if end and end["verdict"] != "available":
                note("late reader " + end["verdict"], b, slot, b in m)

    net.start(nodes=everyone)
    for n in everyone:
        background(teller, n)
        background(follower, n)
    net.start(nodes=free)
    net.wait_ready(nodes[:5])
    over = threading.Event()
    net.sandbox.callback(over.set)
    feeds = [
        Reader(n, ["python", "go", "poll"][(n.number + seed) % 3], over, seed)
        for n in everyone + free
    ]
    t0 = time.time()
    calm = threading.Event()

    def nemesis():
        r = random.Random(seed + 99)
        while not CALM and not calm.wait(r.uniform(0.5, 2.5)):
            n = r.choice(everyone + free * 2 if r.random() < 0.5 else plan[cur[0] + 1][2])
            how = r.choice(["kill", "kill", "stop", "pause", "cut"] + (["wipe"] if WIPE else []))
            d = r.choice([0, 0, 0.5, 2, 5, 5] + [22] * bool(RET))
            time.sleep(r.uniform(0, 0.5))
            faults.append((now(), plan[cur[0]][0], n, how, d))
            if how == "pause":
                with n.paused():
                    time.sleep(d)
            elif how == "cut":
                with net.links.cut([n]):
                    time.sleep(d)
            else:
                n.stop() if how == "stop" else n.kill()
                if how == "wipe":
                    n.disk.wipe()
                time.sleep(d)
                n.start()

    nem = background(nemesis)
    jobs = []
    while time.time() - t0 < DUR + 22:
        cur[0] += 1
        slot, e, ps = plan[cur[0]]
        if time.time() - t0 < DUR:
            for p in ps if not RET or rng.random() < 0.5 else []:
                jobs.append(background(propose, slot, e, p, random.Random(rng.random())))
        else:
            calm.set()
        time.sleep(SLOT)
    nem.result()
    for j in jobs:
        try:
            j.result(60)
        except Exception:
            traceback.print_exc()
    final = sets[plan[cur[0]][1]][1] + fols
    for n in final:
        if not happens(n.is_ready, 30):
            note("BAD unready", n, n.readiness())
    Q = {n: client(n, 3) for n in everyone}

    def audit(n):
        for slot, _e, _p, root, data, _t in blocks:
            if RET and slot // R < plan[cur[0]][0] // R - 90:
                continue
            got = guard("audit", n, lambda: Q[n].fetch(root, 12000), slot)
            if got is not None and got != data:
                note("BAD audit")

    in_parallel(audit, final)
    # failed publishes whose block exists
    for slot, p, data, err, msg, streamed, t in failed:
        if RET and slot // R < plan[cur[0]][0] // R - 90:
            continue
        line = guard("list2", final[0], lambda: Q[final[0]].slot_blocks(slot), slot)
        if line and any(x["proposer"] == p.key for x in line["blocks"]):
            note(f"refused({err}) but exists", p, slot, t, msg, streamed)
            guard("again2", p, lambda: Q[p].publish(slot, data, timeout_ms=6000), slot, streamed)
    for n in everyone:
        evs = events[n]
        ids = [x["id"] for x in evs]
        if len(set(ids)) != len(ids):
            note("BAD dup ids", n)
        for a, b in zip(evs, evs[1:], strict=False):
            ra, ca = a["id"].split("-")
            rb, cb = b["id"].split("-")
            if b["type"] != "lagged" and (ra != rb or int(cb) != int(ca) + 1):
                note("BAD event gap", n, a, b)
        av = {(x["slot"], x["root"], x["proposer"]) for x in evs if x["type"] == "available"}
        {(s, r, p.key) for s, e, p, r, d, t in blocks}
        lag = [x["t"] for x in evs if x["type"] == "lagged"]
        for slot, e, p, root, data, t in blocks:
            if (
                n in sets[e][1] + fols
                and (slot, root, p.key) not in av
                and not any(line > t - 3 for line in lag)
            ):
                note(
                    "no event",
                    n,
                    slot,
                    t,
                    len(data),
                    [x["type"] for x in evs if x.get("slot") == slot],
                )
        for x in evs:
            if x["type"] in ("invalid", "equivocation"):
                note("BAD event", x)
    time.sleep(12)
    for r in feeds:
        p = r.passes[-1]

        def name(item):
            return (item["slot"], item["proposer"], item["root"])

        got = collections.Counter(name(item) for item in p if item["type"] == "block")
        gaps = {name(item) for item in p if item["type"] == "gap"}
        outs = [(item["first_slot"], item["last_slot"]) for item in p if item["type"] == "outage"]
        oldest = p[0]["oldest_slot"] if p else -1
        lack = [
            (s, (s, q.key, root) in gaps, any(a <= s <= b for a, b in outs))
            for s, e, q, root, d, t in blocks
            if s >= oldest and (s, q.key, root) not in got
        ]
        top = max([item.get("slot", item.get("last_slot", 0)) for item in p], default=0)
        silent = sorted(s for s, g, o in lack if not g and not o)
        high, dis = 0, []
        for item in p:
            if item["type"] == "block":
                if item["slot"] < high and not item["late"]:
                    dis.append(item["slot"])
                high = max(high, item["slot"])
        print(
            "FEED",
            r.node,
            r.kind,
            "passes",
            len(r.passes),
            "oldest",
            oldest,
            "top",
            top,
            "got",
            len(got),
            "gaps",
            sum(g for _, g, _ in lack),
            "outaged",
            sum(o for *_, o in lack),
            "SILENT" * bool(silent),
            len(silent),
            silent[:12],
            silent[-1:],
            "TWICE" * (max(got.values(), default=0) > 1),
            dis,
            dict(r.errors),
            r.node.readiness().json and r.node.readiness().json.get("reason"),
            outs[:4],
        )
    over.set()
    stop.set()
    print("FAULTS", faults)
    print(
        "SETS",
        [
            (
                s["first_slot"],
                [n.number for n in m],
                s.get("proposers_per_slot", 1),
                "T" if s.get("told_proposers") else "S",
            )
            for s, m in sets[: plan[cur[0]][1] + 1]
        ],
    )
    print("TALLY", dict(tally))
    for o in odd:
        print("ODD", *o)
