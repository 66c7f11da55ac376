# The advice on full cores

**The problem.** Sixteen nodes on six cores carry 23 MB/s within 1 s. Offered twice that, a chain that heeds the advice must get 14 MB/s with a p99 within 1 s. [It got 5 to 6](a-slower-loopback.md#results).
**The miss is traced, and stays open.** One rule doubles the settled rate, but harms two other loads, so it is not merged.

All sixteen proposed up to 1 MB every 348 ms, which is 46 MB/s, on loopback. One node had two cores and read every block, and fifteen shared four. Five such networks ran at once on a 32-core virtual EPYC, with release builds of 9bae1d76 and data in memory.
The client read one node's advice a slot ahead. *Early* is from 2 to 8 s after the load began, where the target is measured. *Late* is from there to 16 s. A p99 is of both.

## The trace

| slot | kB a block | its slowest block, s | backlog, s | `cpu_load` | limit, Mbps | traffic, Mbps |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1,000 | 0.9 | 0 | 0.02 | | 8 |
| 2 | 1,000 | 1.9 | 0 | 0.41 | | 311 |
| 3 | 485 | 2.3 | 0 | 0.78 | 230 | 249 |
| 5 | 324 | 2.0 | 0 | 0.96 | 148 | 147 |
| 8 | 195 | 1.5 | 0.3 | 0.82 | 153 | 184 |
| 12 | 143 | 0.9 | 0.5 | 0.95 | 69 | 83 |
| 20 | 142 | 0.3 | 0 | 0.74 | 76 | 68 |
| 30 | 115 | 0.2 | 0 | 0.52 | 68 | 59 |
| 45 | 135 | 0.2 | 0 | 0.59 | 67 | 55 |

1. **The rate: two margins multiply, and the load is mostly a fixed cost.** A node claims `traffic x 0.75 / load`, and the advice is 0.75 of that. So a chain settles at a load of about 0.6, at whatever traffic gives it.
   A network thread takes 0.13 to 0.16 cores at 5 MB/s and at 18 alike. With waits for a core, its load is about 0.55 at 5 MB/s, 0.8 at 14, and 0.9 at 18. So the chain stays at 6 MB/s with no backlog, and does not recover.
2. **The p99: three slots pass before the advice falls.** They hold 48 MB, which is over 2 s of work. The next three are still at about the cores' rate, and the backlog is first reported after 1.5 to 2.5 s. By then it is shrinking.
3. **The claim follows the traffic down.** While the backlog drains the load stays near 1, so each cut of the advice lowers the claim, which cuts the advice again.

**The link's estimates are not the cause here.** In the ten runs that recorded them, the advising node's stayed above the CPU's limit in every sample from the fifth slot on. A downlink did fall for some seconds, from 1,495 to 75 Mbps at worst, after a backlog.
That may be the start of [what starved nodes do](the-redesigns-under-faults.md#what-is-open), which we did not trace.

## What was tried

[The switches](../bench/experiments/overload/cpu-claim-switches.patch) are environment variables. `AIM` replaces the claim's 0.75, and `HEAVY` the load of 0.5 that sets a limit. With `HALF`, the claim halves in that many spans of 400 ms at the fastest.
`DRAIN` takes that share off the claim as the load goes from 0.8 to 1. Under a load of `FULL`, the claim doubles in `GROW` spans, up to `CAP x traffic / load`. A cell has each run, in order.

| | early, MB/s | late, MB/s | p99, s |
|---|---|---|---|
| no advice, 300 kB; 400 kB; 1 MB every 696 ms | 13.8; 18.4; 23 | the same | 0.32; 0.65; 1.10 |
| unchanged | 7.5, 6.5 | 5.8, 5.9 | 1.19, 1.70 |
| `AIM=1` | 7.6, 9.2 | 10.9, 11.1 | 2.52, 1.28 |
| `HALF=12` | 11.1, 10.0 | 9.0, 7.9 | 1.20, 1.66 |
| `AIM=0.9 HALF=12` | 12.4 | 12.9 | 1.79 |
| `FULL=0.92 GROW=12 CAP=1.1` | 6.6 | 11.1 | 0.98 |
| the same with `HALF=4`; with `HALF=12` | 8.9, 9.1; 10.5 | 11.4, 13.4; 9.8 | 1.27, 1.13; 2.76 |
| `AIM=1 HALF=12` | 11.6, 13.6, 10.9, 12.5 | 14.7, 10.4, 11.7, 13.5 | 1.70, 3.60, 2.86, 1.95 |
| the same with `HEAVY=0.3` | 14.4, 12.0, 12.7 | 8.5, 10.9, 6.4 | 3.41, 1.51, 4.50 |
| the same with `DRAIN=0.4` instead | 10.1, 9.5, 8.3 | 11.5, 8.4, 9.7 | 2.17, 2.22, 2.16 |
| `AIM=0.9 HALF=36 HEAVY=0.3` | 21.9, 15.0, 14.2 | 10.5, 11.3, 12.0 | 6.39, 1.73, 2.26 |
| `AIM=1 HALF=24 DRAIN=0.4 HEAVY=0.3` | 11.5, 9.8, 12.9 | 13.6, 12.0, 14.0 | 1.29, 1.74, 1.38 |
| `AIM=1 HALF=36 DRAIN=0.6` | 8.8, 8.5, 12.7 | 12.4, 13.5, 14.2 | 1.17, 1.98, 1.00 |
| up to 2 MB every 696 ms: unchanged; `AIM=1 HALF=12` | 11.8; 19.4 | 12.4; 19.4 | 2.11; 20 of 320 missed their slots |

`HEAVY=0.3` cuts the third slot in some runs. In others a limit of over 3 Gbps from before the load, probably from trains, was remembered.

## The restated rule

[`cpu-claim.patch`](../bench/experiments/overload/cpu-claim.patch) is the best of those, and forgets its reading under a light load. The cores carry the highest recent `traffic / load`. A node claims all of that up to a load of 0.8, and 40% of it at 1.
It ran beside the unchanged build:

| | | early, MB/s | late, MB/s | slowest late block, s | p99, s |
|---|---|---|---|---|---|
| 1 MB every 348 ms | unchanged | 6.4, 6.4, 6.0, 5.9, 5.5 | 5.8, 5.7, 5.7, 6.0, 5.4 | 0.24 to 0.42 | 1.02, 1.68, 1.22, 2.45, 1.65 |
| | patch | 8.4, 8.0, 6.8, 8.1, 7.3 | **11.8, 11.8, 12.4, 13.2, 12.2** | 0.46 to 0.75 | 1.33, 1.13, 1.23, 1.39, 1.10 |
| the same, until 26 s | patch | 9.8 | 16.2 | 0.65 | 2.16 |
| 2 MB every 696 ms | unchanged | 14.1 | 11.4 | 0.44 | 1.64 |
| | patch | 15.1 | 19.9 | 0.75 | **3 of 320 missed their slots** |
| 1 MB every 250 ms | unchanged | 4.3 | 4.3 | 0.23 | 1.62 |
| | patch | 5.9 | 4.9 | **2.34** | 2.37 |

**It misses the target too, and is not merged.** Its first claim is a third higher, which deepens the first backlog. In slots of 250 ms it remembers a rate that only long blocks reach, and the backlog never drains. Each of those is one run.
Its constants were chosen on the first load alone. Its unit tests and the one simulation with `node.cpu` pass. It was not run on emulated links or under faults.

**What might meet the target.** The CPU's cost has a part for each block, so one rate in bytes cannot describe it. And no feedback can act on the first slots, so the advice would have to rise gradually after idle time, as in TCP's slow start. That would cost every healthy chain its first large blocks.

## A fresh machine's memory

The first ten runs went to 20 s, and were slower, most of all at the start of the first five and the end of the others. We guessed at the first touch of a virtual machine's pages. All runs above touched 60 GB beforehand, and showed no such drift.

| | early, MB/s | late, MB/s | p99, s, or blocks of 832 that failed |
|---|---|---|---|
| unchanged | 4.1, 4.0 | 4.0, 3.8 | 6 and 14 failed |
| ceilings of 200 Mbps | 4.7 | 5.6 | 1.98 |
| `FULL=0.9`, which there only kept the claim from falling; `AIM=1`; `FULL=0.9 AIM=0.9` | 5.6; 6.5; 11.1 | 4.4; 7.0; 9.0 | 10 failed; 48 failed; 2.02 |
| no limit from the CPU | 44.0 | 4.9 | 257 failed |
| no advice, 110 kB; 300 kB; 400 kB | 5.1; 13.8; 18.4 | the same | 0.25; 1.87; 88 failed |

In the first row the claim did sit at its floor of 40 Mbps.
