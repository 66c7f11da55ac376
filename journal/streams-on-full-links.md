# Streams on full links

[The audit](the-final-audit.md) found slow links 30 s behind at 70% load with streams. Simulated, streams of about 1 MB cost 1.45 to 1.65 times their size, and plain blocks about 1.23.

## The bytes

These shares are worked out from the layout, for 1 MB in slices of 130 kB. Framing and proofs alone make a plain block 1.09, and such slices 1.18.

| cost | share of the block |
|---|--:|
| proofs, since only two chunks share one | 0.13, against 0.04 |
| the last 200 ms of slices, hurried to 1.6 `k` | about 0.2; over 0.5 if the whole stream is that short |
| the recipe, whose 24 bytes have 64 chunks and proofs | 0.03 |

None of them fell with the load, as a plain block's margin does.

## Three changes

1. **Streams spend only what the mean load leaves** of 80% of the slowest link. Half is for the fixed costs of slices, which then wait up to 1 s, and half for hurrying. A stream that ends sooner goes as a plain block.
2. **A block asks for no parity while its slices are coming.** Queued slices had been taken for lost after 250 ms, so a node that was behind got their bytes twice.
3. **Slices stop once their block is fetched as an old one.** After an outage, the missed blocks made way for new ones, but their slices stayed first in the queue.

Simulated, with 14 to 20 validators and uneven blocks, on two fresh seeds. In a *cut*, one of the slowest is cut off for 4 s.

| load, slot | download before | after | p99 before, in s | after |
|---|---|---|---|---|
| 70%, 1 s | 1.45, 1.46 | 1.26, 1.23 | 2.30, 2.21 | 1.92, 1.37 |
| the same, not streamed | | 1.24, 1.22 | | 1.62, 1.55 |
| 70%, 0.4 s | 1.53, 1.56 | 1.22, 1.21 | 1.72, 1.78 | 0.71, 0.70 |
| 80%, 0.1 s | 1.61, 1.64 | 1.23, 1.20 | 1.51, 1.55 | 0.35, 0.33 |
| 70%, 1 s, a cut | 1.48, 1.50 | 1.28, 1.23 | 9.23, 8.44 | 2.13, 1.63 |
| 67%, 1 s, 40% streamed, a cut | 1.26, 1.32 | 1.24, 1.24 | 3.72, 7.96 | 1.44, 1.46 |

**Fast links pay for it:** in the first row the median rose from 0.34 and 0.40 s to 0.57 and 0.65 s. The slowest pair of the last row still took 13.6 s.

The parts were timed apart only on the seeds of the work. The first alone took the p99 at 80% from 15.3 s to 1.87 s.
The third took the worst p99 of twelve runs with a cut from 6.6 s to 3.2 s. The second is the least sure. Three of those twelve moved by over 0.1 s: 4.7 to 1.6, 4.1 to 3.0, and 2.1 to 3.2.

## A stream in a storm

With all three changes, `built-over-2-s-storm` misses its 0.50 s on both fresh seeds: 0.65 s (1540446) and 0.57 s (8115337). cc0907cd takes 0.58 and 0.49 s on them, so this is a regression.
We suspected the second change, but the times are the same without it. The cause is not traced, and may be in [the changes to seeding](seeds-that-waited.md).

## Real nodes

In the audit's `sole` with no faults, the slowest links' download fell from 1.37 to 1.27, without the padding that measures links. Plain blocks took 1.22.
The p99 did not fall: 1.86 s before and 2.00 s after, on busy cores.

With faults, three runs had a p99 of 5.4, 3.6 and 40 s before, and 3.3, 5.1 and 2.9 s after. Their slowest pairs took 31, 61 and 47 s before, and 90, 33 and 4.2 s after.
One run without the third change had a p99 of 28 s, and one with no streams 5.0 s. One seed gives different faults each time, so **these runs prove no gain, and the trial still misses its deadline.**
Its figure for the download includes padding and comes from few nodes: it was 1.34 with no streams.

`streams/on-full-links.toml` first had a guessed limit of 1.2 s. Streams took 1.26 s and plain blocks 1.30 s, so its limits are now the figures of plain blocks. Before the changes it took 12.8 s.
