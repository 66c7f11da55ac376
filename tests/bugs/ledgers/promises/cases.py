"""Plays one case for each promise that a random load does not reach, and records it for check.py.

    unshare -n python3 cases.py OUT [CASE]

Each function with `@case` has a network of its own."""

import asyncio
import base64
import contextlib
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import traceback
from pathlib import Path

from hosts import REPOSITORY, SWELL, Small, isolate, now, read_head, sh, sleep, until

OUT, CASES = Path(sys.argv[1]), {}
TOLD = ("--told-slots", "--schedule", 0, "--slot-ms", 1000, "--retained-slots", 100)
NOWHERE = "ab" * 32


def case(count, *flags):
    return lambda function: CASES.setdefault(function.__name__, (function, count, flags))


def hold(rows, name, held, seen=None):
    entry = {"k": "case", "rows": rows, "name": name, "held": bool(held), "seen": str(seen)[:300]}
    with open(OUT / "record.jsonl", "a") as file:
        file.write(json.dumps(entry) + "\n")


def items(*parts):
    return b"".join(len(it).to_bytes(4, "big") + it for it in parts)


async def eventually(question, seconds=20):
    end = now() + seconds
    while not (answer := await question()) and now() < end:
        await sleep(0.1)
    return answer


class Net(Small):
    slot = 0

    async def expect(self, rows, name, wanted, host, path, body=None, **options):
        """`wanted` has the statuses and errors that are allowed."""
        reply = await self.call(host, "", path, body, **options)
        held = {str(reply["s"]), reply.get("err")} & set(str(wanted).split())
        hold(rows, name, held, (path, reply["s"], reply["answer"]))
        return reply["answer"]

    async def step(self, by=1):
        self.slot += by
        await self.tell([it for it in self.hosts if it.up], self.slot)
        return self.slot

    async def block(self, size=50_000, by=None):
        block = os.urandom(size)
        return block, (await self.publish(by or self.hosts[0], block, await self.step()))[1]

    async def status(self, host):
        return (await self.ask(host, "/v1/status"))[1]

    async def chunks(self, host, root):
        return (await self.ask(host, f"/v1/blocks/{root}/custody"))[1].get("chunks")

    async def is_ready(self, host):
        return (await self.ask(host, "/readyz"))[0] == 200

    async def is_unready(self, host):
        return (await self.ask(host, "/readyz"))[0] == 503

    async def has(self, host, root, block):
        return (await self.ask(host, f"/v1/blocks/{root}?timeout_ms=12000"))[1] == block

    async def restart(self, host, between=lambda: None, how=signal.SIGKILL):
        await self.stop(host, how)
        between()
        await self.start(host)
        await self.tell([host], self.slot)

    async def run(self, *words, host=None, program=SWELL):
        """The exit code and the output of a command."""
        api = (
            ["--api", f"unix:{host.home}/api", "--token-file", host.home / "token"] if host else []
        )
        words = [str(it) for it in ("timeout", 20, program, *words, *api)]
        done = await asyncio.to_thread(subprocess.run, words, capture_output=True)
        return done.returncode, done.stdout + (done.stderr if done.returncode else b"")

    def new_set(self, first_slot, **more):
        return self.file["epoch"][0] | {"first_slot": first_slot, "seed": "7" * 64} | more

    async def events(self, host):
        """A buffer that grows with the host's events."""
        (reader, writer), seen = await self.open(host, "GET", "/v1/events"), bytearray()
        await read_head(reader)

        async def follow():
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while part := await reader.read(65536):
                    seen.extend(part)

        self.go(follow())
        return seen


async def drip(*parts, pause=0.3):
    for part in parts:
        yield part
        await sleep(pause)


@case(4, *TOLD, "--max-block-bytes", 2_000_000)
async def calls(net):
    net.homes[0].joinpath("config.toml").open("a").write('\nread_token_file = "read-token"\n')
    a, b, c, d = await net.begin()
    expect = net.expect
    block, root = await net.block()
    at, slot = f"/v1/blocks/{root}", net.slot
    await expect("U11", "range_past_the_end", 416, b, at, headers="Range: bytes=50000-\r\n")
    await expect(
        "U36 P53", "other_bytes_for_a_slot", "already_signed", a, f"/v1/slots/{slot}/block", b"x"
    )
    await expect(
        "U20 U38", "the_same_bytes_again", 200, a, f"/v1/slots/{slot}/block?wait=dispersed", block
    )
    await expect("P42 U35", "out_of_turn", "out_of_turn", b, f"/v1/slots/{slot}/block", b"x")
    await expect("P42 U35", "a_far_slot", "wrong_time", a, f"/v1/slots/{slot + 9}/block", b"x")
    await expect(
        "U35", "too_large", "too_large", a, f"/v1/slots/{slot + 1}/block", bytes(2_000_001)
    )
    await expect("U29", "going_back", 204, a, "/v1/slots/0", b"")
    await expect("U29", "a_slot_too_high", 400, a, f"/v1/slots/{2**63}", b"")
    await expect("U21", "explain", 200, b, f"/v1/blocks/{root}/explain")
    await expect("U15", "no_evidence_of_a_good_block", 404, b, f"{at}/evidence")
    await expect("U55", "an_item_too_long", 413, b, "/v1/known", items(bytes(2**20 + 1)))
    await expect("U55", "an_item_cut_short", 400, b, "/v1/known", items(bytes(99))[:-1])
    await expect(
        "U57", "ahead_out_of_turn", "403 409", b, f"/v1/slots/{slot + 1}/ahead", items(bytes(99))
    )
    much = items(*(os.urandom(900_000) for _ in range(3)))
    await expect("U58 P124", "too_much_ahead", 413, a, f"/v1/slots/{slot + 2}/ahead", much)
    await expect(
        "U115",
        "too_many_followers",
        400,
        a,
        "/v1/followers",
        {"followers": [], "other_followers": 257},
    )
    await expect("U140", "a_long_head", "400 431", a, "/v1/status", headers=f"X: {'x' * 40000}\r\n")
    hold("U42", "advice", (await net.status(a))["advised_block_bytes"] > 0)
    await expect("U56", "known", 204, b, "/v1/known", items(os.urandom(99)))
    hold("U56", "known_is_cached", (await net.status(b))["items"]["known_items"] == 1)

    false = net.entries[1] | {"bls": net.entries[2]["bls"]}
    await expect("P40 U87", "a_false_proof_of_possession", 400, a, "/v1/validators/check", false)
    await expect("U87", "a_true_entry", 204, a, "/v1/validators/check", net.entries[1])
    for address in ("http://x:1", "id@1.2.3.4:5", "01.2.3.4:5", "0.0.0.0:7"):
        await expect(
            "U129",
            "a_bad_address",
            400,
            a,
            "/v1/validators/check",
            net.entries[1] | {"address": address},
        )
    for entries in ([net.entries[0], false], net.entries[:1] * 2):
        await expect(
            "P40 U86 U87", "a_bad_set", 400, a, "/v1/epochs", net.new_set(900, validators=entries)
        )
    for n in range(17):
        await expect(
            "U84",
            "future_sets",
            204 if n < 16 else "too_many_epochs",
            d,
            "/v1/epochs",
            net.new_set(9000 + n),
        )
    await expect("U83", "sets_go_in_order", 409, d, "/v1/epochs", net.new_set(8000))

    true = a.token
    a.token = "0" * len(true)
    await expect("P132 U120", "a_wrong_token", 401, a, "/v1/status")
    for path in ("/healthz", "/readyz", "/openapi.json", "/metrics"):
        await expect("U120 U122 U149", "open_paths", 200, a, path)
    a.token = (a.home / "read-token").read_text().strip()
    await expect("U121", "the_read_token_reads", 200, a, at)
    for path in (
        "/v1/blocks",
        "/v1/drain",
        "/v1/slots/5",
        "/v1/known",
        "/v1/epochs",
        "/v1/followers",
    ):
        await expect("P132 U121", "the_read_token_changes_nothing", "read_only", a, path, b"")
    a.token = true
    metrics = (await net.ask(a, "/metrics"))[1].decode()
    for name in ("ready", "standby", "store_healthy", "dropped_total", "clients_shed_total"):
        hold("U151", "metrics", f"swell_{name}" in metrics, name)

    streams = [await net.open(c, "GET", "/v1/events") for _ in range(66)]
    statuses = [(await read_head(reader))[0] for reader, _ in streams]
    hold(
        "U137 P131",
        "event_streams_are_limited",
        statuses.count(200) == 64 and statuses.count(429) == 2,
        statuses,
    )
    hold(
        "U141",
        "refusals_are_counted",
        (await net.status(c))["counters"]["shed"]["event_stream"] == 2,
    )
    for _, writer in streams:
        writer.close()
    gets = [net.ask(c, f"/v1/blocks/{os.urandom(32).hex()}?timeout_ms=1000") for _ in range(400)]
    statuses = [it[0] for it in await asyncio.gather(*gets)]
    hold(
        "U138 P131",
        "searches_are_limited",
        429 in statuses and set(statuses) <= {404, 429, 503},
        set(statuses),
    )
    idle = await asyncio.open_unix_connection(str(c.home / "api"))
    stalled = await net.open(c, "POST", "/v1/blocks", "Content-Length: 99\r\n")

    slot = await net.step()
    reading = net.go(net.ask(b, f"/v1/slots/{slot}/stream"))
    parts = [os.urandom(30_000) for _ in range(4)]
    await expect("U60", "a_stream", 200, a, f"/v1/slots/{slot}/stream?wait=dispersed", drip(*parts))
    first = int.from_bytes((await reading)[1][:4], "big")
    hold("U65", "a_slice_is_cut_early", 0 < first < 120_000, first)
    await expect(
        "U70",
        "a_streams_bytes_again",
        200,
        a,
        f"/v1/slots/{slot}/block?wait=dispersed",
        b"".join(parts),
    )
    slot = await net.step()
    await net.ask(a, f"/v1/slots/{slot}/stream", drip(parts[0], None))
    await expect(
        "U67", "a_broken_stream_uses_its_slot", "already_signed", a, f"/v1/slots/{slot}/block", b"x"
    )
    hold(
        "U67 P21",
        "a_broken_stream_is_abandoned",
        (end := await net.stream_end(b, slot))["verdict"] == "abandoned",
        end,
    )
    await expect(
        "U68",
        "a_stream_too_large",
        "too_large",
        a,
        f"/v1/slots/{await net.step()}/stream",
        drip(bytes(10**6), bytes(10**6 + 1)),
    )
    late = net.go(
        expect(
            "U66",
            "a_stream_too_late",
            "wrong_time",
            a,
            f"/v1/slots/{await net.step()}/stream",
            drip(*parts),
        )
    )
    await sleep(0.3)
    await net.step(6)
    await late
    slot = await net.step()
    net.go(net.ask(a, f"/v1/slots/{slot}/stream", drip(*parts, pause=2)))
    await sleep(0.5)
    await net.restart(a)
    await net.wait_ready([a])
    await expect(
        "P52 U67", "a_restart_ends_a_stream", "already_signed", a, f"/v1/slots/{slot}/block", b"x"
    )

    file = net.top / "block"
    file.write_bytes(block := os.urandom(9000))
    slot = await net.step(4)
    code, said = await net.run(
        "publish", file, "--slot", slot, "--certificate", net.top / "proof", host=a
    )
    root = said.decode().strip()
    hold("U147", "swell_publish", code == 0 and len(root) == 64, said)
    hold("U147", "swell_blocks", root.encode() in (await net.run("blocks", slot, host=b))[1])
    hold("U142", "swell_get", await net.run("get", root, host=b) == (0, block))
    hold(
        "U142",
        "swell_get",
        (said := await net.run("get", NOWHERE, "--timeout-ms", 500, host=b))[0] in (1, 3),
        said,
    )
    hold("U143", "swell_read", await net.run("read", slot, host=b) == (0, block))
    hold(
        "U146",
        "swell_status",
        (await net.run("status", "--wait-ready", 5, "--json", host=b))[0] == 0,
    )
    roster = net.work / "roster.toml"
    hold(
        "U148 U39",
        "swell_verify",
        (await net.run("verify", "certificate", net.top / "proof", "--roster", roster))[0] == 0,
    )
    other = net.top / "other.toml"
    other.write_text(roster.read_text().replace('chain = "local"', 'chain = "other"'))
    hold(
        "P39 P137",
        "signatures_bind_the_chain",
        (await net.run("verify", "certificate", net.top / "proof", "--roster", other))[0] != 0,
    )
    said = await net.run("publish", file, "--stream", "--slot", await net.step(), host=a)
    hold("U71 U60", "swell_publish_stream", said[1].decode().strip() == root, said)
    said = await net.run("doctor", "--json", "--config", b.home / "config.toml")
    hold("U145", "swell_doctor", said[1].startswith(b"[") and await net.is_ready(b), said)
    hold("U106", "swell_version", b"wire version" in (await net.run("--version"))[1])

    sys.path.append(str(REPOSITORY / "clients/python"))
    from swell_client import Refused, Swell

    with Swell(f"unix:{b.home}/api", token=b.token) as client:
        hold(
            "U161 U166",
            "the_python_client",
            client.get(root) == block and client.get(NOWHERE, 500) is None,
        )
        try:
            hold("U166", "the_python_client_raises", False, client.publish(net.slot, b"x"))
        except Refused as refusal:
            hold("U166", "the_python_client_raises", refusal.error == "out_of_turn", refusal)

    seen, wanted = await net.events(b), os.urandom(3000)
    gone = (await net.ask(c, "/v1/blocks", wanted))[1]["root"]
    await net.stop(c)
    getting = net.go(net.ask(d, f"/v1/blocks/{gone}?timeout_ms=12000"))
    is_wanted = await until(lambda: gone.encode() in seen, 8)
    await net.ask(b, "/v1/blocks", wanted)
    hold("U51 U5", "a_wanted_block_is_supplied", is_wanted and (await getting)[1] == wanted)
    await net.start(c)
    await net.step()
    await net.wait_ready([c])
    statuses = []
    for _ in range(9):
        statuses += await asyncio.gather(
            *(net.call(b, "", "/v1/blocks", os.urandom(99)) for _ in range(50))
        )
    hold(
        "U48",
        "supplies_are_limited",
        390 < sum(it["s"] == 200 for it in statuses) <= 400
        and statuses[-1]["err"] == "too_many_supplied",
        statuses[-1],
    )
    block, root = await net.block()
    await net.has(b, root, block)
    await expect("U47", "room_for_a_live_block", 200, b, "/v1/blocks", block)
    idle[1].close()
    stalled[1].close()

    await net.ask(d, "/v1/drain", b"")
    await net.restart(d)
    await expect("P95 U96", "a_drain_outlasts_a_restart", "draining", d, "/v1/blocks", b"x")
    hold(
        "U144",
        "swell_drain",
        (said := await net.run("drain", "--timeout", 15, host=d))[0] == 0,
        said,
    )
    await net.run("drain", "--cancel", host=d)
    hold("U96", "a_drain_is_cancelled", await net.wait_ready([d], 15))
    await net.stop(d, signal.SIGTERM)
    hold("U122", "the_socket_is_removed", not (d.home / "api").exists())
    log = (net.out / "host-3.log").read_text()
    hold("U150", "the_log", all(it in log for it in ("started", "ready", "stopped")))
    await net.stop(c)
    path = f"/v1/slots/{await net.step()}/block?wait=dispersed&timeout_ms=1000"
    await expect("P31 U40", "too_few_are_up", "not_dispersed catching_up", a, path, b"few")


@case(4, *TOLD)
async def doors(net):
    key, certificate = net.top / "tls.key", net.top / "tls.crt"
    sh(
        *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc".split(),
        "-subj",
        "/CN=swell",
        "-addext",
        "subjectAltName=IP:10.77.0.2",
        "-keyout",
        key,
        "-out",
        certificate,
    )
    a, b, c, d = await net.add_validators()
    a.flags = [
        "--api-tls",
        f"{a.ip}:7443",
        "--tls-cert-file",
        certificate,
        "--tls-key-file",
        key,
        "--monitor",
        f"{a.ip}:7444",
    ]
    b.flags = [
        "--cache-mb",
        0,
        "--compress",
        "false",
        "--archive-bytes",
        5,
        "--dispersal-margin",
        3,
    ]
    c.flags = ["--max-down-mbps", 8, "--max-up-mbps", 8]
    follower = await net.add_follower([a])
    await asyncio.gather(*map(net.start, net.hosts))
    assert await net.wait_ready(net.hosts)
    idle = await asyncio.open_unix_connection(str(b.home / "api"))
    stalled = await net.open(b, "POST", "/v1/blocks", "Content-Length: 99\r\n")

    async def ask(port, path, **tls):
        reader, writer = await asyncio.open_connection(a.ip, port, **tls)
        with contextlib.closing(writer):
            writer.write(f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
            return (await read_head(reader))[0]

    tls = ssl.create_default_context(cafile=certificate)
    hold(
        "U120 U123",
        "tls",
        [await ask(7443, it, ssl=tls) for it in ("/healthz", "/metrics")] == [200, 401],
    )
    hold(
        "U125",
        "the_monitor",
        await ask(7444, "/metrics") == 200 and await ask(7444, "/v1/status") == 404,
    )
    over = ("status", "--api", f"https://{a.ip}:7443", "--token-file", a.home / "token")
    hold(
        "U124",
        "ca_file",
        (await net.run(*over, "--ca-file", certificate))[0] == 0 and (await net.run(*over))[0] != 0,
    )
    names = ("key", "token", "read-token")
    hold(
        "U126",
        "join_writes_private_files",
        all(not (follower.home / it).stat().st_mode & 0o77 for it in names),
    )

    seen, began = await net.events(follower), now()
    block, root = await net.block(2_000_000)
    hold("U59 U109", "no_cache", await net.has(b, root, block))
    hold(
        "U113 U118 P74",
        "a_follower_of_the_proposer",
        await net.has(follower, root, block) and now() - began < 6,
        now() - began,
    )
    hold("U157", "a_ceiling", await net.has(c, root, block) and now() - began > 1.6, now() - began)
    hold("P35 U73", "a_follower_gives_no_receipt", b'"custody"' not in seen)
    await net.expect(
        "U113",
        "a_follower_does_not_publish",
        "403 409",
        follower,
        f"/v1/slots/{net.slot}/block",
        b"x",
    )
    before = (await net.status(b))["store"]["custody_bytes"]
    hold("P118 U53", "space_for_a_block", before < 1.3 * len(block), before)
    await net.publish(a, block, await net.step())
    await net.ask(b, "/v1/blocks", block)
    hold(
        "P119 U52",
        "stored_once",
        (more := (await net.status(b))["store"]["custody_bytes"] - before) <= 16384,
        more,
    )

    entry = {"key": (await net.status(follower))["key"], "address": "10.77.9.2:7400", "stake": 1}
    own_set = net.new_set(900, validators=[*net.entries, entry])
    await net.expect("U119", "a_follower_in_a_set", "400 409", follower, "/v1/epochs", own_set)
    pinned = (await net.ask(follower, "/v1/blocks", b"pinned"))[1]["root"]
    await net.ask(follower, "/v1/drain", b"")
    await sleep(1)
    drain = (await net.ask(follower, "/v1/drain"))[1]
    hold(
        "U97",
        "a_followers_drain_waits",
        drain["roots"] == [pinned] and not drain["safe_to_wipe"],
        drain,
    )
    await net.ask(follower, "/v1/drain", method="DELETE")
    await net.wait_ready([follower], 10)

    net.drop(add=["meta length 1281-1500"])
    block, root = await net.block(300_000)
    hold("U155", "an_mtu_of_1280", await net.has(d, root, block))
    net.drop(remove=["meta length 1281-1500"])
    await net.ask(a, "/v1/followers", {"followers": [], "other_followers": 0})
    hold(
        "P26 P134 U115 U116",
        "an_unlisted_follower",
        await eventually(lambda: net.is_unready(follower)),
    )
    hold("U134", "an_idle_connection", await asyncio.wait_for(idle[0].read(), 12) == b"")
    hold("U135", "a_stalled_body", (await asyncio.wait_for(read_head(stalled[0]), 12))[0] == 408)

    roster = net.work / "roster.toml"
    said = await net.run("roster", "change", roster, "--at-slot", 50, "--remove", d.key[:8])
    a.process.send_signal(signal.SIGHUP)
    await sleep(1)
    hold(
        "U88 U91",
        "a_reload_takes_an_epoch",
        len((await net.status(a))["roster"]["epochs"]) == 2,
        said,
    )
    await net.stop(d)
    (d.home / "key").chmod(0o644)
    await net.start(d)
    hold("U127", "a_readable_key", not d.up)


@case(4, *TOLD)
async def files(net):
    a, b, c, d = await net.begin()
    blocks = [await net.block(200_000) for _ in range(3)]
    block, root = blocks[0]
    await sleep(0.5)
    again = (
        "run",
        "--config",
        d.home / "config.toml",
        "--listen",
        "127.0.0.1:9",
        "--api",
        "127.0.0.1:9",
    )
    hold(
        "P113 U24",
        "the_directory_is_locked",
        (said := await net.run(*again))[0] not in (0, 124),
        said,
    )
    listed = await net.chunks(d, root)

    def lose_hints():
        (d.data / "notes").write_text("mine")
        for name in ("ages", "slots", "rates", "deleted"):
            (d.data / name).unlink(missing_ok=True)

    net.drop(add=isolate(d))
    await net.restart(d, lose_hints)
    hold(
        "P100 P86",
        "lost_hints",
        await net.chunks(d, root) == listed and await net.has(d, root, block),
    )
    hold("P113", "other_files_stay", (d.data / "notes").exists())

    def flip():
        for file in d.data.glob("*.custody"):
            data = bytearray(file.read_bytes())
            if (at := data.find(block[5000:5032])) >= 0:
                data[at] ^= 1
                file.write_bytes(data)

    await net.restart(d, flip)
    served = [(await net.ask(d, f"/v1/blocks/{root}/chunks/{it}"))[0] for it in listed]
    hold("P102 P105", "a_flipped_bit", served.count(200) == len(listed) - 1, served.count(200))
    net.drop(remove=isolate(d))

    async def is_mended():
        return (await net.ask(d, f"/v1/blocks/{root}/chunks/3"))[0] == 200

    hold("P105", "a_bad_chunk_is_fetched_again", await eventually(is_mended))
    shutil.rmtree(c.data, ignore_errors=True)
    await sleep(1)

    async def is_back():
        return await net.chunks(c, root) and any(
            block[:32] in it.read_bytes() for it in c.data.glob("*.custody")
        )

    hold("P111", "a_deleted_directory_is_refilled", await eventually(is_back))
    await net.stop(b)
    await net.stop(d)
    d.flags = ["--data-dir", b.data]
    await net.start(d)
    hold("P114 P137", "another_keys_directory", not d.up)
    d.flags = []
    await asyncio.gather(net.start(b), net.start(d))
    await net.step()
    await net.wait_ready(net.hosts)

    await net.tell([b], 10**6)
    await sleep(1.5)
    await net.restart(b)
    await net.wait_ready([b], 15)
    hold("P88 U30", "a_false_jump", all([await net.chunks(b, it[1]) for it in blocks]))
    await net.block()
    await net.restart(a, lambda: (a.data / "guard").unlink())
    await net.wait_ready([a], 15)
    await net.expect("P54", "a_lost_guard", "409 503", a, f"/v1/slots/{net.slot}/block", b"x")
    await net.restart(b, lambda: net.wipe(b))
    hold(
        "U100 U98",
        "only_the_key_is_needed",
        await net.wait_ready([b], 20) and await net.chunks(b, root),
    )

    for _ in range(25):
        await net.step(5)
        await sleep(0.1)
    await sleep(3)
    await net.expect(
        "P16 U8", "a_named_old_slot", "expired", c, f"/v1/blocks/{NOWHERE}?slot=1&timeout_ms=500"
    )
    await net.expect("U16", "an_old_list", "expired", c, "/v1/slots/1/blocks")


@case(5, *TOLD)
async def sets(net):
    net.file["epoch"][0]["last_slot"] = 9
    net.entries[0]["stake"] = 0
    a, b, c, d, e = await net.begin()
    block, root = await net.block()
    hold("U33 U27", "a_builder_with_no_stake", await net.has(b, root, block))
    await net.expect("U85", "a_set_within_another", "400 409", a, "/v1/epochs", net.new_set(5))
    await net.step(10 - net.slot)
    await net.expect(
        "P46 P47 U85", "past_the_last_slot", "catching_up", a, "/v1/slots/10/block", b"x"
    )
    await net.expect(
        "P17 U3",
        "past_the_last_slot_nothing_is_missing",
        503,
        b,
        f"/v1/blocks/{NOWHERE}?timeout_ms=300",
    )
    hold(
        "P17 U85",
        "past_the_last_slot_blocks_come",
        await net.is_unready(b) and await net.has(b, root, block),
    )
    second = net.new_set(10)
    del second["last_slot"]
    for host in net.hosts:
        await net.ask(host, "/v1/epochs", second)
    await net.block()

    third = second | {
        "first_slot": 20,
        "validators": [it | {"stake": 2 + n} for n, it in enumerate(net.entries[:4])],
    }
    for host in (a, b, c, e):
        await net.ask(host, "/v1/epochs", third)
    await sleep(2)
    await net.step(19 - net.slot)
    began, block = now(), os.urandom(50_000)
    root = (await net.ask(a, f"/v1/slots/{await net.step()}/block", block))[1]["root"]
    signed = now()
    hold(
        "U80",
        "a_new_sets_first_block",
        await net.has(b, root, block) and now() - began < 2,
        (signed - began, now() - signed),
    )
    hold("P17 U92", "an_outvoted_node", await eventually(lambda: net.is_unready(d)))
    await net.expect(
        "P32 P33 U82",
        "no_certificate_by_an_old_set",
        "503 504 409",
        d,
        f"/v1/blocks/{root}/certificate?timeout_ms=1000",
    )
    await net.ask(d, "/v1/epochs", third)
    hold("U81", "told_late", await net.has(d, root, block))
    proof = (await net.ask(b, f"/v1/blocks/{root}/certificate"))[1]
    (net.top / "proof").write_text(json.dumps(proof))
    said = await net.run(
        "verify", "certificate", net.top / "proof", "--roster", net.work / "roster.toml"
    )
    hold(
        "P34 P39", "another_set_refuses_a_certificate", "aggregate" in proof and said[0] != 0, said
    )
    await net.step(6)
    await net.expect("P91 U50", "a_leaver_refuses_a_supply", "left_set", e, "/v1/blocks", b"x")

    await net.restart(
        c, lambda: [it.write_bytes(bytes(it.stat().st_size)) for it in c.data.glob("20.*epoch")]
    )
    await sleep(1)
    await net.expect(
        "P116", "a_damaged_set", "catching_up unreadable", c, f"/v1/blocks/{NOWHERE}?timeout_ms=300"
    )
    await net.ask(c, "/v1/epochs", third)
    hold("P116", "a_damaged_set_is_given_again", await net.wait_ready([c], 15))
    net.file["epoch"] += [second, third | {"seed": "8" * 64}]
    await net.restart(b, net.save_roster)
    hold("P115 U83", "another_set_for_a_slot", not await net.wait_ready([b], 3))


@case(4, "--told-slots", "--proposers-per-slot", "all", "--slot-ms", 1000)
async def several(net):
    net.entries[0]["stake"] = 6
    rich, b, c, d = await net.begin()
    slot, block = await net.step(), os.urandom(20_000)
    await net.expect(
        "P31 U40",
        "cannot_disperse",
        "cannot_disperse",
        rich,
        f"/v1/slots/{slot}/block?wait=dispersed",
        b"x",
    )
    await net.expect(
        "P64 U57", "no_ahead", "several_proposers", b, f"/v1/slots/{slot}/ahead", items(block)
    )
    await net.expect("U63", "a_reader_names_a_proposer", 409, b, f"/v1/slots/{slot}/stream")
    roots = [(await net.publish(it, block, slot))[1] for it in (b, c)]
    listed = (await net.ask(rich, f"/v1/slots/{slot}/blocks"))[1]["blocks"]
    hold("P59", "the_same_bytes_twice", [it["root"] for it in listed].count(roots[0]) == 2, listed)
    hold(
        "U16",
        "a_list_is_sorted",
        listed == sorted(listed, key=lambda it: (it["proposer"], it["root"])),
    )
    for size in (0, 1, 2047, 2048, 2049, 45056, 45057, 66_000, 8_000_000):
        block, root = await net.block(size, b)
        hold("P2", "lengths_at_the_edges", await net.has(d, root, block), size)


@case(4, *TOLD)
async def disks(net):
    shim = net.top / "shim.so"
    sh("cc", "-shared", "-fPIC", "-o", shim, REPOSITORY / "histories/shim.c", "-ldl")
    a, b, c, d = await net.add_validators()
    d.env = {"LD_PRELOAD": shim, "KNOBS": d.home / "knobs", "DATA": d.data}
    await asyncio.gather(*map(net.start, net.hosts))
    assert await net.wait_ready(net.hosts)
    old, old_root = await net.block()
    for name, trouble in (("full", 1), ("writes", 2), ("syncs", 4)):
        d.knobs(0, trouble)
        block, root = await net.block(2_000_000)
        hold(
            "P12 P106 U102",
            "a_failing_disk_still_gives_blocks",
            await net.has(d, root, block),
            name,
        )
        is_reported = (
            await eventually(lambda: net.is_unready(d), 8)
            and (await net.status(d))["store"]["fault"]
        )
        hold("P106 U102 U149", "a_failing_disk_is_reported", is_reported, name)
        hold("P85 P106", "a_failing_disk_confirms_nothing", not await net.chunks(d, root), name)
        await net.expect(
            "U49", "a_supply_is_not_saved", 507, d, "/v1/blocks", os.urandom(2_000_000)
        )
        d.knobs()
        hold(
            "P106 U102",
            "a_disk_recovers",
            await eventually(lambda: net.chunks(d, root)) and await net.wait_ready([d], 15),
            name,
        )
    await net.restart(d)
    await net.wait_ready([d], 15)
    d.knobs(0, 8)
    await net.expect("P108 U14", "a_failed_read", 503, d, f"/v1/blocks/{old_root}/chunks/0")
    d.knobs()
    hold("P108", "a_read_is_tried_again", await net.has(d, old_root, old))

    await net.stop(c, signal.SIGTERM)
    shutil.copytree(c.data, net.top / "copy")
    await net.start(c)
    await net.step()
    await net.wait_ready([c], 15)
    block, root = await net.block()
    await eventually(lambda: net.chunks(c, root))
    c.data.rename(net.top / "moved")
    (net.top / "copy").rename(c.data)

    async def is_back():
        return await net.chunks(c, root) and any(
            block[:32] in it.read_bytes() for it in c.data.glob("*.custody")
        )

    hold("P112", "a_replaced_directory_is_refilled", await eventually(is_back))
    lost = (await net.ask(b, "/v1/blocks", b"the only copy"))[1]["root"]
    await net.restart(b, lambda: net.wipe(b))
    is_ready = await net.wait_ready([b], 25)
    hold(
        "U99 X11",
        "a_lost_supply_is_named",
        is_ready and lost in (await net.status(b))["unobtainable_roots"],
    )


@case(4, *TOLD)
async def spare(net):
    a, b, c, d = await net.begin()
    await net.block()
    twin = await net.add_spare(a)
    await net.start(twin)
    await net.step()
    await sleep(4)
    await net.expect(
        "P48 U110", "a_spare_stands_by", "standby", twin, f"/v1/slots/{net.slot}/block", b"x"
    )
    await net.expect("U110", "a_spare_takes_no_supply", "standby", twin, "/v1/blocks", b"x")
    _, root = await net.block()
    net.drop(add=isolate(a))
    await sleep(2)
    await net.expect(
        "P49 U112",
        "a_cut_off_twin_signs_nothing",
        503,
        a,
        f"/v1/slots/{await net.step()}/block",
        b"x",
    )
    await net.stop(a)
    hold(
        "P50 U111",
        "a_spare_takes_over",
        await net.wait_ready([twin], 25) and await net.chunks(twin, root),
    )
    await net.step(3)
    await net.block(by=twin)

    net.drop(add=isolate(twin))
    await net.restart(twin, lambda: net.wipe(twin))
    await net.expect(
        "P43 P44 P46",
        "an_emptied_node_waits_for_peers",
        "catching_up",
        twin,
        f"/v1/slots/{net.slot}/block",
        b"x",
    )


@case(8, *TOLD)
async def links(net):
    hosts = await net.add_validators(mbps=20)
    a, b, slow = hosts[0], hosts[1], hosts[-1]
    b.home.joinpath("config.toml").open("a").write("\nmax_up_mbps = 1\n")
    b.env, b.flags = {"SWELL_MAX_UP_MBPS": 2, "SWELL_MAX_DOWN_MBPS": 19}, ["--max-up-mbps", 18]
    await asyncio.gather(*map(net.start, hosts))
    assert await net.wait_ready(hosts)
    await sleep(6)
    hold("U131", "a_flag_beats_the_rest", (rate := (await net.status(b))["up_mbps"]) > 2.5, rate)
    hold(
        "U156",
        "a_link_is_measured",
        14 < (rate := (await net.status(slow))["down_mbps"]) < 26,
        rate,
    )

    async def deliver(block):
        began, before = now(), a.sent()
        root = (await net.ask(a, f"/v1/slots/{await net.step()}/block", block))[1]["root"]
        assert all(await asyncio.gather(*(net.has(it, root, block) for it in hosts[1:] if it.up)))
        return root, now() - began, before

    limit_s = 1.25 * 2 * 20 / 18 + 0.3
    root, took, before = await deliver(block := os.urandom(5_000_000))
    hold("P66", "a_slower_link", took < limit_s, took)
    await net.publish(a, block, await net.step())
    await sleep(6 - took)
    hold(
        "B6 P75 P76",
        "the_cap_belongs_to_the_root",
        (sent := a.sent() - before) <= 2.4 * len(block),
        sent,
    )

    parts, before = [os.urandom(250_000) for _ in range(8)], a.sent()
    path = f"/v1/slots/{await net.step()}/stream?wait=dispersed"
    status, _ = await net.ask(a, path, drip(*parts, pause=0.15))
    await sleep(4)
    hold("P79", "a_streams_cap", status == 200 and (sent := a.sent() - before) <= 4_800_000, sent)

    before = (await net.status(slow))["counters"]["received_bytes"]
    for _ in range(10):
        await deliver(os.urandom(60_000))
        await sleep(0.2)
    after = (await net.status(slow))["counters"]["received_bytes"]
    cost = {name: after[name] - before[name] for name in after if name != "train"}
    hold("P63", "small_blocks_cost_little", sum(cost.values()) < 1.5 * 600_000, cost)

    await net.stop(slow)
    blocks = [await net.block(1_000_000) for _ in range(3)]
    await net.start(slow)
    await net.step()
    began = now()
    have = await asyncio.gather(*(net.has(slow, root, block) for block, root in blocks))
    hold("P72 U6 U105", "old_blocks_come", all(have), now() - began)
    await net.tell([a], net.slot + 1)
    await net.expect(
        "U28", "slots_may_differ", 200, a, f"/v1/slots/{net.slot + 2}/block?wait=dispersed", b"x"
    )
    await net.step(2)
    replies = []
    while len(replies) < 12 and 429 not in replies:
        replies.append(
            (await net.ask(a, f"/v1/slots/{await net.step()}/block", os.urandom(6_000_000)))[0]
        )
        await sleep(0.5)
    hold("P57 P70 U43", "overload_is_refused", 429 in replies, replies)
    await net.expect(
        "P57 U41",
        "a_refusal_signs_nothing",
        "200 backlogged",
        a,
        f"/v1/slots/{net.slot}/block",
        b"x",
    )


@case(4, *TOLD)
async def limits(net):
    a, b, c, d = await net.add_validators()
    net.file["max_block_bytes"] = 100_000
    net.save_roster()
    await net.start(d)
    net.file["max_block_bytes"] = 1_000_000
    net.save_roster()
    await asyncio.gather(*map(net.start, (a, b, c)))
    assert await net.wait_ready([a, b, c])
    root = (await net.ask(b, "/v1/blocks", os.urandom(500_000)))[1]["root"]
    await net.expect(
        "P4 U10 X5", "over_the_limit", "too_large catching_up", d, f"/v1/blocks/{root}"
    )
    block, root = await net.block(500_000)
    hold("P4 U93 X5", "a_certified_block_over_the_limit", await net.has(d, root, block))
    for text in ("0x" + a.key, base64.b64encode(bytes.fromhex(a.key)).decode()):
        await net.expect("U128", "forms_of_a_key", 204, a, "/v1/followers", {"followers": [text]})
    await net.expect("U128", "no_key", 400, a, "/v1/followers", {"followers": [a.key[2:]]})
    slot = await net.step()
    await net.expect(
        "U69", "an_idle_stream", 408, a, f"/v1/slots/{slot}/stream", drip(b"x", b"y", pause=36)
    )


@case(4, *TOLD)
async def upgrade(net):
    if not (old := os.environ.get("SWELL_OLD")):
        return
    for index, entry in enumerate(net.entries):
        entry["address"] = f"127.0.0.1:{7400 + index}"
        del entry["bls"]
    hosts, spawn, program = await net.add_validators(), net.spawn, old

    # That release has no Unix socket, so these nodes share this namespace's loopback.
    def spawn_here(name, *words, env=None):
        return spawn(name, program, "run", "--config", words[words.index("--config") + 1])

    async def open_here(host, method, path, headers=""):
        reader, writer = await asyncio.open_connection("127.0.0.1", 7400 + host.i)
        head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {host.token}\r\n"
        writer.write(f"{head}{headers}\r\n".encode())
        return reader, writer

    net.spawn, net.open = spawn_here, open_here
    await asyncio.gather(*map(net.start, hosts))
    assert await net.wait_ready(hosts)
    block, root = await net.block()
    supplied = (await net.ask(hosts[1], "/v1/blocks", b"supplied"))[1]["root"]
    program = SWELL
    await net.restart(hosts[0], how=signal.SIGTERM)
    await sleep(3)
    status = await net.status(hosts[0])
    hold(
        "P136 U106",
        "other_wire_versions",
        not status["peers"] and not status["ready"],
        status["peers"],
    )
    await asyncio.gather(*(net.restart(it, how=signal.SIGTERM) for it in hosts[1:]))
    assert await net.wait_ready(hosts)
    hold(
        "P99 U108",
        "an_upgrade_keeps_blocks",
        await net.has(hosts[2], root, block) and await net.has(hosts[2], supplied, b"supplied"),
    )
    await net.expect(
        "P99 U108",
        "an_upgrade_keeps_the_guard",
        "already_signed",
        hosts[0],
        f"/v1/slots/{net.slot}/block",
        b"x",
    )
    program = old
    await net.stop(hosts[3])
    await net.start(hosts[3])
    hold("U107", "no_downgrade", not hosts[3].up)


async def play(name):
    function, count, flags = CASES[name]
    net = Net(count, *flags, out=OUT / name)
    try:
        await asyncio.wait_for(function(net), 170)
    except Exception as error:
        traceback.print_exc()
        with open(OUT / "record.jsonl", "a") as file:
            file.write(json.dumps({"k": "driver_error", "error": f"{name}: {error!r}"}) + "\n")
    finally:
        await net.close()


if len(sys.argv) > 2:
    asyncio.run(play(sys.argv[2]))
else:
    (OUT / "record.jsonl").write_text("")
    alone = [
        "setpriv",
        "--pdeathsig",
        "KILL",
        "unshare",
        "-n",
        "sh",
        "-c",
        'ip link set lo up && exec "$@"',
        "sh",
    ]
    names = iter(CASES)
    while batch := list(itertools.islice(names, 4)):
        for child in [
            subprocess.Popen([*alone, sys.executable, "-B", *sys.argv, it]) for it in batch
        ]:
            child.wait()
