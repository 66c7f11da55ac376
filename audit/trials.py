"""What the audit does to a network. Each trial has its own nodes and its own record.

A request with `expect` names the answers that the documents allow, and `why` quotes the claim.
Everything else is left for the checker to work out from the record.
"""

import asyncio
import copy
import json
import os
import signal
import time

from commitment import Layout, root_of
from network import PATIENCE_S
from statements import chunks_of


async def spread(net, slot, size, dispersed=False, **claim):
    """Publishes fresh bytes, and has every live node's client ask for them."""
    answer = await net.publish(slot, os.urandom(size), dispersed, **claim)
    if answer:
        await net.each(net.fetch, net.live, answer["root"])
    return answer


async def timed(net, quick):
    """One block every 6 s, to 32 nodes and then to the 70% that are left: times and uploads."""
    await net.create(32, slot_ms=6000, deadline_s=2)
    for turn, size in enumerate([2_000_000, 16_000_000, 1000, 300_000, 4_000_000] * 2):
        slot, proposer = await net.next_slot()
        if proposer in net.live:
            await net.call(proposer, "/v1/status")
            ends, block = time.time() + 5.7, os.urandom(size)
            if answer := await net.publish(slot, block):
                net.background(net.each(net.fetch, net.live, answer["root"]))
            # Publishing the same bytes again must not buy a second allowance.
            await asyncio.sleep(3)
            await net.publish(slot, block, dispersed=True)
            await asyncio.sleep(ends - time.time())
            await net.call(proposer, "/v1/status")
        if turn == 4:
            proposers = {net.roster.proposer(slot + ahead) for ahead in range(1, 6)}
            await net.each(net.kill, net.random.sample(sorted(net.live - proposers), 10))
    await net.statuses()


async def chaos(net, quick):
    """Uneven blocks in every short slot, past the end of custody, while nodes fail without pause."""
    await net.create(12 if quick else 20, slot_ms=300 if quick else 600)
    slots, published, busy, rng = 135 if quick else 200, {}, set(), net.random
    # Half of the nodes never have their disks harmed, so that their promises last to the end.
    fragile = set(net.nodes[::2])
    end = net.slot() + slots

    async def publish(slot, proposer):
        size = min(int(20_000 * rng.paretovariate(0.7)), 1_000_000 if quick else 5_000_000)
        block = os.urandom(rng.choice([size, size, size, rng.randrange(3000)]))
        fate = rng.choice(["lives"] * 14 + ["dies dispersed", "dies part-way"])
        if proposer in busy:
            fate = "lives"
        if fate != "lives":
            busy.add(proposer)
        dispersed = fate == "dies dispersed" or (fate == "lives" and rng.random() < 0.5)
        answer = await net.publish(slot, block, dispersed)
        if fate != "lives":
            await asyncio.sleep(0 if dispersed else rng.uniform(0, 0.02))
            await net.kill(proposer)
            net.background(come_back(proposer))
        if answer:
            published[slot] = answer["root"]
            await net.each(net.fetch, net.live, answer["root"])

    async def come_back(node):
        await asyncio.sleep(rng.uniform(0, 3))
        await net.start(node)
        busy.remove(node)

    async def harm(node):
        fault = rng.choice(
            ["kill", "stop", "pause", "archive"]
            + ["wipe", "roll back", "flip", "flip live"] * (node in fragile)
        )
        if fault == "flip live":
            net.flip_bits(node)
            return busy.remove(node)
        if fault == "pause":
            await net.pause(node)
            await asyncio.sleep(rng.uniform(0.2, 8))
            await net.resume(node)
            return busy.remove(node)
        await net.kill(node, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        if fault == "roll back":
            net.snapshot(node)
            await net.start(node)
            await asyncio.sleep(3)
            await net.kill(node)
        damage = {
            "archive": net.drop_archive,
            "wipe": net.wipe,
            "roll back": net.roll_back,
            "flip": net.flip_bits,
        }
        if fault in damage:
            damage[fault](node)
        await come_back(node)

    work = []
    while net.slot() < end:
        slot, proposer = await net.next_slot()
        if proposer in net.live:
            work.append(net.background(publish(slot, proposer)))
        if len(busy) < 0.3 * len(net.nodes) and rng.random() < 0.35:
            node = rng.choice(sorted(net.live - busy))
            busy.add(node)
            work.append(net.background(harm(node)))
        for age in (2, rng.randrange(3, 90), rng.randrange(90, 100), 125):
            if root := published.get(slot - age):
                for node in rng.sample(sorted(net.live), 3):
                    net.background(net.read_back(node, root))
                if age < 70:
                    net.background(net.fetch(rng.choice(sorted(net.live)), root))
        if slot % 10 == 0:
            net.background(net.statuses())
    await asyncio.wait(work, timeout=1 if quick else 15)
    await net.statuses()


async def signing_by_clock(net, quick):
    """The same as `signing`, where slots follow the clock."""
    await signing(net, quick, slot_ms=4000)


async def signing(net, quick, slot_ms=None):
    """Every way that a client and an operator can think of to get two roots signed for a slot."""
    await net.create(12, slot_ms)
    if not net.clocked:
        # Far from the slot at which such a node starts.
        await net.next_slot(1000)
        await net.each(net.ready, net.nodes)

    async def again(slot, seconds=1.0):
        """Offers other bytes, until the node has twice given a firm answer or time is up."""
        path, give_up, firm = f"/v1/slots/{slot}/block", time.time() + 4 * seconds, 0
        while firm < 2 and time.time() < give_up:
            status, _ = await net.call(net.roster.proposer(slot), path, os.urandom(5000))
            firm += status != 503
            await asyncio.sleep(0.02 if status == 503 else seconds / 4)

    slot, proposer = await net.next_slot()
    await asyncio.gather(*(net.publish(slot, os.urandom(200_000)) for _ in range(12)))

    for delay_s in (0.002, 0.03) if quick else (0.002, 0.01, 0.03, 0.06):
        slot, proposer = await net.next_slot()
        first = net.background(net.publish(slot, os.urandom(2_000_000)))
        await asyncio.sleep(delay_s)
        await net.kill(proposer)
        await first
        await net.start(proposer)
        await again(slot)

    for loss in (
        "nothing",
        "rollback",
        "wipe",
        "wipe, slot told late",
        "wipe, most peers too",
        "wipe, peers restart",
        "wipe, peers slow",
        "wipe, peers paused",
        "guard bits",
    ):
        if loss == "rollback":
            # The slot may turn meanwhile, so choose one that is still ahead.
            slot = net.slot() + 2
            proposer = net.roster.proposer(slot)
            await net.kill(proposer)
            net.snapshot(proposer)
            await net.start(proposer)
            await net.next_slot(slot - net.slot())
        else:
            slot, proposer = await net.next_slot()
        net.note("attack", loss=loss, slot=slot)
        await net.ready(proposer)
        block = os.urandom(50_000)
        if first := await net.publish(slot, block, dispersed=True):
            await net.each(net.fetch, net.live, first["root"])
        peers = sorted(net.live - {proposer})
        others = {
            "wipe, most peers too": net.random.sample(peers, len(peers) - 3),
            "wipe, peers restart": peers,
        }.get(loss, [])
        await net.each(net.kill, [proposer] + others)
        if loss == "guard bits":
            net.flip_bits(proposer, "guard", flips=40)
        elif loss == "rollback":
            net.roll_back(proposer)
        elif loss != "nothing":
            for node in [proposer] + (others if loss == "wipe, most peers too" else []):
                net.wipe(node)
        paused = {"wipe, peers slow": peers[1:], "wipe, peers paused": peers}.get(loss, [])
        await net.each(net.pause, paused)
        await net.each(net.start, others)
        await net.start(proposer, told_after_s=5 * (loss == "wipe, slot told late"))
        await again(slot, 2 if paused and not quick else 1)
        if first and loss in ("nothing", "rollback", "wipe") and not quick and net.slot() == slot:
            await net.publish(
                slot, block, expect=[200], why="the same bytes may be published again"
            )
        await net.each(net.resume, paused)
        await net.each(net.ready, net.nodes)
    await net.statuses()


async def survivors(net, quick):
    """Takes each promise of dispersal and custody to its very edge. The audit turns the slots."""
    await net.create(12 if quick else 24)
    roots = []
    for size in (700_000,) if quick else (8_000_000, 40_000, 2_000_000):
        slot, proposer = await net.next_slot()
        answer = await net.publish(slot, os.urandom(size), dispersed=True)
        if not answer:
            continue
        certificate = answer["certificate"]
        richest = sorted(certificate["receipts"], key=lambda receipt: -len(chunks_of(receipt)))
        victims = [proposer] + [
            net.roster.keys.index(receipt["signer"]) for receipt in richest[: certificate["margin"]]
        ]
        await net.each(net.kill, victims)
        await net.each(net.fetch, net.live, answer["root"])
        await net.each(net.start, victims)
        await net.each(net.ready, net.nodes)
        roots.append(answer["root"])

    # The same bytes in two slots, and then a blackout that leaves nothing but custody.
    block = os.urandom(400_000)
    root, layout = root_of(block), Layout(len(block))
    for step in (1, 30):
        slot, _ = await net.next_slot(step)
        await net.publish(slot, block, dispersed=True)
        await net.each(net.fetch, net.live, root)
    await asyncio.sleep(1)
    for old in roots:
        await net.each(net.read_back, net.live, old)
    held = dict(zip(net.nodes, await net.each(net.custody, net.nodes, root)))
    await net.next_slot(99)
    await net.each(net.kill, net.nodes)
    for node in net.nodes:
        net.drop_archive(node)

    # In its last slot, nodes return one by one until they have k chunks, to serve an empty one.
    newcomer, *holders = net.random.sample(net.nodes, len(net.nodes))
    net.wipe(newcomer)
    await net.start(newcomer)
    await net.call(
        newcomer,
        f"/v1/blocks/{root}?timeout_ms=500",
        expect=[404],
        why="with no chunks in reach, a block is missing",
    )
    reachable = set()
    for node in holders:
        if len(reachable) < layout.k and not reachable.issuperset(held[node]):
            await net.start(node)
            await net.read_back(node, root, count=layout.n)
            reachable.update(held[node])
    await net.fetch(newcomer, root)
    await net.each(net.start, set(net.nodes) - net.live)
    await net.each(net.read_back, net.live, root)
    await net.next_slot(30)
    await asyncio.sleep(3)
    for old in roots + [root]:
        await net.each(net.custody, net.live, old)
    await net.statuses()


async def outages(net, quick):
    """Blocks that are published into an outage, and must get out when it ends."""
    await net.create(16)

    async def stop(node):
        await net.kill(node, signal.SIGTERM)

    for fail, recover, seconds in (
        (net.pause, net.resume, 8),
        (net.kill, net.start, 8),
        (net.pause, net.resume, 40),
        (stop, net.start, 40),
    ):
        slot, proposer = await net.next_slot()
        await net.ready(proposer)
        peers = net.live - {proposer}
        await net.each(fail, peers)
        answer = await net.publish(slot, os.urandom(1_500_000))
        await asyncio.sleep(seconds)
        await net.each(recover, peers)
        if answer:
            await net.each(net.fetch, net.live, answer["root"])

    # A whole lane is dead, and the proposer dies as soon as it may.
    slot, proposer = await net.next_slot()
    await net.each(net.ready, net.nodes)
    lane = (net.roster.lane[proposer] + 1) % net.roster.lane_count
    dead = [node for node in net.nodes if net.roster.lane[node] == lane]
    await net.each(net.kill, dead)
    answer = await net.publish(
        slot,
        os.urandom(3_000_000),
        dispersed=True,
        expect=[200],
        why="a dead lane's pieces go to anyone",
    )
    await net.kill(proposer)
    if answer:
        await net.each(net.fetch, net.live, answer["root"])
        await net.each(net.start, dead)
        await net.each(net.fetch, dead, answer["root"])
    await net.statuses()


async def disks(net, quick):
    """A full disk, and then disks that are wiped, rolled back and rotten, given time to mend."""
    await net.create(12, slot_ms=1000)
    slot = net.slot()
    proposers = {net.roster.proposer(slot + ahead) for ahead in range(1, 8)}
    full, wiped, rolled, rotten = net.random.sample(sorted(set(net.nodes) - proposers), 4)
    await net.kill(rolled)
    net.snapshot(rolled)
    await net.start(rolled)
    net.fill_disk(full, True)
    answers = [
        await spread(net, (await net.next_slot())[0], size, dispersed=True)
        for size in (900_000, 3000, 200_000, 2_500_000)
    ]
    roots = [answer["root"] for answer in answers if answer]
    await asyncio.sleep(1)
    await net.statuses()
    for root in roots:
        await net.each(net.read_back, net.live, root)
    net.fill_disk(full, False)
    await net.each(net.kill, [wiped, rolled, rotten])
    net.wipe(wiped)
    net.roll_back(rolled)
    net.flip_bits(rotten, flips=60)
    await net.each(net.start, [wiped, rolled, rotten])
    for root in roots:
        await net.read_back(rotten, root, count=300)
    await asyncio.sleep(1 if quick else 32)
    for root in roots:
        await net.each(net.read_back, net.live, root, 20)
        await net.each(net.fetch, [full, wiped, rolled, rotten], root)
    await net.statuses()


def forgeries(certificate):
    """Certificates that are each wrong in one way."""

    def changed(change):
        forged = copy.deepcopy(certificate)
        change(forged)
        return forged

    yield changed(lambda c: c.update(margin=len(c["receipts"])))
    yield changed(lambda c: c.update(receipts=[], margin=0))
    yield changed(lambda c: c["receipts"].append(c["receipts"][0]))
    yield changed(lambda c: c["receipts"][0].update(chunks=[[0, 1]]))
    yield changed(lambda c: c["receipts"][0].update(signature=c["header"]["signature"]))
    yield changed(lambda c: c["header"].update(slot=c["header"]["slot"] + 1))
    yield changed(lambda c: c["header"].update(block_bytes=c["header"]["block_bytes"] - 1))
    yield changed(lambda c: c["header"].update(root="00" * 32))


async def interface(net, quick):
    """Blocks at each change of shape, bad requests, and the command line."""
    largest = 3_000_000 if quick else 46_137_345
    await net.create(8, max_block_bytes=largest)
    nothing, certificate = "00" * 32, None
    for size in (0, 1, 2048, 2049, 45_056, 45_057, 90_112, 1_441_792, 1_441_793, largest, 70_000):
        slot, proposer = await net.next_slot()
        block = os.urandom(size)
        await net.publish(slot, block, expect=[200], why="a proposer may publish in its slot")
        if answer := await net.publish(
            slot,
            block,
            dispersed=True,
            expect=[200, 504],
            why="the same bytes may be published again",
        ):
            certificate, root = answer["certificate"], answer["root"]
            await net.each(net.fetch, net.live, root)
            await net.each(net.call, net.live, f"/v1/blocks/{root}/header")
            await net.each(net.read_back, net.live, root)

    other, here = (proposer + 1) % len(net.nodes), f"/v1/slots/{slot}/block"
    far = next(s for s in range(slot + 50, slot + 5000) if net.roster.proposer(s) == proposer)
    for node, path, body, expect, why in [
        (other, here, b"x", [403], "the slot is another validator's"),
        (proposer, here, b"x", [409], "the slot has another block"),
        (proposer, f"/v1/slots/{far}/block", b"x", [409], "the slot is not now"),
        (proposer, f"/v1/slots/{2**64 - 1}/block", b"x", [403, 409], "the slot is not now"),
        (proposer, here + "?wait=x", b"x", [400], "a bad request"),
        (other, "/v1/blocks/zz", None, [400], "a bad request"),
        (other, "/v1/epochs", b"{", [400], "the set is malformed"),
        (other, "/v1/status", b"", [405], "the wrong method"),
        (other, "/v1/nothing", None, [404], "no such path"),
        (other, f"/v1/blocks/{nothing}?timeout_ms=0", None, [404], "missing"),
        (other, f"/v1/blocks/{nothing}", None, [404], "missing"),
        (other, f"/v1/blocks/{nothing}/header", None, [404], "missing"),
        (other, f"/v1/blocks/{root}/evidence", None, [404], "no evidence against a good block"),
        (other, f"/v1/blocks/{root}/chunks/65536", None, [404], "no such chunk"),
        (other, f"/v1/blocks/{root}?timeout_ms={2**64 - 1}", None, [200], "any timeout will do"),
        (other, "/v1/slots/0", b"", [204], "going back is ignored"),
    ]:
        await net.call(node, path, body, expect=expect, why=why)
    for path in ("/v1/status", "/v1/events", f"/v1/blocks/{root}", f"/v1/blocks/{root}/custody"):
        for token in ("x", net.tokens[0][:-1], net.tokens[1]):
            await net.call(0, path, token=token, expect=[401], why="the API demands its token")
    for path in ("/healthz", "/metrics", "/openapi.json"):
        await net.call(0, path, token="x", expect=[200], why="monitors need no token")

    slot, proposer = await net.next_slot()
    await net.publish(slot, bytes(largest + 1), expect=[413, None], why="the block is too large")
    block = os.urandom(100_000)
    early = net.background(
        net.call(
            (proposer + 1) % len(net.nodes),
            f"/v1/blocks/{root_of(block)}?timeout_ms=50000",
            expect=[200],
            why="the root need not have been announced yet",
        )
    )
    await asyncio.sleep(0.2)
    await net.publish(slot, block, expect=[200], why="a refused block does not use up the slot")
    await early

    file = net.work / "certificate.json"
    margins = [{**certificate, "margin": m} for m in range(len(certificate["receipts"]))]
    for candidate in [certificate, *margins, *forgeries(certificate)]:
        file.write_text(json.dumps(candidate))
        await net.command(
            "verify", "certificate", "--roster", net.roster_path, file, certificate=candidate
        )
    await net.command(
        "get",
        nothing,
        "--timeout-ms",
        100,
        "--config",
        net.configs[0],
        expect=[3],
        why="exits with 3 if the block is missing",
    )
    spare = ["--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"]
    await net.command(
        "run",
        "--config",
        net.configs[0],
        *spare,
        expect=[1],
        why="a second node cannot use a data directory",
    )
    await net.statuses()

    # In the next set, validator 0 proposes every slot. Too early, it is told "not now", not "not yours".
    epoch = {**net.file["epoch"][0], "first_slot": slot + 50, "schedule": [0]}
    for change, expect, why in [
        ({"validators": []}, [400], "the set is malformed"),
        ({}, [204], "the next set may be given ahead"),
        ({}, [204], "giving it again is harmless"),
        ({"first_slot": slot + 40}, [409], "it does not follow the newest set"),
    ]:
        await net.call(0, "/v1/epochs", {**epoch, **change}, expect=expect, why=why)
    await net.kill(0)
    await net.start(0)
    await net.ready(0)
    for ahead in range(50, 55):
        await net.call(
            0,
            f"/v1/slots/{slot + ahead}/block",
            b"x",
            expect=[409],
            why="the node keeps the set across restarts",
        )

    await net.each(net.kill, [0, 1])
    await net.command(
        "run",
        "--config",
        net.configs[0],
        "--data-dir",
        net.disk(1),
        *spare,
        expect=[1],
        why="a directory that names another key stops the node",
    )


FLAWS = ["one-bad-chunk", "bad-parity", "spliced", "false-length", "dirty-padding"]
LIES = ["corrupt-chunk", "corrupt-proof", "corrupt-header", "withhold", "false-holdings"]


async def crooked(net, quick):
    """Only the testnet has liars and crooked proposers, so it runs the nodes. The clients are ours."""
    count, liars, latecomer = 16, list(range(11, 16)), 10
    # Validator i proposes block i: five that are inconsistent, two roots at once, and honest ones.
    conducts = (
        [f'{{ inconsistent = "{flaw}" }}' for flaw in FLAWS]
        + ["{ equivocate = 2 }"]
        + ['"honest"'] * 3
    )
    scenario = net.work / "crooked.toml"
    scenario.write_text(
        f'tail_s = 600\n[validators]\ncount = {count}\nclasses = [{{ name = "all", mbps = 50 }}]\n'
        f'[network]\nregions = "world"\nloss = {{ rate = 0.05 }}\n[node]\nslot_s = 3\n'
        f"[[adversaries]]\nwho = {{ list = {liars} }}\ndo = {json.dumps(LIES)}\n"
        f'[[events]]\nat_s = -3\nfor_s = 24\ndo = "kill"\nwho = {{ list = [{latecomer}] }}\n'
        + "".join(
            f"[[blocks.list]]\nslot = {i}\nproposer = {i}\nconduct = {conduct}\n"
            f"size_mb = {0.1 if i < len(FLAWS) else 0.6}\n"
            for i, conduct in enumerate(conducts)
        )
    )
    net.processes["testnet"] = await net.spawn(
        "testnet", scenario, "--out", net.work / "run", "--data", net.work
    )
    listing = net.work / "run" / "nodes.json"
    async with asyncio.timeout(PATIENCE_S):
        while not listing.exists():
            await asyncio.sleep(0.2)
    await asyncio.sleep(0.2)
    net.attach(
        [net.work / node["config"] for node in json.loads(listing.read_text())],
        liars=liars,
        inconsistent=list(range(len(FLAWS))),
        equivocators=[len(FLAWS)],
    )
    asked, last_block = {}, asyncio.Event()

    async def ask(node, root):
        status = await net.fetch(node, root)
        if status == 422:
            await net.call(node, f"/v1/blocks/{root}/evidence")
        elif status == 200:
            await net.read_back(node, root)
        await net.call(node, f"/v1/blocks/{root}/header")

    def on_event(_, event):
        if event["type"] == "announced" and event["root"] not in asked:
            proposer = net.roster.keys.index(event["proposer"])
            # A proposer is no honest witness to its own block.
            asked[event["root"]] = net.background(
                net.each(ask, net.live - {proposer}, event["root"])
            )
            if proposer == len(conducts) - 1:
                last_block.set()

    net.on_event = on_event
    await net.each(net.join, set(net.nodes) - {*liars, latecomer})
    await asyncio.wait([net.background(last_block.wait())], timeout=2 * PATIENCE_S)
    await asyncio.gather(*asked.values())
    await net.join(latecomer)
    await asyncio.gather(*(ask(latecomer, root) for root in asked))
    await net.statuses()


TRIALS = {
    trial.__name__: trial
    for trial in (
        timed,
        chaos,
        signing,
        signing_by_clock,
        survivors,
        outages,
        disks,
        interface,
        crooked,
    )
}
