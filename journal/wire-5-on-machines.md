# Wire version 5 on separate machines

## The questions

One machine of 32 cores is saturated by about 250 nodes, and it can only imitate a power cut. The last figures from separate machines are [of wire version 3](wire-3-on-machines.md), and both the live path and the disk have been redesigned since.

| question | the smallest cluster that answers it |
|---|---|
| Does a real power cut under load lose anything confirmed, or cause a second signature, in disk format 6, with short blocks too? | six small machines, and one for the clients |
| Does `sixteen` take 0.45 s on separate machines? It took 7.2 s, where one machine took 0.31 s | 25 machines of 8 cores, as the target says |
| Do 2,000 followers that know three of 100 validators get blocks within 0.3 s of them, and recover within 12 s when 30% die? No crowd above a few hundred has run to its end | enough cores that the machines are not the limit; a smaller crowd on the 25 shows how many |
| Does `tidewater` take 1.72 s, and 1.80 s in a storm? Does `full-links` take 0.45 s among 1,000? | 250 machines of 4 cores, for a few minutes |
| Added after the runs at full size, which were slower than those of wire version 3: are these machines worse, or is the code? | 400 validators on 100 machines of 4 cores, which is as crowded, with three builds in turn |

## The answers

| | must | measured | |
|---|--:|--:|---|
| `sixteen` on 25 machines | 0.45 | **0.57 to 8.1** | missed in eight runs of eight |
| `tidewater` | 1.72 | **2.28, 2.39** | missed |
| `tidewater-storm` | 1.80 | **2.38, 2.10** | missed |
| `full-links` among 1,000 | 0.45 | **never, never** | the set collapsed |
| 2,000 followers, after the validators: short slots; full blocks | 0.3; 0.6 | 0.10; 0.51 | one run each, in which 30% died |
| the validators' p99 beside that crowd | +3% | **+23%** | on shared cores, so it is not settled |
| confirmed data lost in power cuts; second signatures | 0; 0 | 0; 0 | 246 cuts |

No run had a wrong byte or a crash. **These machines were worse than those of wire version 3,** which is [as slow on them](#the-machines-or-the-code).

## Method

Unless a row names another, the product is d85caf12, in a release build with LTO. Its lab had one change: a follower behind NAT refused dials. Seeds begin at 77001. Every history was judged by `swell check`. All clusters together took 603 core-hours.

The machines were virtual, with EPYC processors that have GFNI, and an MTU of 1,500. Packets crossed through tunnels, which took over half as much CPU as the network threads. Caps, delays and loss were emulated in each process.
*Steal* is the share of a machine's time that its host withheld. *Busy* includes steal. Both were read each second while blocks moved. *Outside* is the CPU as its host measured it, over half a minute near the run's end, which can include idle time.

## `sixteen`

25 validators on 25 machines of 8 cores, with 480 blocks. Runs 4 to 6 had the 25 of 33 machines that had shown little steal, and runs 7 and 8 had new ones, as they came. From the third on, 4 GB of memory had been touched first.

| run | p50, s | p99, s | its thirds | the median machine's p99 | CPU-ms a block | median busy | steal: median, worst | broken |
|---|--:|--:|---|--:|--:|--:|--:|---|
| 1 | 0.29 | 2.90 | 1.75, 2.70, 6.22 | 0.67 | 18 | 33% | 5%, 39% | P2a, P2e, P5c |
| 2, with a profiler | 0.29 | 6.62 | 2.57, 6.85, 6.70 | 0.84 | 18 | 34% | 4%, 52% | P2a |
| 3 | 0.22 | 8.14 | 7.43, 8.27, 8.15 | 0.66 | 16 | 31% | 4%, 58% | P2a |
| 4 | 0.22 | 0.57 | 0.80, 0.50, 0.35 | 0.41 | 15 | 31% | 4%, 24% | |
| 5 | 0.28 | 2.08 | 0.59, 6.29, 2.07 | 0.49 | 15 | 30% | 4%, 50% | P2a, P2e, P5c |
| 6, with data in memory | 0.24 | 0.65 | 0.89, 0.61, 0.58 | 0.42 | 15 | 27% | 3%, 33% | |
| 7, of 404eff6c | 0.29 | 6.23 | 2.32, 6.51, 6.58 | 0.76 | 18 | 37% | 6%, 45% | P2a, P2e, P5c |
| 8, of 404eff6c | 0.27 | 1.72 | 0.97, 2.02, 1.75 | 0.58 | 17 | 37% | 6%, 29% | |

Every pair was delivered. The outside figure, 3 to 10%, mostly missed the 6 s of load.

**The network thread is no longer full.** It used 0.55 cores on the median machine, and the p50 has halved since wire version 3.

**A machine with 30 to 35% steal or more falls seconds behind,** and its socket often overflows. One machine of 25 has 4% of the pairs, and so decides the p99. Without their slowest machine, runs 3 to 6 take 0.68, 0.45, 0.51 and 0.47 s. So there is no margin even then. The median machine received 750 Mbit/s, and a few tunnels dropped 3 to 8%.

Three things are Swell's own:

- **A block can wait 6 s at every node.** That happened to one block each in runs 1 and 5. Both proposers had spent 2.34 blocks of their cap, and the block arrived when the cap's 6.2 s ended. The first proposer had no steal, and the second had 50%. In run 7 a third had spent as much, and its certificate took 6.7 s. The simulator shows the same after [a short outage](stranded-blocks-and-starved-nodes.md#a-short-outage-spends-the-cap); we did not see where these seeds were lost.
- **Starved nodes delay healthy ones.** Between the machines that kept up, the p99 was 0.71 s in run 1 and 1.48 s in run 2. For one block of run 2, eleven nodes had no chunk for 3.2 s.
- **A starved node catches up late.** In run 1, one finished 27 blocks from 3 to 5 s after the last publish, most of them 6.1 to 6.7 s after their own. We did not find the timer.

## Crowds

A third of the followers are behind NAT, all know only the same three of 100 validators, and 30% are killed at once under load. The scenarios are [two-thousand-followers](../scenarios/crowds/two-thousand-followers.toml), with 125 kB every 200 ms,
and [the one with full blocks](../scenarios/crowds/two-thousand-followers-and-full-blocks.toml) of 2 MB. Both have an eighth of the links. Each row is one run, and none broke a promise or left a pair undelivered.

| blocks | followers | machines × cores | validators' p50, p99 | followers' p50, p99, slowest | download | median busy; outside | steal: median, worst |
|---|--:|--:|--:|--:|--:|--:|--:|
| 150 of 125 kB | 400 | 25 × 8 | 0.23, 0.72 | 0.30, 0.98, 3.95 | 1.59 | 45%; not read | 11%, 65% |
| | 2,000 | 250 × 4 | 0.25, 0.39 | 0.33, 0.50, 1.86 | 1.59 | 53%; 50% | 13%, 66% |
| | none, with the same seed | 100 of the 250 | 0.22, 0.32 | | | 10% of all 250; not read | 3%, 51% |
| 8 of 2 MB | 2,000 | 250 × 4 | 1.41, 1.72 | 1.82, 2.23, 2.71 | 1.44 | 34%; not read | 10%, 61% |

**The crowd recovers at once.** With short slots, its p99 was 0.48 to 0.53 s in the four spans of 2 s before the kill, 0.59 s in the next, and 0.45 s in the one after. With full blocks, the one in flight took 2.45 s and the next 2.12 s, against 2.15 s before.
A follower's network thread used 0.11 cores with short slots, and no follower held over 63 MB.

**The validators were slower beside the crowd,** by 14% at the median and 23% at p99. They upload 3.35 blocks, not 1.92. But each also shared four cores with eight followers, and this pair of runs cannot tell the two causes apart.

**A full entry point gives wrong advice.** Followers logged about seven times each that "the node there does not know our key", and the entry points that they had "refused a key that is not in the roster". The network was public, and all found sources.

Not run: followers that withhold, the unscaled rates, and 10,000.

## The full size

Four validators shared each of 250 machines of 4 cores, which were the best of 256 by steal. `tidewater` had 8 blocks, and `full-links` 200.

| scenario | p50, s | p99, s | slowest | undelivered | download | CPU-ms a block | median busy; outside | steal: median, worst | broken |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| tidewater | 1.68 | 2.28 | 3.93 | 0 | 1.26 | 480 | 24%; not read | 6%, 57% | P2a |
| | 1.72 | 2.39 | 3.39 | 0 | 1.27 | 506 | 26%; 28% | 7%, 54% | P2a |
| tidewater-storm | 1.64 | 2.38 | 3.67 | 0 | 1.30 | 579 | 24%; 25% | 7%, 45% | P2a |
| | 1.47 | 2.10 | 3.32 | 0 | 1.32 | 579 | 23%; not read | 6%, 48% | P2a |
| full-links | 2.42 | never | never | 25% | 1.23 | 58 | 84%; 43% | 11%, 50% | P2a, P2b, P2e, P4, P5c, Load |
| the same, with a tick of 6 ms and a profiler | 1.29 | never | never | 3.2% | 1.27 | 47 | 77%; 28% | 8%, 53% | the same |
| the same among 500, with the usual tick | 0.31 | 0.97 | 5.25 | 0 | 1.20 | 37 | 49%; not read | 10%, 64% | Load |

**`tidewater` misses even at the machines without steal.** At the 66 to 84 machines with under 3% steal, a calm block from a proposer at 100 Mbps had a p99 of 1.73 to 1.82 s, and in a storm of 1.79 to 2.29 s. The worst of those had a proposer with 29% steal.
Nobody had such a block before 1.59 s. The rest of the miss is at the machines with much steal: a rebuild took 45 to 51 ms, and 270 to 295 ms at p99, which is twice the times on the earlier machines.

**`full-links` needs more CPU than these machines had, and Swell makes that worse.** The p50 was 0.6 s from the first blocks, and in the first run it rose to 9 s. In that run:

- The median node went from 222 links to 519, and a node made about 700 handshakes. So [the rule against dialling for a backlog](wire-3-on-machines.md#an-overload-made-every-node-dial-the-whole-set) is not enough.
- The median estimate of a downlink fell from 238 to 125 Mbps.
- A send carried two datagrams on average.

In the second run the network threads took 35% of the machines, and the tunnels 20%. No function stands out; the allocator has about 9% of a network thread, and copies 4%. Of the undelivered pairs, 83% and 61% are of the last 60 blocks, which had 6 to 12 s before the run ended.
Among 500 nobody collapsed. Five machines with 40 to 64% steal had 996 of the slowest 998 pairs, but the best machine's p99 was still 0.46 s, and the median's 0.59 s.

**Four proposers of 400 passed the cap.** Three sent 2.40, 2.42 and 2.69 blocks, of which 0.16 to 0.45 were upkeep. The fourth was measured at 5.8, and its own counters gave 2.51. The record of the 2.69 came 0.2 s late, so that window may have been too long. None was traced further.

## The machines, or the code?

400 validators ran on 100 machines of 4 cores, with three release builds in turn. Each group of three has one seed, and `tidewater` had 6 blocks.

| scenario | build | order | p50, s | p99, s | undelivered, of 79,800 | CPU-ms a block | median busy | steal: median, worst | broken, beside P2a and Load |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| full-links | cc0907cd, wire 3 | 1 | 0.43 | 3.46 | 92 | 38 | 76% | 11%, 54% | P2b, P2e, P5c |
| | 9ef0a9f2, wire 4 | 3 | 0.36 | 3.15 | 465 | 37 | 68% | 5%, 50% | P2b |
| | d85caf12, wire 5 | 2 | 0.43 | 3.90 | 178 | 36 | 71% | 8%, 50% | P2b |
| full-links | cc0907cd | 9 | 0.41 | 2.89 | 31 | 37 | 72% | 9%, 51% | P4 |
| | 9ef0a9f2 | 8 | 0.54 | never | 1,410 | 46 | 81% | 10%, 55% | P2b, P2e |
| | d85caf12 | 7 | 0.47 | 3.91 | 262 | 38 | 72% | 13%, 49% | |
| tidewater | cc0907cd | 5 | 1.61 | 2.40 | | 502 | 24% | 6%, 52% | |
| | 9ef0a9f2 | 6 | 1.57 | 2.11 | | 481 | 23% | 6%, 43% | |
| | d85caf12 | 4 | 1.63 | 2.31 | | 489 | 24% | 8%, 51% | |

The outside figure was 31%, 23% and 61% after the third, sixth and ninth runs.

**Wire version 3 took 1.77 s and 365 CPU-ms on its own machines, and takes 2.40 s and 502 here.** So the machines explain the step back. One or two runs show no order among the three builds.
That also means that two redesigns show no gain here, in time or in CPU. We did not compare them among 1,000, so the collapse at that size may still be partly the new code's.

## Real power cuts

Six production validators ran on six machines of 2 cores, with three proposers in each slot of 500 ms. A seventh ran [bench/power_cuts.py](../bench/power_cuts.py), [as before](wire-3-on-machines.md#real-power-cuts).
Its blocks now have 100 bytes to 1.5 MB, and two thirds are of 64 KiB or less, which the disk may [store as their own bytes](short-blocks-on-disk.md). Each run had one network, with both guard files on the disk that was cut.
After most cuts, nodes first ran for 2 s with no peer, and were asked for what they had confirmed. After the last they were asked for all of it. Outside, the median machine was 15 to 22% busy.

| slots; guard | disks | cuts of a machine | confirmations | lost | signed turns | other bytes refused | signed twice |
|---|---|--:|--:|--:|--:|--:|--:|
| by the clock; `peers` | three were refused `O_DIRECT` | 60, of one, two, three or all | 5,554 | 0 | 627 | 4,944 | 0 |
| told; `local` | all were, and three had 300 operations a second | 69, of three or all | 3,226 | 0 | 287 | 6,315 | 0 |
| told; `peers`; a debug build of 39a0dbd9, after the later mends | all were | 51, of three or all | 3,340 | 0 | 309 | 4,627 | 0 |
| the same, with a release build of 404eff6c | all were | 66, of three or all | 3,534 | 0 | 339 | 3,886 | 0 |
| the control: told; `local` | syncs do nothing | 12, of all | 942 | all 1,526 reads failed | 81 | 1,000 | 15 |

Against the promises:

| promise | the record | |
|---|---|---|
| 1, never wrong | 38,210 gets and reads returned a block, and each had the bytes that were sent | held |
| 5, custody | a node with no peer listed every chunk that it had confirmed, and returned the block, in 36,773 reads | held |
| 6, one signature | no turn has two roots in the answers or the events, and nobody reported an equivocation | held |
| 2, on time | every get that did not break off returned its block; the script times nothing | in part |
| 3 and 4 | | not exercised |

The control was judged before its last pass of reads. The disks are virtual, and tear no page. The machines kept their boot ids, so no start waited for the grants that follow a reboot.

## Our mistakes

- A race in our own script stopped a series of runs after the first, and 250 machines stood idle for about three minutes.
- The older builds were begun only when the full size had missed, and were not ready in time. Build the comparison first.
- `swell check` crashed on a run with more machines than nodes. That is mended.
