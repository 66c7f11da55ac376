"""Several proposers in each slot, under kills and wipes, and aggregates that must be refused."""
# mypy: allow-untyped-calls

import asyncio
import os
from collections.abc import Iterator

from py_arkworks_bls12381 import G1Point, G2Point, Scalar  # type: ignore[import-not-found]

from aggregates import PROOF_DOMAIN, Json, bls_key, fingerprint, statement
from network import PATIENCE_S, Network
from statements import Roster

# The secret with which a liar signs, in the place of all validators.
ROGUE_SECRET = Scalar(7)


async def certify(net: Network, node: int, block: Json, threshold: str) -> Json:
    wish = f"slot={block['slot']}&proposer={block['proposer']}&threshold={threshold}"
    path = f"/v1/blocks/{block['root']}/certificate?{wish}&timeout_ms={500 * PATIENCE_S}"
    claim = {"expect": [200], "why": "any node gathers a certificate for any retained block"}
    _, certificate = await net.call(node, path, block=block, threshold=threshold, **claim)
    return dict(certificate)


async def play_slot(net: Network, steady: list[int]) -> list[Json]:
    """The slot's `steady` proposers publish at once, at times the same bytes. Gives the certificates."""
    slot, _ = await net.next_slot()
    common = os.urandom(1000)

    async def propose(node: int) -> Json:
        own = os.urandom(net.random.choice([1, 2000, 30_000, 300_000]))
        path, claim = f"/v1/slots/{slot}/block?wait=dispersed", "each proposer may publish"
        _, answer = await net.call(
            node, path, net.random.choice([own, own, common]), expect=[200], why=claim
        )
        block = {"slot": slot, "proposer": net.roster.keys[node], "root": answer["root"]}
        threshold = net.random.choice(["one_third", "two_thirds"])
        return await certify(net, net.random.choice(steady), block, threshold)

    proposers = net.roster.proposers(slot)
    for node in set(steady) - set(proposers):
        await net.call(node, f"/v1/slots/{slot}/block", b"", expect=[403], why="it has no turn")
    return list(await net.each(propose, set(steady) & set(proposers)))


def forgeries(roster: Roster, certificate: Json, others: list[Json]) -> Iterator[Json]:
    """Changed bitmaps and signatures, a rogue key's signature, and replays for other blocks."""
    header, aggregate = certificate["header"], certificate["aggregate"]
    bits, everybody = int(aggregate["signers"], 16), f"{(1 << len(roster.keys)) - 1:02x}"
    signature = G1Point.from_compressed_bytes(bytes.fromhex(aggregate["signature"]))
    for bitmap, point in [
        *((f"{bits ^ 1 << node:02x}", signature) for node in range(8)),
        (aggregate["signers"], signature + signature),
        (aggregate["signers"], G1Point.identity()),
        ("", G1Point.identity()),
        (everybody, statement(roster, header) * ROGUE_SECRET),
    ]:
        forged = {"signers": bitmap, "signature": point.to_compressed_bytes().hex()}
        yield {"header": header, "aggregate": aggregate | forged}
    yield {"header": header, "aggregate": aggregate | {"set": fingerprint(roster.later[0]).hex()}}
    # Twins have the same bytes, and differ only in their proposer.
    twins = [it for it in others if it["header"]["root"] == header["root"]]
    for other in twins + others[:2] + others[-2:]:
        yield {"header": other["header"], "aggregate": aggregate}


def rogue_entries(roster: Roster) -> Iterator[Json]:
    """The last validator's entry with a key that cancels the others', and with a copy of another's."""
    *honest, liar = roster.validators
    rogue = G2Point() * ROGUE_SECRET - sum(map(bls_key, honest), G2Point.identity())
    key = rogue.to_compressed_bytes()
    proof = G1Point.hash_to_curve(bytes.fromhex(liar["key"]) + key, PROOF_DOMAIN) * ROGUE_SECRET
    nothing = G2Point.identity().to_compressed_bytes() + G1Point.identity().to_compressed_bytes()
    for bls in [(key + proof.to_compressed_bytes()).hex(), nothing.hex(), honest[0]["bls"]]:
        yield liar | {"bls": bls}


async def proposers(net: Network, quick: bool) -> None:
    """Four of seven publish in each slot. Two at a time are killed, and one of those is wiped."""
    await net.create(7, stakes=[5, 4, 4, 4, 4, 4, 4], flags=["--proposers-per-slot", 4])
    certificates = await play_slot(net, list(net.nodes))

    async def strike(node: int, victims: list[int]) -> None:
        await asyncio.sleep(net.random.uniform(0, 0.3))
        await net.kill(node)
        if node == victims[0]:
            net.wipe(node)
        await net.start(node)
        await net.ready(node)

    for _ in range(1 if quick else 5):
        victims = net.random.sample(net.nodes, 2)
        strikes = net.background(net.each(strike, victims, victims))
        steady = [it for it in net.nodes if it not in victims]
        for _ in range(6 if quick else 12):
            certificates += await play_slot(net, steady)
        await strikes
        # A kill may fall in the last of those slots, and a wiped node then skips the next.
        certificates += await play_slot(net, steady)

    epoch = net.file["epoch"][0] | {"first_slot": net.slot() + 1}
    refused = {"expect": [400], "why": "a BLS key needs its own proof of possession"}
    for entry in rogue_entries(net.roster):
        await net.call(0, "/v1/validators/check", entry, **refused)
        validators = [*net.roster.validators[:-1], entry]
        await net.call(0, "/v1/epochs", epoch | {"validators": validators}, **refused)
    net.add_epoch(epoch)
    for node in net.nodes:
        await net.call(node, "/v1/epochs", epoch, expect=[204], why="true proofs are taken")
    certificates += await play_slot(net, list(net.nodes))

    async def verify(certificate: Json) -> None:
        node = net.random.choice(net.nodes)
        await net.call(node, "/v1/certificates/verify", certificate, certificate=certificate)

    await net.each(verify, certificates)
    roots = [it["header"]["root"] for it in certificates]
    for certificate in sorted(certificates, key=lambda it: -roots.count(it["header"]["root"]))[:3]:
        await net.each(verify, forgeries(net.roster, certificate, certificates))
        await certify(net, victims[0], certificate["header"], "two_thirds")
    kept = {"expect": [200], "why": "no fault loses a certified block"}
    for node in victims:
        for root in set(roots):
            await net.call(node, f"/v1/blocks/{root}?timeout_ms={500 * PATIENCE_S}", **kept)
            await net.read_back(node, root)
        for slot in {it["header"]["slot"] for it in certificates}:
            await net.call(node, f"/v1/slots/{slot}/blocks")
    await net.statuses()
