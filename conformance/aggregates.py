"""Fingerprints and aggregate certificates, written from docs/protocol.md alone, on another library than Swell's."""
# mypy: allow-untyped-calls

import struct
from typing import Any

from blake3 import blake3  # type: ignore[import-not-found]
from py_arkworks_bls12381 import GT, G1Point, G2Point  # type: ignore[import-not-found]

from statements import VERSION, Roster

Json = dict[str, Any]
SIGNATURE_DOMAIN = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
PROOF_DOMAIN = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def bls_key(validator: Json) -> G2Point:
    return G2Point.from_compressed_bytes(bytes.fromhex(validator["bls"])[:96])


def fingerprint(roster: Roster) -> bytes:
    """The fingerprint of a set with BLS keys, several proposers and the default schedule."""
    text = struct.pack(">Q", roster.first_slot) + roster.seed
    for node, validator in enumerate(roster.validators):
        seat = struct.pack(">QB?", validator["stake"], roster.lane[node], "address" in validator)
        text += bytes.fromhex(validator["key"]) + seat
    text += b"".join(bls_key(validator).to_compressed_bytes() for validator in roster.validators)
    plain = blake3(text, derive_key_context="swell 1 epoch").digest(8)
    count = struct.pack(">H", 0 if roster.per_slot == "all" else roster.per_slot)
    return bytes(blake3(plain + count, derive_key_context="swell 1 proposers per slot").digest(8))


def statement(roster: Roster, header: Json) -> G1Point:
    """The point that every share for this block signs."""
    text = b"swell share" + bytes([0, VERSION]) + roster.chain + struct.pack(">Q", header["slot"])
    text += bytes.fromhex(header["root"] + header["proposer"]) + fingerprint(roster)
    return G1Point.hash_to_curve(text, SIGNATURE_DOMAIN)


def signers(certificate: Json) -> list[int]:
    bits = int.from_bytes(bytes.fromhex(certificate["aggregate"]["signers"]), "little")
    return [node for node in range(bits.bit_length()) if bits >> node & 1]


def threshold(roster: Roster, certificate: Json) -> str | None:
    """The highest threshold that an aggregate certificate meets, or None if it is not valid."""
    header, aggregate, nodes = certificate["header"], certificate["aggregate"], signers(certificate)
    roster = roster.at(header["slot"])
    if not roster.header_is_valid(header) or max(nodes, default=0) >= len(roster.keys):
        return None
    stakes = roster.stakes(header["slot"])
    signed = {roster.keys[node]: stakes[roster.keys[node]] for node in nodes}
    key = sum((bls_key(roster.validators[node]) for node in nodes), G2Point.identity())
    signature = G1Point.from_compressed_bytes(bytes.fromhex(aggregate["signature"]))
    if (
        aggregate["set"] != fingerprint(roster).hex()
        or 3 * (sum(signed.values()) - signed.get(header["proposer"], 0)) <= sum(stakes.values())
        or GT.pairing(signature, G2Point()) != GT.pairing(statement(roster, header), key)
    ):
        return None
    return "two_thirds" if 3 * sum(signed.values()) > 2 * sum(stakes.values()) else "one_third"
