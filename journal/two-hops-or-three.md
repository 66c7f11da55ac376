# Two hops or three

## The problem

The simplest coded broadcast has two hops: the proposer deals chunks to everybody, and each sends
its own to all the rest. It needs no subscriptions, and saves a crossing of the world. Lanes add a
hop so that a node has about 3√N links instead of N. The model had the two within 30 ms at full size,
so the simpler one deserved a real trial. How many lanes to have was a guess as well.

## Making two hops fair

One lane whose core is everybody *is* two hops: all are linked, and all are entries. Just setting
that would have made a straw man. Simulated p99, 100 validators, 3 blocks of 2 MB:

| | `brief` | mixed links, storm |
|---|---|---|
| one lane, nothing else changed | 3.70 | 1.94 |
| seeds go one chunk at a time | 2.29 | 1.82 |
| proofs go six groups ahead, since a proof's own fan-out takes as long as a chunk's | 1.92 | 1.77 |
| the proposer goes no faster than the slow downlinks | 1.92 | 1.68 |
| instead of that, each relay gets its share of the receiver's grant | 1.94 | 2.23 |

Grants do badly there: a link carries a few dozen packets a block, too few to steer. So two hops
run with a paced proposer. In all these rows its witnesses are off, since a fan-out outlasts their
patience; liars and custody were not compared. Lanes were left as they were.

## Results

Simulated at `d66b44b`, seed 0; 4 blocks, but 2 at 1,000 validators and 1 at 16 MB. Links are
100-500 Mbps for 16 MB and an eighth of that for 2 MB, with the world's delays. *Uneven* is a run of
2, 0.1, 0.67 and 2 MB, the last two overlapping. Control is what a validator sends in a calm slot, as
a share of the block. Links are the median's.

| validators, block | lanes | p99 calm | storm | uneven | uneven storm | links | control | download |
|---|---|---|---|---|---|---|---|---|
| `brief`, `brief-storm` | two hops | 1.93 | 2.08 | | | 99 | 2.8% | 1.17 B |
| | 5 | 1.93 | 2.03 | | | 99 | 1.3% | 1.14 |
| | **10** | **1.83** | **1.98** | | | 99 | 1.5% | 1.13 |
| | 20 | 1.84 | 1.98 | | | 99 | 1.9% | 1.14 |
| 100, 2 MB | two hops | 1.61 | 1.65 | 1.98 | 1.99 | 99 | 3.0% | 1.24 |
| | 5 | 1.64 | 1.71 | 2.01 | 2.03 | 99 | 1.2% | 1.20 |
| | **10** | **1.59** | **1.66** | **2.03** | **2.01** | 99 | 1.3% | 1.22 |
| | 20 | 1.59 | 1.67 | 1.99 | 2.01 | 99 | 1.7% | 1.27 |
| 250, 2 MB | two hops | 1.70 | 1.81 | 2.06 | 2.00 | 249 | 7.6% | 1.30 |
| | 8 | 1.63 | 1.75 | 1.82 | 1.84 | 50 | 1.3% | 1.21 |
| | **16** | **1.57** | **1.75** | **1.79** | **1.82** | 54 | 1.4% | 1.21 |
| | 32 | 1.59 | 1.70 | 1.86 | 1.90 | 88 | 1.8% | 1.25 |
| 1,000, 2 MB | two hops | 1.97 | 2.11 | | | 999 | 25% | 1.60 |
| | 16 | 1.60 | 1.69 | | 1.82 | 103 | 1.3% | 1.18 |
| | **32** | **1.60** | **1.72** | | **1.84** | 109 | 1.7% | 1.19 |
| | 63 | 1.60 | 1.73 | | 1.96 | 166 | 2.8% | 1.23 |
| 1,000, 16 MB | two hops | 1.68 | 1.78 | | | 999 | 3.6% | 1.26 |
| | 16 | 1.62 | 1.74 | | | 103 | 0.3% | 1.10 |
| | **32** | **1.61** | **1.73** | | | 110 | 0.3% | 1.11 |
| | 63 | 1.61 | 1.73 | | | 168 | 0.4% | 1.12 |

With one seed, differences under about 50 ms in a storm or an uneven run are noise. Up to 128
validators everybody stays linked to everybody anyway.

    bench/experiments/variants/compare sim mixed-250-2,mixed-250-2-storm-uneven - LANES=8 LANES=32 \
        LANES=1,SEED_BURST=1,SEED_PACE=97,PROOFS_AHEAD=15

Proofs go 10, 15 and 30 groups ahead at 100, 250 and 1,000; 63 lanes need `MIN_GROUPS=126`.

## Why lanes

- **The saved hop buys nothing.** The last chunk's relay must send it N times, which takes 120 ms in
  `brief` and about as long at 1,000 x 16 MB. Lanes send it √N times, twice.
- **Cost for each link does not shrink with the block.** A header, a stop and acknowledgements go to
  every peer: a quarter of a 2 MB block at 1,000. The 100 KB block's p99 at 250 is 0.78 s against 0.23.
- **A paced proposer makes the fast wait for the slow.** At 250 the median is 1.50 s against 1.12.

Two hops are not bad. At 100 validators on mixed links they tie, and at 1,000 x 16 MB they are only
50-70 ms behind and inside the deadline. A chain that had only those cases could choose them.

## Why √N

The optimum is flat. Half as many lanes cost 50-100 ms in `brief`.
Twice as many cost links and bytes, and gain nothing that shows above the noise. At
1,000, 16 lanes are as fast as 32 and 1-3% cheaper in bytes, but double what each validator must
keep in custody.
