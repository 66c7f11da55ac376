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

## An overload made every node dial the whole set

The 125 machines carried less than `full-links` offers, so a backlog grew from the first second. Swell then made it worse. The median node went from 149 links to 629, and handshakes and other QUIC traffic took 9.5% of all bytes.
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
