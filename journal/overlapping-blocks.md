# Overlapping blocks, one after the other

Since then [one scheduler](one-scheduler.md) has replaced the rules below.

**The problem.** Two blocks that overlapped shared each slow downlink, so both were late. A proposer could use that:
with a block of twice the size on either side, the honest one between them took 6.5 s.

**The cause** was not the order on the uplink, which was that of arrival. A link has one grant. Each block's feed slept
until the grant had room, and whichever woke first took it.

**Options.** The receiver could tell its providers which block it wants first. It knows best, but that needs a message
and a round trip, and the uplinks need an order too. We did not build it. Instead each sender decides for each peer, from
how much of its lane it has sent there (`blocks/order.rs`). The current slot's block yields to one that is further along,
for three quarters of its size at most.

All figures are simulated p99s, from `swell sim`.

| | before | after |
|---|--:|--:|
| `late-block-overlap`, the late block | 2.17 s | 1.78 s |
| the same, the block after it | 2.45 s | 2.46 s |
| `block-ahead-of-its-turn`, the first eight blocks | 6.5 s | 2.4 s |
| the same, all 35 | | 2.83 s |
| `fast-rounds --blocks 12` | 0.322 s | 0.322 s |

| yield at most | the earlier block goes first until | late block | next block |
|--:|---|--:|--:|
| 0.75 | it is stopped | 1.78 | 2.53 |
| 1 | it is stopped | 1.79 | 2.66 |
| 0.75 | 1.1 times its due | 1.79 | 2.52 |
| **0.75** | **1.2 times its due** | **1.78** | **2.46** |
| 1 | 1.2 times its due | 1.78 | 2.60 |

**A wrong guess.** We hoped for 1.9 s for both blocks of `late-block-overlap`. No order can give that. A slow node needs
2.4 s for their bytes alone, and the second begins 0.5 s after the first; with framing and the first hop it cannot be in
before about 2.2 s. The checker's floor is for one block alone, so that scenario still breaks P2a for the second block.
