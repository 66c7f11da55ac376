"""Members that are behind the chain or cut off from it, and validator sets that change."""

import asyncio
import os

from commitment import root_of
from promises import SETTLED_S

from .delivery import spread


async def lagging(net, quick):
    """A quarter of the members are up, but their chains are 50 slots behind, as in block sync."""
    await net.create(8, stakes=[1] * 8, schedule=list(range(6)), deadline_s=2)
    behind = [6, 7]
    for node in behind:
        net.set_aside(node, "lagging")
    await net.next_slot(49)
    await asyncio.sleep(SETTLED_S)
    roots = []
    for _ in range(12):
        slot, block = (await net.next_slot())[0], os.urandom(2_000_000)
        roots.append((await net.publish(slot, block))["root"])
        # Clients do not wait for the certificate, which has a deadline of its own.
        certified = net.background(net.publish(slot, block, dispersed=True))
        await net.each(net.fetch, net.live, roots[-1])
        await certified
        await asyncio.sleep(0.5)
    # The 2 s are owed to whoever is live at a publish, so the last block must be over.
    await asyncio.sleep(SETTLED_S)
    for node in behind:
        await net.call(node, f"/v1/slots/{net.slot()}", b"")
        net.take_back(node)
    for root in roots:
        await net.each(net.fetch, behind, root)
    await net.statuses()


async def partitions(net, quick):
    """A minority is cut off, in each direction and in both, while each side publishes."""
    await net.create(9, stakes=[1] * 9, schedule=[0, 8], relayed=True)
    majority, minority = range(6), range(6, 9)
    await net.next_slot()
    for cuts in (
        [(majority, minority), (minority, majority)],
        [(majority, minority)],
        [(minority, majority)],
    ):
        await asyncio.sleep(SETTLED_S)
        for node in minority:
            net.set_aside(node, "cut off")
        for senders, receivers in cuts:
            net.relay.cut(senders, receivers)
        slot, proposer = await net.next_slot()
        theirs = await spread(net, slot, 200_000, dispersed=True)

        slot, _ = await net.next_slot()
        await net.each(net.call, minority, f"/v1/slots/{slot}", b"")
        ours = os.urandom(200_000)
        await net.publish(
            slot,
            ours,
            dispersed=True,
            timeout_ms=12_000,
            expect=[504],
            why="two validators of nine cannot give a certificate",
        )
        await net.publish(slot, ours)
        await net.kill(proposer)
        net.relay.heal()
        for node in minority:
            net.take_back(node)
        roots = [theirs["root"], root_of(ours)]
        await asyncio.gather(*(net.each(net.fetch, net.live, root) for root in roots))
        await net.start(proposer)
    await net.statuses()


async def epochs(net, quick):
    """Four sets in turn, with other stakes and lanes, while nodes die and one is told late."""
    await net.create(16, stakes=[1] * 16)
    await asyncio.sleep(SETTLED_S)
    first, rng, roots = net.file["epoch"][0], net.random, []
    for count in (15, 16, 9):
        members = range(count)
        validators = [
            {**validator, "stake": 60 // rng.randint(3, 12)}
            for validator in first["validators"][:count]
        ]
        epoch = {"first_slot": net.slot() + 3, "seed": rng.randbytes(32).hex()}
        epoch["validators"] = validators
        net.add_epoch(epoch)
        proposers = {net.roster.proposer(net.slot() + ahead) for ahead in range(1, 7)}
        late, crashed, wiped = rng.sample(sorted(set(range(9)) - proposers), 3)
        net.set_aside(late, "not told of an epoch")
        told = {"expect": [204], "why": "the next set may be given ahead"}
        for node in sorted(net.live):
            await net.call(node, "/v1/epochs", epoch, **told)
        await net.kill(crashed)
        await net.start(crashed)
        for turn in range(6):
            slot, proposer = await net.next_slot()
            await net.call(late, f"/v1/slots/{slot}", b"")
            answer = await net.publish(slot, os.urandom(rng.choice([3000, 900_000])), True)
            roots.append(answer["root"])
            if turn in (1, 2):
                await net.kill(proposer)
            present = net.live & set(range(len(net.roster.at(slot).keys)))
            await net.each(net.fetch, present, answer["root"])
            if turn in (1, 2):
                await net.start(proposer)
            await asyncio.sleep(1)
        await net.call(late, "/v1/epochs", epoch, **told)
        net.take_back(late)

        # A node that has lost its disk has lost the sets with it, so its chain gives them again.
        await net.kill(wiped)
        net.wipe(wiped)
        await net.start(wiped)
        for known in net.epochs:
            await net.call(wiped, "/v1/epochs", known, **told)
        for root in roots:
            await net.each(net.fetch, [late, wiped], root)
            await net.each(net.read_back, members, root, 1)
        await net.statuses()


async def rosters(net, quick):
    """Exactly a third of the stake lacks a set, and later has one that the others lack."""
    await net.create(12, stakes=[1] * 12, schedule=list(range(8)))
    most, third, first = range(8), range(8, 12), net.file["epoch"][0]
    for stake, informed, others in ((2, most, third), (3, third, most)):
        validators = [{**validator, "stake": stake} for validator in first["validators"]]
        epoch = {**first, "first_slot": net.slot() + 3, "validators": validators}
        net.add_epoch(epoch)
        await net.each(net.call, informed, "/v1/epochs", epoch)
        for node in third:
            net.set_aside(node, "goes by another set")
        for _ in range(3):
            slot, _ = await net.next_slot()
            await net.each(net.call, third, f"/v1/slots/{slot}", b"")
        # One of the others restarts, and at first hears only the third.
        restarted = net.random.choice(most)
        await net.kill(restarted)
        await net.each(net.pause, net.live)
        await net.start(restarted)
        await asyncio.sleep(SETTLED_S)
        await net.call(restarted, "/v1/status", outvoted=False)
        await net.each(net.resume, set(most) - {restarted})
        await asyncio.sleep(2 * SETTLED_S)
        for _ in range(4):
            slot, _ = await net.next_slot()
            await net.each(net.call, third, f"/v1/slots/{slot}", b"")
            await spread(net, slot, 500_000)
            for node in net.nodes:
                await net.call(node, "/v1/status", outvoted=node in third, ready=node in most)
            await asyncio.sleep(1)
        await net.each(net.call, others, "/v1/epochs", epoch)
        for node in third:
            net.take_back(node)
        await asyncio.sleep(2 * SETTLED_S)
        for node in net.nodes:
            await net.call(node, "/v1/status", outvoted=False, ready=True)
