"""A chain with heights and rounds, and blocks that are past their retention."""

import asyncio
import itertools
import os
import time

from commitment import root_of
from promises import SETTLED_S

from .followers import KEEP_ASKING_S, harm
from .items import PATHS, prepare

ROUNDS = 1000


def supply_when_wanted(net, store, archives):
    """The chains of some nodes have kept their blocks, and hand them over as they are wanted."""

    def on_event(node, event):
        if event["type"] == "wanted" and node in archives and event["root"] in store:
            net.background(net.call(node, "/v1/blocks", store[event["root"]]))

    net.on_event = on_event


async def rounds(net, quick):
    """Heights of up to four rounds, past the end of custody, while nodes fail without pause.

    Proposers are named early, on time or late, and a node that is down never hears of a round.
    A round may have no block, or the same bytes as the last from another proposer."""
    flags = ["--rounds-per-height", ROUNDS, "--retained-slots", 100]
    upstreams, archives = [[0, 1, 2, 3], [4, 12]], [0, 2]
    await net.create(12, slot_ms=600, flags=flags, upstreams=upstreams, archives=archives)
    rng, busy, work, decided, store = net.random, set(), [], {}, {}
    supply_when_wanted(net, store, archives)

    def proposer_of(slot):
        if slot not in net.roster.named:
            net.roster.named[slot] = rng.choice(net.nodes)
            net.note("name", slot=slot, node=net.roster.named[slot])
        return net.roster.named[slot]

    async def name(node, slot, delay_s=0):
        key = net.roster.keys[proposer_of(slot)]
        await asyncio.sleep(delay_s)
        await net.call(node, f"/v1/slots/{slot}/proposer", {"key": key})

    async def begin(node, slot, delay_s=0):
        await asyncio.sleep(delay_s)
        await net.call(node, f"/v1/slots/{slot}", b"")
        await name(node, slot)

    async def fail(node):
        await harm(net, node, fragile=node % 2)
        await begin(node, net.slot())
        busy.remove(node)

    async def crash_in_turn(slot, proposer):
        """Its engine comes back in the same round, with a fresh block."""
        await net.kill(proposer)
        if proposer % 2 and rng.random() < 0.5:
            net.wipe(proposer)
        await net.start(proposer)
        await name(proposer, slot)
        await net.publish(slot, os.urandom(5000))
        await begin(proposer, net.slot())
        busy.remove(proposer)

    async def propose(slot, block, is_last):
        proposer = proposer_of(slot)
        await begin(proposer, slot)
        if block is None:
            size = min(int(60_000 * rng.paretovariate(0.7)), 2_000_000)
            block = await prepare(net, slot, size, **rng.choice([{}, *PATHS]), calls=2, gap_s=0.02)
        if answer := await net.publish(slot, block, dispersed=rng.random() < 0.5):
            root = answer["root"]
            if not is_last and proposer not in busy and len(busy) < 4 and rng.random() < 0.5:
                busy.add(proposer)
                work.append(net.background(crash_in_turn(slot, proposer)))
            work.append(net.background(net.each(net.fetch, net.live, root)))
            if is_last:
                decided[slot // ROUNDS], store[root] = (slot, root), block
                net.note("store", roots=[root])
            return block

    async def look_back(node, age, slot, root):
        await net.read_back(node, root, 2)
        await net.call(node, f"/v1/slots/{slot}/explain", of=root)
        await net.call(node, f"/v1/blocks/{root}?timeout_ms=0&slot={slot}")
        if age != 125:
            await net.fetch(node, root, KEEP_ASKING_S)

    for height in range(1, 161):
        count, block, ends = rng.choice([1, 1, 1, 1, 2, 2, 4]), None, time.time() + 0.6
        for slot in range(height * ROUNDS, height * ROUNDS + count):
            net.advanced_to, is_last = slot, slot % ROUNDS == count - 1
            net.note("advance", slot=slot)
            for node in net.live:
                net.background(begin(node, slot, rng.choice([0, 0, 0, 0, 0.05, 0.2, 0.6])))
            if proposer_of(slot) in net.live and (is_last or rng.random() < 0.7):
                work.append(net.background(propose(slot, rng.choice([block, None]), is_last)))
                done, _ = await asyncio.wait(work[-1:], timeout=0.6)
                block = done.pop().result() if done else None
        if rng.random() < 0.5:
            for node in net.live:
                net.background(name(node, (height + 1) * ROUNDS))
        if len(busy) < 3 and rng.random() < 0.3:
            node = rng.choice(sorted(net.live - busy))
            busy.add(node)
            work.append(net.background(fail(node)))
        for age in (2, rng.randrange(3, 90), rng.randrange(90, 100), rng.randrange(100, 150), 125):
            if old := decided.get(height - age):
                node = rng.choice(sorted(net.live & set(net.nodes)))
                work.append(net.background(look_back(node, age, *old)))
        if height % 10 == 0:
            net.background(net.statuses())
        await asyncio.sleep(ends - time.time())
    while not all(task.done() for task in work):
        await asyncio.gather(*work)

    # A node that holds all the supplied blocks that it may still takes part.
    for _ in range(42):
        await asyncio.gather(*(net.call(5, "/v1/blocks", os.urandom(100)) for _ in range(10)))
    slot = net.advanced_to = 161 * ROUNDS
    net.note("advance", slot=slot)
    await net.each(begin, net.live, slot)
    await propose(slot, None, True)
    await work[-1]

    other = net.roster.keys[(proposer_of(slot) + 1) % len(net.nodes)]
    for path, body, expect, why in [
        (f"{slot}/proposer", {"key": net.roster.keys[proposer_of(slot)]}, [204], "it is harmless"),
        (f"{slot}/proposer", {"key": other}, [409], "a name cannot be changed"),
        (f"{slot + 1}/proposer", {"key": "00" * 32}, [400, 409], "the key is no validator"),
        (f"{slot + 1}/block", b"x", [403], "until it is named, nobody has a slot"),
    ]:
        await net.call(0, f"/v1/slots/{path}", body, expect=expect, why=why)
    await net.statuses()


async def signing_in_rounds(net, quick):
    """A proposer comes back in its round without its disk, and is named at once or 5 s later.
    Its peers may have restarted too, and so have forgotten the name."""
    await net.create(8, flags=["--rounds-per-height", ROUNDS])

    async def name(node, slot):
        key = net.roster.keys[net.roster.proposer(slot)]
        await net.call(node, f"/v1/slots/{slot}/proposer", {"key": key})

    for loss, delay_s, peers_restart in itertools.product(("wipe", "roll back"), (0, 5), (0, 1)):
        proposer = net.random.choice(net.nodes)
        await net.kill(proposer)
        net.snapshot(proposer)
        await net.start(proposer)
        slot, _ = await net.next_slot(ROUNDS + 1)
        net.roster.named[slot] = proposer
        net.note("name", slot=slot, node=proposer)
        await net.each(name, net.nodes, slot)
        await net.each(net.ready, net.nodes)
        net.note("attack", loss=loss, delay_s=delay_s, peers_restart=peers_restart, slot=slot)
        if first := await net.publish(slot, os.urandom(50_000), dispersed=True):
            await net.each(net.fetch, net.live, first["root"])
        peers = set(net.nodes) - {proposer} if peers_restart else set()
        await net.each(net.kill, [proposer, *peers])
        net.roll_back(proposer)
        if loss == "wipe":
            net.wipe(proposer)
        await net.each(net.start, peers)
        await net.start(proposer)
        await asyncio.sleep(delay_s)
        await name(proposer, slot)
        for _ in range(2):
            await net.publish(slot, os.urandom(5000))
    await net.statuses()


async def old_blocks(net, quick):
    """Ten minutes of 100 ms slots to their last, and then blocks that only one chain still has."""
    archive, away, supplier, empty, retention = 0, 9, 10, 11, 6000
    # By default the ten minutes would have to pass too, however the slots jump.
    flags = ["--told-slots", "--retained-slots", retention]
    await net.create(
        12, slot_ms=100, flags=flags, schedule=list(range(1, 9)), archives=[archive]
    )
    rng, store, slots = net.random, {}, {}

    async def restart(nodes, wiped=()):
        await net.each(net.kill, nodes)
        for node in wiped:
            net.wipe(node)
        await net.each(net.start, nodes)

    async def fetch_all(node):
        await asyncio.gather(*(net.fetch(node, root, KEEP_ASKING_S) for root in slots))

    await net.kill(away)
    for path in ({}, *PATHS) * 3:
        slot, _ = await net.next_slot()
        block = await prepare(net, slot, rng.choice([100, 600_000, 2_000_000]), **path, calls=2)
        if await net.publish(slot, block, dispersed=True):
            store[root_of(block)], slots[root_of(block)] = block, slot
            await net.each(net.fetch, net.live, root_of(block))

    # The first block's last slot, and a blackout in it.
    await net.next_slot(min(slots.values()) + retention - 1 - net.slot())
    await restart(set(net.live), wiped=[empty])
    await fetch_all(empty)
    for root in slots:
        await net.each(net.read_back, net.live, root, 1)

    # All are past retention, but not by the slot of a node that is far behind.
    await net.start(away, told=False)
    net.set_aside(away, "lagging")
    await net.next_slot(retention // 4)
    await asyncio.sleep(2 * SETTLED_S)
    for root, slot in slots.items():
        await net.each(net.custody, net.live, root)
        for query in (f"&slot={slot}", ""):
            await net.each(net.call, net.live, f"/v1/blocks/{root}?timeout_ms=0{query}")
    root, slot = next(iter(slots.items()))
    await net.call(away, f"/v1/blocks/{root}?timeout_ms=2000&slot={slot}", far_behind=True)
    await net.call(1, f"/v1/blocks/{'00' * 32}?timeout_ms=0&slot={net.slot()}")
    await net.call(away, f"/v1/slots/{net.slot()}", b"")
    net.take_back(away)

    # It catches up from the one chain, while blocks go on, nodes die, and others want made-up roots.
    supply_when_wanted(net, store, [archive])
    net.note("store", roots=list(store))
    catching_up = net.background(fetch_all(away))
    for turn in range(12):
        slot, proposer = await net.next_slot()
        for node in rng.sample(range(1, 9), 4):
            net.background(net.call(node, f"/v1/blocks/{os.urandom(32).hex()}?timeout_ms=2000"))
        if answer := await net.publish(slot, os.urandom(500_000), dispersed=True):
            await net.each(net.fetch, net.live, answer["root"])
        if turn % 3 == 0:
            await restart([proposer])
    await catching_up

    # A supplied block outlasts a kill, for the retention, and is checked like any other.
    net.on_event = lambda node, event: None
    slots = {}
    for size in (0, 1, 3000, 3_000_000):
        block = os.urandom(size)
        await net.call(supplier, "/v1/blocks", block, in_slot=net.slot())
        slots[root_of(block)] = net.slot()
    await restart([supplier])
    await net.next_slot(retention - 1)
    await restart([supplier, empty], wiped=[empty])
    await fetch_all(empty)
    await fetch_all(supplier)
    await net.statuses()


async def late_followers(net, quick):
    """A follower wants blocks that only its upstream's chain has, and then misses a validator set."""
    archive, follower, flags = 0, 4, ["--told-slots", "--retained-slots", 100]
    await net.create(4, slot_ms=600, flags=flags, upstreams=[[0, 1]], archives=[archive])
    store = {}

    async def expect_ready(status, why):
        await asyncio.sleep(2 * SETTLED_S)
        await net.call(follower, "/readyz", expect=[status], why=why)

    await net.kill(follower)
    for size in (100, 60_000, 600_000, 2_000_000):
        slot, block = (await net.next_slot())[0], os.urandom(size)
        if await net.publish(slot, block, dispersed=True):
            store[root_of(block)] = block
    await net.next_slot(200)
    await net.each(net.kill, net.live)
    await net.each(net.start, [*net.nodes, follower])
    supply_when_wanted(net, store, [archive])
    net.note("store", roots=list(store))
    await asyncio.gather(*(net.fetch(follower, root, KEEP_ASKING_S) for root in store))

    await expect_ready(200, "it is ready while one upstream answers")
    first = net.file["epoch"][0]
    validators = [{**validator, "stake": 10} for validator in first["validators"]]
    epoch = {**first, "first_slot": net.slot() + 3, "validators": validators}
    net.add_epoch(epoch)
    await net.each(net.call, net.nodes, "/v1/epochs", epoch)
    await net.next_slot(4)
    await expect_ready(503, "all of its upstreams go by another validator set")
    await net.call(follower, "/v1/epochs", epoch)
    await expect_ready(200, "it goes by their set again")
