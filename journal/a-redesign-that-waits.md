# A redesign that waited for its simulations

Three changes to the live path were built side by side: [transfers by deadline](earliest-deadline-first.md), [capacity apart from pace](capacity-and-pace.md), and [earned uplinks](earned-uplinks.md).
Each changes what validators send, and so draws every fixed-seed simulation anew. Joined, they failed five simulations, and most of the costly ones had not been run. So they stayed on a branch until a full run had been made, and its failures mended.

## What it gains

Most figures are of one to three runs, and some are of one change before the three were joined. Times are in seconds.

| case | before | after |
|---|--:|--:|
| items sent ahead at 60% load, p99 | 4.2 | 0.8 |
| thin homes beside a few data centres, p99 | 4.7 | 0.95 |
| TCP on most uplinks, p99 | 11.7 at 9ef0a9f2 | 1.8 to 2.6 |
| spells of loss, the worst pair | 6.2 | 0.25 |
| a sudden 20% loss on real links, the median | 4.5 | 0.83 |
| a real downlink that carries 80% of the load: blocks of 120 | 35 | 86 |

## What the full run found

Of the simulations that CI requires, nine failed at `c21ac7ee`. Two expected failures passed. No limit, workload or seed of a required test was changed.

| test | cause |
|---|---|
| `attacks/found-unasked-relays`, `attacks/lane-eclipse`, `a_colluding_third_neither_…` | [Leeches' feeds passed later blocks](leeches-and-deadlines.md#a-deadline-is-no-priority). It was a fault of the design, and lost a block |
| `attacks/late-on-items` | [One blob spent its block's allowance](leeches-and-deadlines.md#a-blob-that-was-31-chunks-short) |
| `faults/jitter-reorders-a-burst` | [An outage ended a draw on the proposer](leeches-and-deadlines.md#an-outage-of-474-ms) |
| `links/beside-tcp`, `links/slow-links-among-eight`, `emptied_nodes_measure_…`, `live_blocks_are_on_time_while_…` | [The estimates and the grants](capacity-and-pace.md) |

`links/no-fast-links` had failed on an earlier build, with 1.50 s against 1.45. It takes 1.26, and nothing was done for it.

The mends drew the runs anew, and a second run found one more fault. In `faults/outages-spoil-all-the-bursts`, jitter had left the proposer in a startup at a sixth of its rate, and its block's opening then halved that.
An opening no longer lowers a startup's estimate, and the slowest pair went from 2.23 to 1.61 s. The train that jitter passes for a full link still replaces the roster's rate.

Two known issues, M38 and X5's small block, stopped showing on their seeds by chance: two other seeds of 45, and two of 30, still show them. Each has one of those, and its old seed is now required.

The long search over the driver's inputs, which is no simulation and so had not been run, failed on five of its first 250 seeds: a node had nothing to send, and yet asked to be woken at once.
A seeder that began to wait had woken feeds, which were listed only after the scheduler had given up. It now looks again if that listing changes who is first. Thirteen marginal scenarios kept their histories, bit for bit.

## What is not built

The last resort of a live block is still a timer. Every live block still has a fetcher, and `limit.rs`, `room.rs` and `horizon.rs` remain. Each of those changes would have drawn all runs anew, with no time for another full one.
So these targets are still missed, on one run each:

| | measured | must |
|---|--:|--:|
| eight proposers every 50 ms and a crash: the p99, and the slowest pair | 0.38; 1.44 | 0.30; 0.75 |
| four uneven proposers, likewise | 1.47; 2.43 | 1.3; 2.1 |
| after a brown-out, the slowest pair | 6.7 | 5.5 |

The first has late pairs long before its crash. We think that loss is the cause: a whole block is uncoded, so one lost segment of thirty costs a far round trip. A parity segment was not tried.

A giant among small blocks (1.92 s) and restarts on busy links (9.1 s to catch up) met theirs on the default seed, and have missed them on others.

## What we got wrong

All the simulations cost 540 CPU-minutes, and the quick ones 35. Each change was first checked alone against the quick ones, which took ten minutes a time, and the joining made those results void.
The costly ones have the attacks, and only they showed the worst fault. Join such changes first, and run the costly simulations on the result at once.

We also took a single late block for the noise of a new draw. Its proposer's bytes by purpose, from `--diagnose`, gave the cause in one run.
