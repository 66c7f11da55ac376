#!/usr/bin/env python3
"""Writes the golden vectors, following docs/commitment.md and sharing no code with the crate.

It codes by Lagrange's formula, with no FFT, so it is slow and plainly right.

    pip install blake3 numpy && ./generate.py > commitment.json
"""

import json
import struct

import numpy as np
from blake3 import blake3

ORDER = 65535
BASIS = [0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012,
         0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E]


def log_tables():
    """Logarithms to base x, and their inverse, of elements written in the Cantor basis."""
    polynomials = [0]
    for vector in BASIS:
        polynomials += [p ^ vector for p in polynomials]
    element_of = {p: element for element, p in enumerate(polynomials)}
    log, exp, power = np.zeros(ORDER + 1, np.int64), np.zeros(ORDER, np.uint16), 1
    for i in range(ORDER):
        exp[i], log[element_of[power]] = element_of[power], i
        power = power << 1 ^ (0x1002D if power & 0x8000 else 0)
    return log, exp


LOG, EXP = log_tables()


def ceil_div(a, b):
    return -(-a // b)


def layout(length):
    def fit(count):
        return 64 * max(1, ceil_div(length, 64 * count))

    chunk_bytes = max(min(fit(32), 1408), fit(32768))
    k = max(32, ceil_div(length, chunk_bytes))
    group_size = max(size for size in (1, 2, 4, 8, 16, 32) if 64 * size <= 2 * k)
    groups = ceil_div(2 * k, group_size)
    proof_bytes = 32 * (group_size + (groups - 1).bit_length())
    return dict(length=length, k=k, chunk_bytes=chunk_bytes, group_size=group_size,
                groups=groups, proof_bytes=proof_bytes)


def chunks_of(block):
    shape = layout(len(block))
    k, size = shape["k"], shape["chunk_bytes"]
    m = 1 << (k - 1).bit_length()
    padded = block.ljust(k * size, b"\0")
    halves = np.frombuffer(padded, np.uint8).reshape(k, -1, 2, 32).astype(np.uint16)
    symbols = (halves[:, :, 0] | halves[:, :, 1] << 8).reshape(k, -1)
    logs, points = LOG[symbols], np.arange(m, 2 * m)
    # The table's logarithm of zero is 0, which leaves a point out of its own product.
    denominators = np.array([LOG[points ^ point].sum() for point in points[:k]])
    chunks = [padded[i * size:(i + 1) * size] for i in range(k)]
    for j in range(k):
        weights = LOG[points ^ j].sum() - LOG[points[:k] ^ j] - denominators
        terms = np.where(symbols == 0, 0, EXP[(logs + weights[:, None]) % ORDER])
        parity = np.bitwise_xor.reduce(terms).reshape(-1, 32)
        chunks.append(np.stack([parity & 0xFF, parity >> 8], 1).astype(np.uint8).tobytes())
    return chunks


def keyed(domain, data):
    return blake3(data, key=f"swell commitment v1: {domain}.".encode()).digest()


def commit(length, chunks):
    """Returns the root, the top of the tree and every group's proof."""
    shape = layout(length)
    k, size = shape["k"], shape["group_size"]
    leaves = [keyed("chunk leaf", chunk) for chunk in chunks]
    proofs = [b"".join(leaves[i:i + size]) for i in range(0, 2 * k, size)]
    nodes = [keyed("leaf group", proof) for proof in proofs]
    depth = (len(nodes) - 1).bit_length()
    nodes += [bytes(32)] * (2**depth - len(nodes))
    for level in range(depth):
        proofs = [proof + nodes[group >> level ^ 1] for group, proof in enumerate(proofs)]
        nodes = [keyed("inner node", a + b) for a, b in zip(nodes[::2], nodes[1::2])]
    fields = struct.pack("<QIIII", length, k, 2 * k, shape["chunk_bytes"], size)
    return keyed("block root", fields + nodes[0]), nodes[0], proofs


def sample(length):
    return bytes(i % 251 for i in range(length))


def block_vector(length):
    chunks = chunks_of(sample(length))
    root, tree, proofs = commit(length, chunks)
    return dict(length=length, root=root.hex(), tree=tree.hex(),
                last_chunk=chunks[-1].hex(), last_proof=proofs[-1].hex())


def evidence_vector():
    chunks = chunks_of(sample(100))
    root, tree, proofs = commit(99, chunks)
    file = b"swell evidence 1" + struct.pack("<Q", 99) + tree
    for index in range(1, 64, 2):  # In so small a block, each chunk is a group.
        file += struct.pack("<I", index) + proofs[index] + chunks[index]
    return dict(fault="the sample of 100 bytes, committed with a length of 99",
                root=root.hex(), file=file.hex())


def stream_vector(lengths):
    block, slices, offset = sample(sum(lengths)), [], 0
    for length in lengths:
        root = commit(length, chunks_of(block[offset:offset + length]))[0]
        name = blake3(root + struct.pack(">II", offset, length), derive_key_context="swell 1 blob")
        slices.append(dict(offset=offset, length=length, blob_root=root.hex(), name=name.hexdigest()))
        offset += length
    return dict(slices=slices, end=(b"swell stream end" + struct.pack(">Q", offset)).hex(),
                root=commit(offset, chunks_of(block))[0].hex())


STREAMS = [[100], [1, 99], [2048, 1, 43008], [45056, 1]]
LAYOUTS = [0, 2048, 2049, 45056, 45057, 88704, 88705, 100_000, 1_440_384, 1_440_385, 2_000_000,
           16_000_000, 46_137_344, 46_137_345, 128_000_000, 268_435_456]
BLOCKS = [0, 1, 100, 2048, 2049, 45057, 200_000, 1_500_000]

print(json.dumps(dict(
    about="See docs/commitment.md. Byte i of each sample block is i mod 251.",
    layouts=[layout(length) for length in LAYOUTS],
    blocks=[block_vector(length) for length in BLOCKS],
    evidence=[evidence_vector()],
    streams=[stream_vector(lengths) for lengths in STREAMS],
), indent=1))
