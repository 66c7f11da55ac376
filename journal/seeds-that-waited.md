# Seeds and headers that waited

Figures are simulated, and are the worst third's p99 in seconds unless they say otherwise.

## A colluding third at half load

`overload/a-third-colludes-at-half-load` became slower with [the changes for few lanes](a-fast-chain-among-twelve.md). Its limit is 2.0. We had blamed the rule for trickling lanes, wrongly. Each change was turned off alone:

| turned off | seed 7303 | 7304 |
|---|--:|--:|
| nothing | 2.07 | 2.07 |
| trickling lanes are made up for | 2.15 | 3.10 |
| near entries with three lanes | 2.07 | 2.07 |
| the early header for the proposer's subscribers | 1.78 | 2.43 |
| spare seeds go last although no lane has a limit | 1.26 | 1.68 |

Seeds beyond the needed ones are *spare*, and wait until the uplink has room. Withholders make those seeds necessary, so the monitors say More and the proposer lifts its limit.
That had also ended their low rank, but only as a side effect, which the change removed. The colluders keep every honest uplink full, so the seeds starved.
**A lifted limit now leaves no seed spare.** Until then spare seeds go last as before.

| option | 7302 | 7303 | 7304 |
|---|--:|--:|--:|
| before | 1.63 | 2.07 | 2.07 |
| no seed is spare while withholders are about, except in a backlog | 1.16 | 2.02 | 3.19 |
| the same, in a backlog too | 1.43 | 1.76 | 1.94 |
| no seed is spare once the limit is lifted: our choice | 1.29 | 1.26 | 1.68 |

On the fresh seeds 91001 to 91010 the mean fell from 1.47 to 0.96, and the worst from 2.45 to 1.32. Every seed gained. The mean download rose from 1.43 to 1.46 times the block.

## Single slow blocks among 1,000

In `load/full-links-storm` with 1,000 validators, on seed 63301, the two slowest blocks came from one validator on 100 Mbps, one or two slots after its last block. We traced it during the slower one.
A fifth of its entries got seeds and no header, so they passed nothing on until the monitors had asked for more seeds, 0.4 s later.

Under loss a header goes twice. Only the first control packet to an entry passes the proposer's cap, and among 1,000 the copy is often held. The next block's seeds let one more packet pass, which was that old copy.
**A new header now drops the copies that still wait on its link.** Their originals are sent again if they are lost, as before.

With both mends, seeds 63103 and 63301 take 0.43 and 0.39, where they took 0.73 and 0.58. The traced block takes 0.37 s, not 0.64. The mends were not timed apart there, and no fresh seed was run at that size.

## Refusals in short slots

The rule for refusals counts a block twice, for what no report shows yet. That allowance shrank with the slot, though reports come no sooner. A slot under 1 s now counts as 1 s at the same load.
One fresh seed, 92001: 260 validators on 12 Mbps around the world, and 100 blocks of 265 kB, one every 150 ms.

| | before | after |
|---|--:|--:|
| the first block refused | 87 | 69 |
| blocks refused | 10 | 15 |
| pairs of accepted blocks over 12 s | 5.2% | 0.04% |
| the slowest pair, s | 13.8 | 12.8 |
| mean download, in blocks | 1.46 | 1.95 |

**Some pairs still take over 12 s,** and we have not traced the rise in download. In both runs many certificates and receipts took over 5 s.
