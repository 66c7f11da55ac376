# A redesign that waits for its simulations

Three changes to the live path were built side by side: transfers by deadline, capacity apart from pace, and earned uplinks. Each changes what validators send, and so draws every fixed-seed simulation anew.
They were joined on a branch, which does not pass CI yet. A merge that changes no file keeps that branch in the history.

    merge=$(git log --merges -1 --format=%H --grep='Keep the live path.s redesign in the history')
    git show $merge^2:journal/capacity-and-pace.md    # also earliest-deadline-first.md, earned-uplinks.md, cheaper-simulations.md
    git revert --no-commit -m 2 $merge                # brings all of it into the working tree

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

## What fails on it

| test | what is known |
|---|---|
| `attacks/found-unasked-relays` | one block takes 4.3 s; untraced |
| `live_blocks_are_on_time_while_a_healed_partition_catches_up` | 2.49 s against 2. It passes with the deadlines alone. The new estimator raises the calm median on 2 Mbps from 0.86 to 0.95 s |
| `faults/jitter-reorders-a-burst` | probably M38's cause. M38's own scenario now passes |
| `links/slow-links-among-eight` | 2.64 s against 2.55. It failed on 13 other seeds of 20 before. N-audit9, its twin, now passes |
| `links/no-fast-links` | 1.50 s against 1.45 at 6eac706d, from the deadlines |

About 60 of the 72 costly scenarios, 35 of the 47 long simulations and all four of 1,000 validators have not been run on it. No full run was made after its last commits.

## What we got wrong

All the simulations cost 540 CPU-minutes, and the quick ones 35. Each change was first checked alone against the quick ones, which took ten minutes a time, and the joining made those results void.
The costly ones, which have the attacks, were begun too late to mend what they found. Join such changes first, and run the costly simulations on the result at once.
