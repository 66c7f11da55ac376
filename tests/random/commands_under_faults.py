"""The client commands under changing sets and random faults.

CI does not run it. Run it with `tests/run -s tests/random/commands_under_faults.py`.
"""

import collections
import json
import os
import random
import re
import subprocess
import time

import pytest

from rig import background


@pytest.mark.parametrize("seed,pps", [(1, 1), (2, 2)])
def test_cli(network, seed, pps):
    rng = random.Random(seed)
    net = network(6, "--slot-ms", 300, "--proposers-per-slot", pps, stakes=[1, 1, 1, 1, 0, 0])
    f = net.folder
    nodes = list(net)
    for e in range(1, 14):
        net.roster.add(
            net.epoch(
                e * 25,
                {n: rng.choice([5, 6, 7]) for n in rng.sample(nodes, rng.choice([4, 5]))},
                proposers_per_slot=rng.choice([1, pps]),
            )
        )
    for n in nodes:
        n.configure(api_socket=f"{f}/s{n.number}")
    net.start()
    net.wait_ready(nodes[:4])
    T = collections.Counter()
    end = time.time() + 70

    def sw(n, *w, inp=None):
        t = (
            ["--config", n.config] + (["--api", f"unix:{f}/s{n.number}"] if n.number % 2 else [])
            if n
            else []
        )
        try:
            d = subprocess.run(
                list(map(str, [net.build, *w, *t])), input=inp, capture_output=True, timeout=45
            )
        except subprocess.TimeoutExpired:
            T[w[0], "HANG"] += 1
            return None
        msg = (
            re.sub(
                r"[0-9a-f]{64}|\d+|/dev\S+",
                "N",
                (d.stderr.decode().strip().splitlines() or [""])[-1],
            )[:130]
            if d.returncode
            else ""
        )
        T[w[0], d.returncode, msg] += 1
        return d if d.returncode == 0 else None

    def load(n):
        r = random.Random(n.number + seed * 10)
        i = 0
        while time.time() < end:
            i += 1
            data = os.urandom(r.choice([0, 100, 80000, 500000]))
            p = f / f"b{n.number}"
            p.write_bytes(data)
            c = f / f"c{n.number}"
            st = r.random() < 0.4
            d = sw(
                n,
                "publish",
                *(["--stream"] if st else [p]),
                "--certificate",
                c,
                "--json",
                inp=data if st else None,
            )
            if not d:
                time.sleep(0.7)
                continue
            a = json.loads(d.stdout)
            root, slot = a["root"], a["slot"]
            if sw(None, "root", p).stdout.decode().strip() != root:
                T["BAD root"] += 1
            sw(None, "verify", "certificate", c, "--roster", net.roster.path)
            keys = [v["key"] for v in net.roster["epoch"][min(13, slot // 25)]["validators"]]
            m = [x for x in nodes if x.key in keys]
            g = sw(r.choice(m), "get", root, "--slot", slot)
            if g and g.stdout != data:
                T["BAD get"] += 1
            g = sw(r.choice(m), "read", slot, "--proposer", n.key, "--timeout-ms", 15000)
            if g and g.stdout != data:
                T["BAD read"] += 1
            b = ["--binary"] * r.randrange(2) + ["--two-thirds"] * r.randrange(2)
            if sw(
                r.choice(m), "certificate", root, "--slot", slot, "--proposer", n.key, "-o", c, *b
            ):
                sw(None, "verify", "certificate", c, *b, "--roster", net.roster.path)

    js = [background(load, n) for n in nodes]
    while time.time() < end:
        time.sleep(rng.uniform(2, 5))
        n = rng.choice(nodes)
        how = rng.choice("kspc")
        if how == "p":
            with n.paused():
                time.sleep(2)
        elif how == "c":
            with net.links.cut([n]):
                time.sleep(2)
        else:
            (n.kill if how == "k" else n.stop)()
            time.sleep(rng.random())
            n.start()
    for j in js:
        j.result()
    for k, v in sorted(T.items(), key=str):
        print(k, v)
