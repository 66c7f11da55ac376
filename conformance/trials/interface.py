"""The HTTP API and the command line, against what their documents say."""

import asyncio
import copy
import json
import os

from commitment import root_of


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
    yield changed(lambda c: c["header"].update(proposer=c["receipts"][0]["signer"]))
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
    fewer = [
        {**certificate, "margin": 0, "receipts": certificate["receipts"][:count]}
        for count in range(len(certificate["receipts"]))
    ]
    for candidate in [certificate, *margins, *fewer, *forgeries(certificate)]:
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
