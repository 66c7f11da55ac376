# Full links

## The problem

With blocks at 80% of the slowest link, delivery slowed as a run went on: a p99 of 9.2 s. Each lane was pushed until Stop, so a validator received far more than
the block. A late block then lost its place to newer ones, was fetched by name, and its providers were blamed. Each of those added load.

## What we chose

Two trials came first, one of quotas and one of overload. The quotas, the single queue and the bucket follow their patches.

- **Quotas** of just over k chunks once links are 35% full, and a request for the exact deficit.
- **One queue, oldest first,** with a virtual clock for each proposer. Newest-first is gone.
- **One token bucket** for the downlink. The backstop's advance is a part of it.
- **No blame, races or fetching by name** for a block that is queued.
- **Back-pressure** from reports of which a third cannot move the result.

## What each part is worth

Simulated, 100 validators, one seed, shortened runs, p99 of the worst third. These were taken while the work went on, and the parts were not all timed apart.

| change | scenario | before | after |
|---|---|---|---|
| quotas, the queue and the bucket together | full-links | 9.2 s | 0.47 s |
| the rest of the deficit is asked of several providers at once | full-links | 0.81 s | 0.44 s |
| seeds' margin 0.3, not 0.15 | full-links | 0.44 s | 0.41 s |
| a slow link has a quota of its own | 48 blocks of 0.1 MB among 48 | 4.7 s | 0.9 s |
| a lane keeps its grant when its subscription moves as a block begins | 2 MB among small blocks, worst of 12 seeds | 2.29 s | 2.10 s |

On real processes, with three fresh seeds, 32 validators went from 7.2 to 7.5 s to 0.46 to 0.65 s. That figure includes the work on the data path.

## What we got wrong

- **Reserve could not go.** One long block among short ones, from a slow proposer, is best made by the fastest lanes, with the downlink to itself.
  A quota cost it 0.2 s, and holding later blocks back by a timer was worse than Reserve. Such a block now has no quota, and reserves as before.
- **Oldest first is wrong after an outage.** A proposer that had been cut off for 20 s sent its stale blocks first, and took 20 s more to be on time. Those now go last.
- **A least share of 8% let decoys starve an overdue block.** It is 25% unless live blocks really arrive.
- **Blocks that share a window cannot share their overhead.** That passed the cap, at 2.403 times the block. The extra overhead is now paid from the allowance.

## What is left

A burst at 100% of the links does not drain in time. Full links lose a tenth of their packets at the routers, and carried only about 60% of their rate in blocks in that run.
The bypass, sounding, sparing, rations, the backstop's windows and the cap's windows are as they were. [Known issues](../docs/known-issues.md#full-links) has the rest.

## Entries that refuse the header

A lagging entry that asked by root was seeded again, and used up the proposer's allowance (3.5 s, for 0.5). Never readmitting such an entry made a block that
all were told of late wait for the cap to end. It is now readmitted only while no peer has reported a chunk.

The second block after an equivocation was on time on four seeds of one build, and was taken for cured. It is late on all seven seeds of the final one, as it was before quotas, and is a known issue again.
