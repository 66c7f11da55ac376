# Chunks and proofs

**Decision.** A chunk fills one packet. Up to 32 consecutive chunks share one proof, which also fills
one packet. The whole shape follows from the block's length. [docs/commitment.md](../docs/commitment.md)
has the bytes.

## The problem

A node must check a chunk before it forwards it, or one liar poisons everyone downstream. But 16 MB
already takes 1.28 s of the 2 s budget on a 100 Mbps link, so each 1% of overhead costs 13 ms, on the
slowest links, where the tail is.

## The options

Wire bytes to receive one block, as a multiple of its length. These are **computed**, not measured
(`bench/experiments/coding/overhead.py`): 106 bytes of headers a packet, and no loss.

| | 100 KB | 2 MB | 16 MB |
|---|--:|--:|--:|
| no proofs at all | 1.090 | 1.076 | 1.075 |
| a path in every packet | 1.317 | 1.479 | 1.690 |
| the same, with 20-byte hashes | 1.230 | 1.301 | 1.373 |
| a path for each 12-packet chunk | 1.104 | 1.103 | 1.102 |
| groups of 2 | **1.232** | 1.261 | 1.295 |
| groups of 4 | 1.167 | 1.174 | 1.191 |
| groups of 8 | 1.137 | 1.134 | 1.142 |
| groups of 16 | 1.127 | 1.115 | 1.118 |
| groups of 32 | 1.127 | **1.106** | **1.108** |
| groups of 64 | 1.137 | 1.104 | 1.104 |
| groups of 128 | 1.135 | 1.104 | 1.102 |

- **A path in every packet** is simplest, since each packet stands alone. At 16 MB it needs 2.16 s of
  the link, against 1.42 s for groups of 32. It misses the budget before any delay is counted.
- **Shorter hashes** still need 1.76 s, and leave 80 bits against collisions. A proposer who finds one
  can make a root available to some nodes and invalid to others.
- **Long chunks** are as cheap as groups. But a relay can forward nothing until it has all 12 packets,
  and with 5% loss 46% of chunks wait for a resend.
- **Groups** have the cost of long chunks, and forward packet by packet. Beyond 32 the gain is at most
  0.6% of the block, and the proof no longer fits one packet. At 32, the longest is 1,376 bytes.

## What groups cost

- A lost proof holds up as many as 32 chunks until it is sent again. One packet in 33 is such a packet.
- A receiver that takes only part of a group still pays for its whole proof. The table assumes whole
  groups, so it is a lower bound.
- Small blocks pay more (bold above), because we keep at least 64 groups so that each of 32 lanes gets
  two. At 100 KB that is 10 KB more than the best size, or 0.8 ms at 100 Mbps. We took the even spread.
- An empty block is still 64 chunks of 64 bytes. No other part of Swell needs a case for tiny blocks.

## Smaller decisions

- **A group's leaves are hashed flat**, not as a subtree. The proof carries them all anyway, so a subtree
  would only turn 16 compressions into 31.
- **The tree is filled out to a power of two.** Every path has one length, so a proof needs no framing,
  and its length is checked before anything is hashed.
- **Leaves do not hash their index.** The position in the proof and the turns of the path already bind
  it. Leaving it out makes a leaf a plain hash of the chunk's bytes, so chunks are hashed where they lie.
- **The root binds the length.** Padding is zeros, so `block` and `block\0` have the same tree.
- **A checked chunk points at its proof, and a proof knows its root.** The alternative was to trust
  callers to keep blocks apart. But then one stray chunk, checked against another root, would make an
  honest node call a good block invalid. The pointer costs 8 bytes and lets `rebuild` ignore strays.
- **Evidence is k chunks**, about a block's worth. With one code over the whole block, any k chunks lie
  on some codeword, so fewer show nothing. Short fraud proofs need a two-dimensional code, which gives up
  "any k chunks rebuild".

## How we know that the checks work

The golden vectors come from a second program, in Python, that follows the specification and codes by
Lagrange's formula. It has the same author as the crate, so it shows that the specification is right,
and not that a stranger finds it clear.

We also removed each safeguard from `rebuild` in turn, and ran `cargo test -p swell-codec`:

| removed | tests that failed |
|---|--:|
| comparing the rebuilt tree with the root | 5 |
| requiring the padding to be zero | 3 |
| ignoring chunks of other roots | 1 |
| ignoring duplicates | 1 |
