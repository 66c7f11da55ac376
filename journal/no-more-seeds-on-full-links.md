# No more seeds on full links

**Problem.** Twelve validators [missed 85% load](rivals-beside-wire-5.md#why-85-is-missed), on kernel links and in the simulator. On full links chunks wait in queues, so receivers said More though enough chunks were on their way. The proposer then lifted its limit and seeded all 2k.
A node gets all the seeds of its own lane. With three lanes, a lifted limit costs it a quarter of a block more, and a link that is 94% busy needs four slots to make that up.

**The floor.** A block takes 1.11 times its bytes on the wire, so 90% load fills the link with no margin at all.

## Options

All runs are simulated: `scenarios/links/twelve-at-nine-tenths-load.toml` with links of 100 to 500 Mbps, seed 11 and 75 blocks. A cell is the p99 of the worst third, in seconds.

| | 85% | 85%, 5% loss | 90% | 90%, 5% loss |
|---|--:|--:|--:|--:|
| before | 1.95 | 3.87 | 3.36 | |
| A. Limit the copies for a nearly full lane-mate, to a margin of 0.3 | 1.26 | 1.72 | 2.81 | |
| of 0.15 | 0.99 | 0.94 | 2.37 | |
| of 0.05 | 1.27 | 1.66 | 2.63 | |
| **B. More does not lift the limit while links are full** | **0.79** | **1.15** | **1.96** | 3.33 |
| B, with a seed margin of 0.1 in place of 0.3 | 0.90 | 1.16 | 2.03 | 3.30 |
| B and A, with both margins at 0.15 | 0.83 | 1.19 | 2.64 | 3.70 |

A leaves the surplus that the proposer sends to a slow node itself, and its results jump about with its margin. The smaller seed margin saves 3% of the download and no time. Both are in [`bench/experiments/full-links`](../bench/experiments/full-links/README.md).

## Decision

B. Links count as full when blocks that are seeded whole would need 1.2 times their time. With three lanes that is from 81% load, and with ten only in an overload. We chose 1.2 so that lighter loads keep their behaviour, and did not try others.
More still lifts the limit if withholders have been seen, and the limit still rises for a block that has not spread after a second.

On two fresh seeds, with 60 blocks at 85%:

| | worst third, before | after | slowest pair, before | after |
|---|---|---|---|---|
| calm | 1.50, 1.07 | 0.88, 0.80 | 1.69, 2.89 | 0.92, 0.88 |
| 5% loss | 1.55, 1.75 | 1.20, 1.15 | 2.31, 2.14 | 1.75, 1.71 |
| 5% loss, and 30% are killed | 1.11, 1.65 | **1.16**, 1.58 | 1.17, 3.73 | **1.45**, 1.63 |
| a fifth withhold | 1.91, 2.11 | 1.74, 2.11 | 3.69, 2.56 | 3.49, 2.13 |

The scenario itself, at 90% on 25 Mbps, went from 2.44 to 1.67 s, and is now required. With 5% loss, 90% is more than the wire carries.
