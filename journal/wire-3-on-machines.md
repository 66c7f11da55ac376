# Wire version 3 on separate machines

## The questions

One machine of 32 cores is saturated by about 250 validators, or by 12 at `fast-chain`'s rate, and it can only imitate a power cut. That leaves four questions.

| question | the smallest cluster that answers it |
|---|---|
| Do 1,000 validators get 16 MB within 1.75 s, calm and in a storm? Wire version 2 took 1.93 and 1.82 s | 125 machines of 8 cores, for a few minutes, after a rehearsal on 12 |
| Does `full-links` hold at 1,000 validators, also with a crash at its peak? | the same |
| At what size do `fast-chain` and `sixteen` hold? | the 12, once we know what their network carries; and one quiet machine of 32 cores |
| Does a real power cut lose anything confirmed, or cause a second signature, in disk format 4? | five small machines, and one for the clients |
| Added after the first full-size run: does an overloaded large set recover sooner if it dials nobody for its backlog? The simulator charges nothing for handshakes | 400 validators on 36 machines of 8 cores |

## The machines

All were virtual, with EPYC processors and an MTU of 1,500. Caps, the world's delays and the storm's loss were emulated in each process, as in [the first run at full size](full-size.md).
We could not choose the processor, and the hosts took 20 to 40% of the CPU from a few machines of every large cluster (*steal*).

Packets cross through a tunnel on each machine, and **a machine carries about 1 Gbit/s each way.** Twelve machines of 8 cores sent plain UDP to each other:

| offered, Mbit/s | datagrams in a send | received | cores used |
|--:|--:|--:|--:|
| 1,000 | 1 | 864 to 904 | 2.4 to 5.4 |
| 1,000 | 8 | 943 to 990 | 1.6 to 5.5 |
| 2,000 | 8 | 1,001 to 1,241 | 2.0 to 5.8 |
| 8,000 | 40 | 1,051 to 1,319 | 2.4 to 5.7 |

Eight validators have links of 2 Gbit/s between them, and need 750 Mbit/s on average for `full-links`. One needs as much for `fast-chain` or `sixteen`.

## Runs before the final code

Each is one run. The code is d69a5111 in the first seven rows, and between that and the final code in the others.

| scenario | validators | machines × cores | blocks | p50, s | p99, s | |
|---|--:|--:|--:|--:|--:|---|
| tidewater | 96 | 12 × 8 | 5 | 1.55 | 1.71 | |
| tidewater-storm | 96 | 12 × 8 | 4 | 1.16 | 1.80 | |
| full-links | 96 | 12 × 8 | 150 | 0.27 | 0.45 | thirds of 0.37, 0.45 and 0.50; one machine with 28% steal had 103 of the slowest 143 pairs |
| fast-chain | 12 | 12 × 8 | 30 | 0.32 | 0.45 | |
| tidewater | 1,000 | 125 × 8 | 8 | 1.75 | **2.45** | no GFNI; the median tunnel dropped 8% |
| tidewater-storm | 1,000 | 125 × 8 | 7 | 1.75 | **2.11** | the same machines |
| full-links | 1,000 | 125 × 8 | 120 | **never** | **never** | the same; see below |
| tidewater | 1,000 | 250 × 4 | 7 | 1.62 | 1.86 | no LTO; nine tunnels in ten dropped nothing |
| full-links | 1,000 | 250 × 4 | 100 | 0.34 to 0.55 | 0.5 to 3.4 | no LTO; by groups of five blocks. Two starved machines fell out |
| the same, with a tick of 6 ms | 1,000 | 250 × 4 | 100 | 0.37 to 0.57 | 0.6 to 1.9 | 40 CPU-ms a block, not 49, and no machine fell out |
| tidewater | 96 | 24 × 4 | 5 | 1.55 | 1.75 | a rebuild takes 24 ms |
| the same, with no LTO | 96 | 24 × 4 | 5 | 1.58 | 1.83 | 61 ms |
| the same, with LTO and a tick of 4 ms | 96 | 24 × 4 | 5 | 1.55 | 1.71 | there was also less steal |
| fast-chain | 24 | 24 × 4 | 30 | 0.32 | 0.59 | |
| sixteen | 24 | 24 × 4 | 480 | 0.50 | **6.4** | most nodes used 1.0 to 1.2 cores, so probably all of their network thread |
| sixteen, at d69a5111 | 16; 28 | 1 × 32 | 480 | 0.22; 1.5 | 0.44; **5.5** | data in memory; 28 saturate the machine |

**Our mistakes.** The runs on 250 machines used an incremental build without LTO, in which the codec's iterators are not inlined. We also failed to copy the first machine's part of those histories,
so their figures lack its four validators and two blocks, and `swell check` could not judge them. It showed one proposer at 6.1 blocks, whose own counters disagreed with its link's; the checker then charges all that the node relayed too. That was not traced.

The same cores do better as 250 machines than as 125, which halves each tunnel's load. But the processors differed too, so these runs do not separate the two.

## The final code

These are all the timed runs of cc0907cd, a release build, with seeds from 62001. All clusters together took 570 core-hours.

| scenario | validators | machines × cores | p50, s | p99, s | its thirds | slowest | download | CPU-ms a block |
|---|--:|--:|--:|--:|---|--:|--:|--:|
| tidewater | 1,000 | 250 × 4 | 1.47 | **1.77** | 1.74, 1.79, 1.73 | 2.39 | 1.26 | 365 |
| | 1,000 | 250 × 4 | 1.52 | 1.74 | 1.70, 1.76, 1.77 | 2.30 | 1.25 | 362 |
| tidewater-storm | 1,000 | 250 × 4 | 1.57 | **1.83** | 1.80, 1.76, 1.86 | 2.12 | 1.27 | 416 |
| | 1,000 | 250 × 4 | 1.57 | **1.83** | 1.84, 1.84, 1.82 | **never** | 1.28 | 438 |
| full-links | 1,000 | 250 × 4 | 0.37 | 0.63 | **0.66, 0.62, 0.54** | 2.68 | **just over 1.20** | 30 |
| | 100 | 25 × 8 | 0.23 | 0.35 | 0.34, 0.36, 0.34 | 0.41 | 1.16 | 26 |
| a-crash-at-peak | 1,000 | 250 × 4 | 0.36 | 0.77; later **0.58** | 0.77, 0.81, 0.59 | **2.30** | 1.23 | 36 |
| | 100 | 25 × 8 | 0.25 | 0.55; later 0.36 | 0.53, 0.60, 0.36 | 0.89 | 1.18 | 32 |
| fast-chain | 12 | 12 × 8 | 0.30 | 0.45 | **0.45**, 0.42, 0.43 | 0.45 | 1.20 | 156 |
| | 25 | 25 × 8 | 0.40 | 1.08 | **0.67, 1.13, 0.66** | 1.27 | 1.18 | 177 |
| sixteen | 16 | 16 × 8 | 0.27 | 6.9 | **6.1, 6.9, 7.2** | 7.7 | 1.19 | 18 |
| | 25 | 25 × 8 | 0.56 | 6.7 | **2.5, 7.2, 6.4** | 7.9 | **1.32** | 21 |
| sixteen, with data in memory | 16 | 1 × 32 | 0.18 | 0.34 | 0.36, 0.31, 0.30 | 0.46 | 1.11 | 16 |
| | 16 | 1 × 32 | 0.18 | 0.30 | 0.30, 0.31, 0.30 | 0.43 | 1.11 | 15 |
| | 20 | 1 × 32 | 0.20 | 0.32 | 0.28, 0.29, 0.33 | 0.44 | 1.12 | 15 |
| | 24 | 1 × 32 | 0.18 | 0.31 | 0.29, 0.31, 0.32 | 0.44 | 1.13 | 14 |

**The full size is bound by proposers at 100 Mbps.** Their blocks have a p50 of 1.61 to 1.74 s in the calm, and 1.68 to 1.78 s in a storm. So the storm's miss is not that of a few starved machines: the median machine's own p99 is 1.78 to 1.80 s.
The first chunk takes 0.1 s. A rebuild takes 25 ms, and 120 to 160 ms at p99; a machine's four validators often rebuild together.

**Two pairs were undelivered,** both of the second storm's last block. Their machine had over 80% steal from then until the run ended, 7 s later. Both nodes answered "overloaded", which the checker counts against promise 2.

**`full-links` at 1,000 builds no backlog, and misses its limit.** Six machines with 27 to 41% steal had two thirds of the slowest hundredth of pairs. But the best machine's p99 was still 0.49 s, with the median machine 62% busy.
The simulator gives 0.37 s. We did not try more cores, so the machines' share of that difference is not known.

**`fast-chain` is at the tunnels' limit.** At 25 validators the median tunnel dropped 1% of its packets, and the worst 11%. These machines cannot say at what size it holds.

**`sixteen` looks like Swell's own limit.** The median tunnel dropped nothing, and at 25 every node used 0.9 to 1.3 of its machine's 8 cores. We take that for a full network thread, and did not profile it.
In a testnet that thread also emulates the link and has no helpers. A node with steal falls seconds behind, and at 16 one certificate took 6.4 s. On one machine, where packets cost less, the scenario holds at 24, which is the most that we tried.

## Real power cuts

Six production validators ran on six machines, with three proposers in each slot of 500 ms. A seventh machine ran [bench/power_cuts.py](../bench/power_cuts.py), which publishes, streams and supplies, and keeps offering other bytes for recent turns.
A cut kills the processes and drops unsynced writes. After some cuts, and at the end, nodes started with no peer, and were asked for all that they had confirmed.
This kind of cut keeps direct writes, so half of the validators were refused `O_DIRECT`, and all of them in the last run. The control is a network whose `fsync` and `fdatasync` do nothing.

| code | cuts of a machine | | confirmations | lost | signed turns | signed twice | the control |
|---|--:|---|--:|--:|--:|--:|---|
| d69a5111 | 49 | of one, two, three or all; twice with slow disks | 9,991 | 0 | 1,051 | 0 | 52 reads failed |
| e2337307 | 111 | at random, every 6 s | 6,636 | 0 | 622 | 0 | 128 failed |
| cc0907cd | 49 | as in the first run | 11,362 | 0 | 1,214 | 0 | 5 failed |
| cc0907cd | 30 | of all, five times | 2,174 | 0 | 233 | 0 | all 3,738 failed, and 18 turns were signed twice |

**The first three runs were weak.** Each had three networks on the same disks: one by the clock, one with told slots, and the control. One network's syncs probably saved the others' data, since the control lost so little.
The last run therefore had one network, and its control ran afterwards. That control was stopped before it had been read to the end.

In the first run, a race in our script left some nodes down until the next cut. The disks are virtual, and tear no page.

## An overload made every node dial the whole set

The 125 machines carried less than `full-links` offers, so a backlog grew from the first second. Swell then made it worse. The median node had up to 629 links, where it had 149 in `tidewater`, and handshakes and other QUIC traffic took 9.5% of all bytes.
63% of the pairs were undelivered when the run ended. Six of 120 proposers were measured at 2.40 to 2.44 blocks. We suspect upkeep that a starved node sent after the harness's call and before its own publish began, and did not trace it.

A client's search opens for a live block after 3 s, in case only a stranger holds it. In a backlog no link has the block whole, so the search dials a twentieth of the set at each tick.
It slows down for a root that most contacts seek too, but with dozens of such roots each is asked of too few.

**The rule now:** in a set above 128 with three incomplete live blocks, a search dials nobody for one that has gained a chunk within 1.5 s, or waits its turn.

| one run each | before | after |
|---|--:|--:|
| simulated, 260 validators at 147% for 5 s: the most links of the mean node | 258 | 192 |
| p50; p99; slowest, s | 4.2; 7.4; 8.6 | 4.1; 8.0; 8.3 |
| real, 400 validators with `full-links` on 36 × 8 cores, which cannot carry it: p50, s | 9.6 | 4.3 |
| pairs that had not come when the retention of 10 s ended | 44% | 8% |
| CPU-ms for a node and a block | 140 | 110 |
| the most links of the median node | 391 | 326 |

The simulator shows no gain in time, since it charges no CPU for links. Nodes still gain many links in an overload, from the live path's own dials.

The first version applied to a single late block too. `attacks/a-lone-asker-among-leeches` then took 13.2 s, where 12 are promised; other seeds of it do so anyway, as a known issue.
One late block causes only one round of dials, so we left that case as it was.

## A clock that fell to zero

A machine that was still in one run asked machine 0 for the time, and machine 0 had begun the next. The part then ended at time zero, and the checker demands nothing after the first end.
A question for the time now names its run, and `swell check` refuses a part that ends over a second before the plan does.
