"""Starts stock `swell run` processes and the `liar` on loopback, and talks to them. Needs the
blake3 package. $SWELL and $LIAR name the binaries."""

import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

import blake3

BIN = os.environ.get("SWELL", "target/release/swell")
PROBE = os.environ.get("LIAR", "target/debug/examples/liar")
CONTROL = "--control" in sys.argv
PORT = int(os.environ.get("PORT", 25000))


def main(shows):
    """Exits 1 if shows() says that the bug showed, 0 if it did not, and 2 if it could not run."""
    try:
        code = int(bool(shows()))
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)


class Net:
    def __init__(s, n, slot_ms, stakes=None, init=(), age_slots=0):
        s.kept, s.tmp = {}, tempfile.mkdtemp(prefix="swell-")
        s.dir, s.n, s.slot_ms, s.p, s.probes = f"{s.tmp}/net", n, slot_ms, {}, []
        subprocess.run(
            [
                BIN,
                "init",
                "--validators",
                str(n),
                "--out",
                s.dir,
                "--port",
                str(PORT),
                "--slot-ms",
                str(slot_ms),
                *init,
            ],
            check=True,
            capture_output=True,
        )
        s.roster = f"{s.dir}/roster.toml"
        t = open(s.roster).read()
        s.stakes = stakes or [1] * n
        it = iter(s.stakes)
        t = re.sub(r"stake = 1\b", lambda m: f"stake = {next(it)}", t)
        open(s.roster, "w").write(t)
        s.seed = bytes.fromhex(re.search(r'seed = "(\w+)"', t)[1])
        s.keys = re.findall(r'key = "(\w+)"', t)
        s.home = sorted(
            (f"{s.dir}/{d}" for d in os.listdir(s.dir) if d.startswith("validator")),
            key=lambda d: int(d.rsplit("-", 1)[1]),
        )
        s.begins(age_slots, 0)

    def __enter__(s):
        return s

    def __exit__(s, *_):
        for v in s.p:
            if s.panics(v):
                print(f"node {v} panicked:", s.panics(v))
        for p in [*s.p.values(), *s.probes]:
            p.kill()
            p.wait()
        shutil.rmtree(s.tmp)

    def begins(s, slot, seconds):
        """Moves genesis so that this slot begins in so many seconds. Call it before any node
        starts."""
        s.genesis = int((time.time() + seconds) * 1000) - slot * s.slot_ms
        t = open(s.roster).read()
        open(s.roster, "w").write(
            re.sub(r"genesis_unix_ms = \d+", f"genesis_unix_ms = {s.genesis}", t)
        )

    def start(s, v, args=(), pre=()):
        s.p[v] = subprocess.Popen(
            [*pre, BIN, "run", "--config", f"{s.home[v]}/config.toml", *args],
            stderr=open(f"{s.home[v]}/log", "a"),
        )

    def probe(s, keys, seconds, *args, victims=None):
        env = {
            **os.environ,
            **({} if victims is None else {"VICTIMS": ",".join(map(str, victims))}),
        }
        s.probes.append(
            subprocess.Popen(
                [
                    PROBE,
                    s.roster,
                    ",".join(k if isinstance(k, str) else f"{s.home[k]}/key" for k in keys),
                    str(seconds),
                    *map(str, args),
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                env=env,
            )
        )
        return s.probes[-1]

    def kill(s, v):
        s.kept.pop(v, None)
        s.p[v].kill()
        s.p[v].wait()

    def slot(s):
        return int(time.time() * 1000 - s.genesis) // s.slot_ms

    def until(s, slot, off=0.02):
        time.sleep(max(0, (s.genesis + slot * s.slot_ms) / 1000 + off - time.time()))

    def proposer(s, slot):
        h = blake3.blake3(
            s.seed + slot.to_bytes(8, "big"), derive_key_context="swell 1 schedule"
        ).digest()
        t = int.from_bytes(h[:16], "big") % sum(s.stakes)
        for v, w in enumerate(s.stakes):
            t -= w
            if t < 0:
                return v

    def req(s, v, method, path, body=None, timeout=40):
        c = http.client.HTTPConnection("127.0.0.1", PORT + v, timeout=timeout)
        try:
            c.request(
                method,
                path,
                body,
                {"Authorization": "Bearer " + open(f"{s.home[v]}/token").read().strip()},
            )
            r = c.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e).encode()
        finally:
            c.close()

    def json(s, v, path):
        c, b = s.req(v, "GET", path)
        return json.loads(b) if c == 200 else None

    def ready(s, vs, path="/readyz"):
        for v in vs:
            if not any(s.req(v, "GET", path)[0] == 200 or time.sleep(0.1) for _ in range(300)):
                raise RuntimeError(f"node {v} is not ready")

    def keep_asking(s, v, root, seconds):
        """Asks until the block comes or the time is over. Gives the time that passed, and the
        status of each answer."""
        t, codes = time.time(), []
        while time.time() - t < seconds and 200 not in codes:
            codes.append(s.req(v, "GET", f"/v1/blocks/{root}?timeout_ms=3000")[0])
        return time.time() - t, codes

    def post(s, v, path, body=None):
        """For a chain's many small calls, on one connection."""
        if v not in s.kept:
            s.kept[v] = (
                http.client.HTTPConnection("127.0.0.1", PORT + v, timeout=60),
                {
                    "Authorization": "Bearer " + open(f"{s.home[v]}/token").read().strip(),
                    "Content-Type": "application/json",
                },
            )
        c, headers = s.kept[v]
        c.request("POST", path, body and json.dumps(body).encode(), headers)
        r = c.getresponse()
        return r.status, r.read()

    def until_true(s, condition, seconds):
        end = time.time() + seconds
        while not condition() and time.time() < end:
            time.sleep(0.2)

    def turns(s, proposers):
        """From slot 0 on, the validators take turns in this order."""
        t = open(s.roster).read()
        open(s.roster, "w").write(
            re.sub(
                r'(seed = "\w+"\n)', lambda m: f"{m[1]}schedule = {list(proposers)}\n", t, count=1
            )
        )
        s.proposer = lambda slot: proposers[slot % len(proposers)]

    def received_mb(s, v):
        return (
            sum(
                float(line.split()[-1])
                for line in s.req(v, "GET", "/metrics")[1].decode().splitlines()
                if line.startswith("swell_received_bytes")
            )
            / 1e6
        )

    def bans(s, v):
        """The validators that v has banned, by its log, each with the offence."""
        lines = [
            re.sub(r"\x1b\[[0-9;]*m", "", line)
            for line in open(f"{s.home[v]}/log")
            if "is banned" in line
        ]
        return [
            (
                s.keys.index(re.search(r"[0-9a-f]{64}", line)[0]),
                re.search(r"offence\W+(\w+)", line)[1],
            )
            for line in lines
        ]

    def panics(s, v):
        return re.findall(r"panicked at (.*\n.*)", open(f"{s.home[v]}/log").read())

    def liar(s, key, seconds, victims=None):
        """Starts a liar that obeys lines, and gives the function that says one and returns the
        answer."""
        p = s.probe(key if isinstance(key, list) else [key], seconds, "obey", victims=victims)

        def tell(*words):
            print(*words, file=p.stdin, flush=True)
            return p.stdout.readline().strip() or 1 / 0

        tell.kill = p.kill
        return tell

    def publish(s, v, block, query="?wait=dispersed"):
        """Publishes in one of v's next turns by the clock. Gives the slot and the root."""
        for _ in range(20):
            slot = next(it for it in range(s.slot() + 1, s.slot() + 1000) if s.proposer(it) == v)
            s.until(slot, 0)
            code, body = s.req(v, "POST", f"/v1/slots/{slot}/block{query}", block)
            if code == 200:
                return slot, json.loads(body)["root"]
        raise RuntimeError(f"publish: {code} {body}")

    def supply(s, v, block):
        code, body = s.req(v, "POST", "/v1/blocks", block)
        if code != 200:
            raise RuntimeError(f"supply: {code} {body}")
        return json.loads(body)["root"]

    def follower(s, upstreams):
        """Makes a follower's files, and gives its number, by which it is started and asked as a
        validator is."""
        v = len(s.home)
        home = f"{s.dir}/follower-{v}"
        s.home.append(home)
        at = f"127.0.0.1:{PORT + v}"
        out = subprocess.run(
            [BIN, "join", "--out", home, "--follow", ",".join(s.keys[u] for u in upstreams)],
            check=True,
            capture_output=True,
            text=True,
        )
        s.keys.append(
            next(k for k in re.findall("[0-9a-f]{64}", out.stdout + out.stderr) if k not in s.keys)
        )
        open(f"{home}/config.toml", "w").write(
            f'roster = "../roster.toml"\nkey_file = "key"\ndata_dir = "data"\nlisten = "{at}"\napi'
            f' = "{at}"\ntoken_file = "token"\nupstreams ='
            f" {json.dumps([s.keys[u] for u in upstreams])}\n"
        )
        return v

    def has_chunk(s, v, root):
        return s.req(v, "GET", f"/v1/blocks/{root}/chunks/0")[0] == 200

    def metrics(s, v, pattern):
        return [
            line
            for line in s.req(v, "GET", "/metrics")[1].decode().splitlines()
            if re.search(pattern, line) and line[0] != "#" and not line.endswith(" 0")
        ]

    def rss_mb(s, v):
        return int(open(f"/proc/{s.p[v].pid}/statm").read().split()[1]) // 256

    def cpu_s(s, v):
        return sum(map(int, open(f"/proc/{s.p[v].pid}/stat").read().split()[13:15])) / 100
