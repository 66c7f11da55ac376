# Overload on separate machines

## The questions

One machine of 32 cores is saturated by about 250 nodes, and has neither the steal nor the 16 lanes of [the runs that collapsed](wire-5-on-machines.md#the-full-size).

| question | the smallest cluster that answers it |
|---|---|
| Do the changes against overload hold where machines differ in steal, and nodes have hundreds of links? What is left to mend? | 400 validators on 100 machines of 4 cores, where `full-links` left pairs undelivered in every run |
| Does every accepted block of `full-links` come among 1,000, with bounded links? | 250 machines of 4 cores |
| Do `tidewater` and its storm take under 2 s over all pairs, and where does the time go now? | the same |
| What breaks next, with 2,000 validators or sixteen proposers? | the same machines, while they are there |

## The answers

| | must | 2fc3de4f | now | |
|---|--:|--:|--:|---|
| `tidewater` among 1,000, over all pairs | 2.0 | 2.15; 2.38 on these machines | 1.89 | met, in one run |
| its storm | 2.0 | 2.19, on other machines | 1.83 | met, in one run |
| `full-links` among 1,000: pairs that had not come | 0 | 0.45% | **0.81, 0.82%** | **missed.** They are at starved machines |
| the most links of a sampled node, before and after | bounded | 254, then 558 | 379, then 420 | met |

[Where the time goes](where-the-time-goes-after-overload.md) has the phases of the first two.

## Method

Four validators shared each virtual machine of 4 cores. Tunnels used the same cores, and caps, delays and loss were emulated in each process. No machine was left out, and `swell check` judged every history. No run had a wrong byte.
The 100 machines had AVX2, and the 250 also GFNI. *Steal* is the share of a machine's time that its host withheld. The three clusters took 410 core-hours.

*Now* is ac72d17b, in a release build. All its runs but the second of `full-links` also had [the patch that lost](#a-rule-that-gained-nothing), which acts only on a node that is behind for lack of CPU.

## Among 400: the first rules cost more than they saved

The first merge, 9fbc854b, was worse than the release on machines that were only 60% busy.

| `full-links`, seed 92001 | p50 | p99 | p99 at 100 Mbps | slowest |
|---|--:|--:|--:|--:|
| 2fc3de4f | 0.36 | 0.59 | 0.71 | 1.5 |
| 9fbc854b, without LTO | 0.45 | 1.20 | 2.44 | 5.0 |

Ordinary queueing for a core looked like a shortage. The tick grew, the pacer sent bursts of 60 ms, and the queue of a nearly full link was taken for the socket's. All three rules now wait for packets that really queue, or for much longer waits.
One machine with 5 to 8 cores for 32 nodes had not shown this: there the same rules only helped.

A second cluster had one machine that was too slow for its four nodes. It shows what each rule gains there. The build is 71a526d4 with the budget's mend, and each row is one run of 120 blocks, in this order.

| | pairs that had not come | p50 | p99 at machines with under 3% steal |
|---|--:|--:|--:|
| all rules, on cold machines | 1 | 0.55 | 0.89 |
| no longer tick | 112 | 0.39 | 1.13 |
| no least quotas | 99 | 0.40 | 0.93 |
| no budget for repair, and no windows by time | 271 | 0.40 | 3.04 |
| none of the three | 766, with a refused block | 0.38 | 0.62 |
| the longer tick from a waiting of 0.35, not 0.15 | 163 | 0.41 | 1.46 |
| aa34c246, before all of this | 1,163, with two refused blocks | 0.37 | 0.66 |

## Among 1,000: no collapse, and starved machines fall behind

`full-links` ran with seed 93003 and a tail of 12 s, twice the scenario's. No publish was refused. The median machine was 58% busy, and the worst had 49 to 54% steal.

| | now | now, without the patch | 2fc3de4f |
|---|--:|--:|--:|
| p50; p99 of all 199,800 pairs | 0.61; 11.2 | 0.59; 10.7 | 0.48; 4.6 |
| late; had not come | 9,101; 1,617 | 8,570; 1,645 | 5,410; 901 |
| steal under 3%: pairs, p99, late | 101,484, 1.20, 0 | 97,501, 1.25, 10 | 109,492, 2.36, 1,096 |
| 3 to 20% | 90,317, 7.5, 4,198 | 92,709, 4.9, 3,967 | 83,916, 6.4, 2,540 |
| 20 to 35% | 3,200, 9.2, 1,060 | 4,791, 6.7, 516 | 3,193, 2.4, 58 |
| over 35% | 4,799, never, 3,843 | 4,799, never, 4,077 | 3,199, never, 1,716 |
| blocks that took over 2 s at the median node | 0 | not counted | 2 |
| the median node's links, before and after | 302, 331 | 301, 331 | 223, 271 |
| proposers over the cap; the most, in blocks | 4; 2.41 | 4; not read | 4; 2.58, and 3.08 with counters that disagreed |
| gets refused without cause, or not answered | 119 | 93 | 33 |
| CPU-ms a node and block | 44 | 44 | 43 |

**These machines were better than those on which the release collapsed, and it did not collapse here.** So this run cannot show that the collapse is gone. It shows a trade:

- **Healthy machines no longer suffer from starved ones.** The release's starved proposers made two blocks late everywhere, and its links began to double.
- **Starved machines do worse than with the release,** and so does the median, by 0.12 s. Over all pairs the release is ahead.

**What stands in the way.** Four nodes need 1.8 cores, and the tunnels half as much again. With half of the time stolen, a machine has 2: it was idle for 2 to 3% of the time. No protocol gives it every block in time.
A few such machines in 250 do not make the set refuse blocks, and should not. They must catch up afterwards, and 12 s were too few: some were still at full load at the end.
Why they take longer than with the release was not traced. Three causes are likely. Their budget for repair is at its floor. Providers retire a block after 4 s, and what a window kept back must then be asked for by name. And each node has 80 more links, [to its voters](what-the-claims-and-terms-cost.md).

The four proposers passed the cap by 0.03 to 0.36%. [The transport sends without asking](bugs/bug-M121-pieces-ignore-the-transports-debt.md), also once the allowance is spent, which would explain it. That was not traced.

### A rule that gained nothing

With four threads on four cores, the waiting probably never reaches the share at which [the tick grows](starved-cores.md). So we let any waiting count at a node that is behind. The first two columns above show no gain. It is [a patch](../bench/experiments/short-cpu/crowded-while-behind.patch).

## What breaks next

**2,000 validators,** eight to a machine, with 4 blocks of 16 MB: a p50 of 1.97 s, a p99 of 3.37 s, and every pair delivered. At machines with under 3% steal the p99 was 2.21 s. A node took 630 CPU-ms for a block, so eight need 5 of the 6 core-seconds in which it moves.

**Sixteen proposers** among 25 validators offer 80 MB/s. Each node had a machine of 4 cores, where the target has 8. Ten groups of machines ran at once, so a pair shares its seed and not its machines.

| seed | now: p50, p99, had not come | worst steal | 2fc3de4f | worst steal |
|---|---|--:|---|--:|
| 93010 | 0.66, 2.2, 0 | 23% | 0.94, 7.1, 0 | 37% |
| 93011 | 0.66, never, 348 | 55% | 0.37, 5.0, 0 | 7% |
| 93012 | 1.57, 10.6, 68 | 37% | 0.79, never, 416 | 54% |
| 93013 | 0.74, 7.3, 0 | 10% | 0.77, 11.0, 84 | 50% |
| 93014 | 1.16, 6.6, 0 | 26% | 0.56, 7.1, 0 | 43% |

Neither build carries that within 2 s. Certificates now came within 5 s in all five runs; the release's did in one.
