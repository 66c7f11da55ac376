# Grants and congestion

## The problem

When the proposer is faster than a receiver, that receiver's downlink decides p99, and any moment
that it idles is lost for good. But its chunks come from up to 31 providers, each a trickle on its
own path, and some lanes are dry. Per-path congestion control sees nothing in a trickle, and Cubic
collapses at 5% random loss. And declared rates may be wrong.

## The idea that stayed

Judge the access link, not the paths. Every packet carries a timestamp. The delay that *most paths
show at once* is a queue on the hop that they share. The receiver subtracts that before reporting a
path's delay, so what is left, if most receivers report it, is the sender's uplink.

## Four versions of the response

All simulated, from `swell sim scenarios/NAME.toml`; 6 to 12 blocks, so outliers are what to compare.

| version | `full-blocks` p99 (max) | `scaled-storm` p99 (max) | what went wrong |
|---|---|---|---|
| 1. Grants up when the link has room, down when it queues; capacity cut whenever a queue stands | 2.02 (2.05) | 1.91 (2.11) | A queue is what a full link *should* have. Capacity ratcheted down to half, at proposers too. |
| 2. Correct the level that caused the traffic, not the newest; cut capacity only on overflow | 1.72 (2.22) | 1.96 (2.60) | At the *end* of a block the queue is still long and the rate has fallen. That read as a slow link, and one node began the next block believing in 0.6 of its 10 Mbps. |
| 3. Cut only under sustained load | 1.71 (1.79) | 1.68 (1.70) | With a fast proposer a slow node's own lane, which had no share, filled the link. The level fell to its floor, and was still there when that lane ended. |
| 4. Lane-mates get shares too; an empty queue restores the level at once; it yields slowly | 1.67 (1.69) | | |

The lesson of 1 and 2: there are two questions, and one variable cannot answer both. *How much should
I ask for now* is forgotten with each block, and may be wrong cheaply. *What does this link carry* is
remembered, so it must change only on evidence that a stalled host or a burst of loss cannot fake.

Other things that faked it: twenty losses in a row read as a policer (`burst-loss`, one block at
2.8 s), and one slow asker between blocks, when it was the only path with a vote.

## Things that made no difference

- Starting grants at 1.4 times the downlink instead of 1.2: 1.738 s either way in `full-blocks`.
- A target queue of 80 ms instead of 55: 1.730 against 1.738.

## Acknowledgements

A link of a 2 MB block carries a packet every 10-30 ms, and an acknowledgement costs a twentieth of
one. We hold them for 250 ms, and send one at once for a gap or when the grant has moved by 12% and
the sender is using it. Going from 120 ms, with version 2 above, took `brief` from 1.95 s to 1.90 s.

## What it costs

A slow receiver's queue is kept 55 ms long, and overflows now and then when a fast proposer's block
begins. In `scaled`, senders repeat 1-3% of their bytes for that. How this shares a link with TCP is in
[sharing-with-tcp.md](sharing-with-tcp.md).

## When everybody's declared rate is wrong

A roster that says 100 Mbps for links of 10 is a mistake, but it must not stop the chain. It did: no
block was ever delivered (simulated, 60 validators). The proposer poured its whole allowance into its
own full queue in 0.4 s, was done before any queue had stood for long enough, and so never learned.

| change | first blocks | later blocks |
|---|---|---|
| Heavy loss after a long queue lowers capacity at once | 7 s, in the second allowance | 2.3 s |
| It must show on most paths, or a third of liars could throttle a proposer | 7 s or more | 3.6-7 s: relays now learn more slowly |
| The ledger is told that most of those bytes never left the host | 2.4 s | 2.2-4.1 s |
| An estimate that is well used and shows no queue grows by 4% a period; evidence from a stalled host is thrown away | 2.0 s | 2.2-2.4 s |

At twice the true rate, p99 is 2.00 s against 1.83 s.

We did not use slow start. It would make every validator's first block late, to help those who
misconfigure.

## A collapse that took fifteen blocks to show

Every short run of `tidewater-crash` passed. At its full twenty blocks, both seeds had one block that
nobody got within its slot (simulated). Its proposer sent 0.7 to 0.9 times the block in 6 s.

A validator that comes back from a silence is sent all that it missed by everybody at once, and its
downlink overflows. Between blocks such peers are the only paths that a provider has, so their losses
were a majority, and the provider blamed its own uplink. The worst estimate in the network fell block
by block, to a tenth of the truth, until one such node's turn came. A copy of the scenario with 200
validators did not show it.

Now a peer's word on loss is not taken for 3 s after a silence, and a proposer starts at a quarter of
its declared rate at least. No estimate falls in three seeds of twenty blocks, and p99 is 1.82-1.93 s.
State that is remembered needs runs long enough for it to drift.

## A fifth of the rates overstated

`overstated-links` broke the deadline with its own seed: 6 of 312 pairs took 2.00 to 2.07 s. Its
proposer has 10.1 Mbps, so headers and proofs alone take 1.72 s, and three hops round the world about
0.2 s more. We tried each change on many seeds, so as not to fit that one (simulated:
`swell sim scenarios/faults/overstated-links.toml --seed S`, with S counting from 0).

| change | seeds | runs that fail | mean p99, s | |
|---|--:|--:|--:|---|
| yield faster to a queue | 24 | 4 → 3 | 2.064 → 2.075 | no |
| take 8% loss for an overflow, not 12% | 24 | 4 → 3 | 2.064 → 2.021 | one seed's difference, and too near the storms' 5% |
| fewer repeats of a proof | 24 | 4 → 4 | unchanged | no |
| fewer entries for each lane | 96 | 9 → 11 | 2.058 → 2.047 | no |
| **wait for a proof for a round trip with its queues** | 96 | 10 → 9 | 2.066 → 2.058 | kept; `brief-storm` 1.950 → 1.952 |
| **do not take slow peers for a policer** | 192 | 18 → 15 | 2.055 → 2.044 | kept; the worst run 3.16 → 2.53 s |

The last was a bug. A validator with a true rate, most of whose subscribers had overstated theirs, saw
heavy loss on most paths, and cut its own estimate to a third; its next block took everybody 2.7 s. A
policer spares no path, and three of its nine had lost nothing.

The scenario's own seed now holds, with no pair to spare, and that is mostly luck: one seed in 13 still
fails. In most, a link has a floor of 1.55 to 1.67 s, and is held to 2 s across the world. In the others
a 3.1 Mbps link needs the whole slot for each block, and falls behind. With every rate declared truly,
3 of 96 fail too.
