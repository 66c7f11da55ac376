#!/usr/bin/env python3
"""Wire bytes to receive one block under each proof format, for journal/chunks-and-proofs.md.

This is arithmetic, not measurement. A packet holds up to 1,408 bytes of chunk or proof and is charged
106 for everything else, so that a full one is a 1,514-byte Ethernet frame. Nothing is lost.
"""

from math import ceil

ROOM, HEADERS = 1408, 106


def depth(leaves):
    return (leaves - 1).bit_length()


def wire(payload):
    return payload + HEADERS * ceil(payload / ROOM)


def no_proofs(length):
    return ceil(length / ROOM) * wire(ROOM)


def path_per_packet(length, hash_bytes):
    for chunk in range(ROOM, 0, -64):
        k = ceil(length / chunk)
        payload = chunk + hash_bytes * depth(2 * k)
        if payload <= ROOM:
            return k * wire(payload)


def path_per_long_chunk(length, packets):
    k = ceil(length / (packets * ROOM))
    return k * wire(packets * ROOM + 32 * depth(2 * k))


def grouped(length, size):
    k = ceil(length / ROOM)
    return no_proofs(length) + ceil(k / size) * wire(32 * (size + depth(ceil(2 * k / size))))


FORMATS = {
    "no proofs at all": no_proofs,
    "a path in every packet": lambda length: path_per_packet(length, 32),
    "the same, with 20-byte hashes": lambda length: path_per_packet(length, 20),
    "a path for each 12-packet chunk": lambda length: path_per_long_chunk(length, 12),
    **{f"groups of {n}": lambda length, n=n: grouped(length, n) for n in (2, 4, 8, 16, 32, 64, 128)},
}

for name, cost in FORMATS.items():
    ratios = (f"{cost(length) / length:.3f}" for length in (100_000, 2_000_000, 16_000_000))
    print("|", name, "|", " | ".join(ratios), "|")
