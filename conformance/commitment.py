"""Layouts, roots, proofs and evidence, written from docs/commitment.md alone.

Encoding is an additive FFT, which is fast enough for whole blocks. Decoding is plain Lagrange
interpolation, which follows the document's definition word for word but suits only small blocks.
"""

import struct
from dataclasses import dataclass

import numpy as np
from blake3 import blake3

BASIS = (
    0x0001,
    0xACCA,
    0x3C0E,
    0x163E,
    0xC582,
    0xED2E,
    0x914C,
    0x4012,
    0x6C98,
    0x10D8,
    0x6A72,
    0xB900,
    0xFDB8,
    0xFB34,
    0xFF38,
    0x991E,
)
ORDER = 65535


def _tables():
    """Logarithms and powers of x, in the document's numbers. The log of 0 leads to a power of 0."""
    polynomial = np.zeros(1, np.int64)
    for element in BASIS:
        polynomial = np.concatenate([polynomial, polynomial ^ element])
    powers = [1]
    while len(powers) < ORDER:
        doubled = powers[-1] << 1
        powers.append(doubled ^ 0x1002D if doubled >> 16 else doubled)
    exp = np.argsort(polynomial)[powers].astype(np.uint16)
    log = np.full(ORDER + 1, 2 * ORDER, np.int32)
    log[exp] = np.arange(ORDER)
    return log, np.concatenate([exp, exp, np.zeros(2 * ORDER + 1, np.uint16)])


LOG, EXP = _tables()


def _ceil(a, b):
    return -(-a // b)


@dataclass
class Layout:
    """The shape of a block of `length` bytes."""

    length: int

    def __post_init__(self):
        def fit(count):
            return 64 * max(1, _ceil(self.length, 64 * count))

        self.chunk_bytes = max(min(fit(32), 1408), fit(32768))
        self.k = max(32, _ceil(self.length, self.chunk_bytes))
        self.n = 2 * self.k
        self.m = 1 << (self.k - 1).bit_length()
        self.group_size = max(size for size in (1, 2, 4, 8, 16, 32) if 64 * size <= self.n)
        self.groups = _ceil(self.n, self.group_size)
        self.depth = (self.groups - 1).bit_length()

    def group(self, g):
        return range(g * self.group_size, min((g + 1) * self.group_size, self.n))

    def proof_bytes(self, g):
        return 32 * (len(self.group(g)) + self.depth)

    def root(self, tree):
        shape = struct.pack(
            "<QIIII", self.length, self.k, self.n, self.chunk_bytes, self.group_size
        )
        return _hash("block root", shape + tree).hex()


def _hash(domain, data):
    return blake3(data, key=f"swell commitment v1: {domain}.".encode()).digest()


def _symbols(data, rows):
    halves = np.frombuffer(data, np.uint8).reshape(rows, -1, 2, 32).astype(np.uint16)
    return (halves[:, :, 0] | halves[:, :, 1] << 8).reshape(rows, -1)


def _bytes(symbols):
    columns = symbols.reshape(-1, 32)
    return np.stack([columns & 255, columns >> 8], axis=1).astype(np.uint8).tobytes()


def _butterflies(values, level, first_point):
    """The halves of each span, and the log of its twiddle.

    In a Cantor basis, the polynomial that vanishes on the first 2^level points is a right shift.
    """
    spans = values.reshape(-1, 2, 1 << level, values.shape[1])
    starts = first_point + (np.arange(len(spans)) << level + 1)
    return spans[:, 0], spans[:, 1], LOG[starts >> level][:, None, None]


def _parity(layout, originals):
    values = np.zeros((layout.m, layout.chunk_bytes // 2), np.uint16)
    values[: layout.k] = _symbols(originals, layout.k)
    levels = range(layout.m.bit_length() - 1)
    for level in levels:
        low, high, twiddle = _butterflies(values, level, layout.m)
        high ^= low
        low ^= EXP[LOG[high] + twiddle]
    for level in reversed(levels):
        low, high, twiddle = _butterflies(values, level, 0)
        low ^= EXP[LOG[high] + twiddle]
        high ^= low
    return _bytes(values[: layout.k])


def root_of(block):
    layout = Layout(len(block))
    size = layout.chunk_bytes
    originals = block.ljust(layout.k * size, b"\0")
    coded = originals + _parity(layout, originals)
    leaves = [_hash("chunk leaf", coded[i * size : (i + 1) * size]) for i in range(layout.n)]
    level = [
        _hash("leaf group", b"".join(leaves[i] for i in layout.group(g)))
        for g in range(layout.groups)
    ]
    level += [bytes(32)] * ((1 << layout.depth) - layout.groups)
    while len(level) > 1:
        level = [_hash("inner node", a + b) for a, b in zip(level[::2], level[1::2])]
    return layout.root(level[0])


def chunk_is_proven(layout, tree, index, chunk, proof):
    g, position = divmod(index, layout.group_size)
    if index >= layout.n or len(proof) != layout.proof_bytes(g) or len(chunk) != layout.chunk_bytes:
        return False
    leaves = proof[: 32 * len(layout.group(g))]
    node = _hash("leaf group", leaves)
    for level in range(layout.depth):
        sibling = proof[len(leaves) + 32 * level :][:32]
        node = _hash("inner node", sibling + node if g >> level & 1 else node + sibling)
    return node == tree and leaves[32 * position :][:32] == _hash("chunk leaf", chunk)


def decode(layout, chunks):
    """The block that k chunks, given by index, decode to."""
    k, m = layout.k, layout.m
    points = np.array([m + i if i < k else i - k for i in chunks] + list(range(m + k, 2 * m)))
    logs = LOG[_symbols(b"".join(chunks.values()), k)]
    # A point's difference from itself has a log of 2 * ORDER, which drops out of the product.
    weights = LOG[points[:k, None] ^ points].sum(axis=1)
    originals = []
    for i in range(k):
        if i in chunks:
            originals.append(chunks[i])
            continue
        gaps = LOG[points ^ (m + i)]
        factors = (gaps.sum() - gaps[:k] - weights) % ORDER
        originals.append(_bytes(np.bitwise_xor.reduce(EXP[logs + factors[:, None]])))
    return b"".join(originals)[: layout.length]


def root_shown_invalid(evidence):
    """The root that this evidence shows to be invalid, or None if it shows nothing."""
    if len(evidence) < 56 or evidence[:16] != b"swell evidence 1":
        return None
    layout, tree = Layout(int.from_bytes(evidence[16:24], "little")), evidence[24:56]
    chunks, at, last = {}, 56, -1
    for _ in range(layout.k):
        index = int.from_bytes(evidence[at : at + 4], "little")
        at += 4
        if index <= last:
            return None
        g = index // layout.group_size
        if g != last // layout.group_size:
            proof = evidence[at : at + layout.proof_bytes(g)]
            at += len(proof)
        chunks[index] = evidence[at : at + layout.chunk_bytes]
        at += layout.chunk_bytes
        if not chunk_is_proven(layout, tree, index, chunks[index], proof):
            return None
        last = index
    root = layout.root(tree)
    return root if at == len(evidence) and root_of(decode(layout, chunks)) != root else None
