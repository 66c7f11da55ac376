# The highest load on a starved core

**The problem.** [Beside its rivals](rivals-beside-wire-5.md), Swell did worst whenever the machine ran short of CPU. That was seen by accident, and nothing could repeat it.
The goal was to carry the most within 2 s on starved cores, and the aim was twice the best rival.

**That goal is missed.** Swell carries over twice Turbine's load, and 1.4 to 2 times that of commonware as shipped, with even blocks. commonware with less parity carries more than Swell.
**The changes below did not raise the highest load by a step of the search.** They make a node cheaper below that load. 0.2.0 was not the worst in this setting either.

## The comparison

[The README](../bench/peers/README.md#starved-cores) has the method, and says what each system does that the others do not. Twelve hosts share one core of an EPYC virtual machine.
Compilers kept the machine's other cores full, so like runs differ by a tenth in CPU. The search's steps are 19%. [The table's runs](../bench/peers/starved.jsonl) are recorded.

| MB/s carried, for seeds 21, 22 and 23 | even blocks | uneven blocks | CPU-ms a MB, even |
|---|---|---|--:|
| Swell 55d4e038, **without LTO** | 5.7, 5.7\*, 5.7 | 2.8\*, 3.4, under 3.4 | 15 to 16 |
| Swell 0.2.0, with thin LTO like the rivals | 6.7, 6.7 | 4.8\*, 4.0\* or more | 14 |
| Turbine, without repair | 2.0, 2.4, 2.4\* | 1.7, 1.2 | 38 to 47 |
| commonware, as shipped | 3.4\*, 3.4\*, 4.0\* | 2.8\*, 3.4\* | 23 to 24 |
| commonware in slices, 8 of 12 shards needed | 8.0\*, 6.7\*, 8.0\* | 5.7\*, 5.7\*, 5.7\* | 12 to 14 |
| commonware unsliced, 11 of 12 needed | 9.5\*, 9.5\*, 9.5\* | 6.7\*, 8.0\*, 6.7\* | 9.5 |

[Like builds on a quiet machine](short-cpu-beside-the-release.md) later put the new code level or ahead. **Here 55d4e038 is behind 0.2.0, and how much of that is the build is not known.** There was no time for a build with LTO, and the lab's wrappers were compiled with less optimisation too.
aa34c246, which has none of these changes and no LTO either, carried 5.7 and 4.8 MB/s on seed 11. Beside 55d4e038 both failed at 6.7 MB/s, and with uneven blocks at 4.0 (worst thirds of 3.7 s and 2.7 s).
But on seed 21 it carried those uneven blocks (1.7 s), and 55d4e038 did not (2.2 s).
Once the machine was quieter, that case ran twice more, side by side: 1.32 and 1.28 s for aa34c246, and 1.19 and 1.38 s for 55d4e038. So the two are level, and the table's uneven figures for 55d4e038 are partly noise.
At 0.5 MB/s, one such pair had medians of 0.145 and 0.159 s, and worst thirds of 0.28 and 0.35.
Turbine's faster pace was tried with uneven blocks on seed 21 only.

A star means that the delay line was over 5 ms late at its p99. The rivals ran in the half hour before the two builds of Swell, which ran side by side on two cores and swapped those.
Six runs of seed 23 were dropped, since a compiler had shared their core. A cell with two figures lacks that seed.

## Where the time goes

These are shares of the core at 5.7 MB/s, from `perf` with frame pointers and no LTO, with the data in memory. The core was full, at about 16 ms for each MB delivered.

| | % | ms a MB | needed by any node that does Swell's job |
|---|--:|--:|---|
| the kernel: sending, of which the hub's forwarding is half; receiving | 19; 8 | 4.3 | yes, on these links, which have no offloads |
| cipher and hash | 7 | 1.1 | yes |
| rebuilding and coding | 8 | 1.3 | yes |
| the store | 8 | 1.3 | yes |
| HTTP | 6.5 | 1.0 | unless the chain embeds the node |
| the protocol: choosing packets; inputs; timers | 5; 8; 6 | 3.1 | no |
| the rest of the transport and the driver | 24 | 3.9 | no |

**The roofline is about 9 ms a MB, or 10 MB/s.** commonware with 11 of 12 shards needed takes 9.5 ms in all, since it neither stores nor serves, and decodes next to nothing.
So even a Swell with no protocol would only draw level with it, and twice its load would need 4.7 ms, which is what the kernel alone takes. The rest is flat: no function of ours but the cipher, the hash and the code has 0.5%.
A node among 153 played peers had the same flat profile, at 14.6 ms a MB. There QUIC's work for lone packets was 6%.

## What each change gains

A gain is of two networks that ran at once on the same two cores, with the rule forced on in one. Each is a single pair of runs, so a few percent are noise.

| change | ms a MB, without and with | |
|---|---|---|
| a tick of 25 ms, and the least quota | 25.8, 18.4 | at 3.4 MB/s, where the cores had room. The download fell from 2.1 blocks to 1.2, and the median rose from 0.20 s to 0.40 |
| a tick of 60 ms, not 25 | 20.2, 18.1 | the median rose by 0.28 s. The longest tick is 40 ms, since a lane is written off after 80 |
| 512 packets are taken in before sending, not 128 | 20.6, 19.0 | turns fell by 38%, and sends by 16% |
| no helper threads | 17.5, 16.4 | a long tick otherwise looks like a backlog, and wakes them |

The quota was not measured apart from the tick. **On a full core these gains shrink,** because waiting for the core already makes turns rare, and a backlog already has the least quota.
At 6.2 MB/s, the build with all four had worst thirds of 1.5 and 3.9 s and lost nothing. The build without them had 1.8 s, and left 118 of 396 pairs undelivered in the other run.

All four now bind only on full cores ([`crowding.rs`](../crates/node/src/driver/crowding.rs), and `Cpu::is_costly`). The first thresholds were far lower, and [that slowed a set with room to spare](bugs/bug-M140-long-ticks-on-cores-that-were-not-full.md).
The thread sleeps where it would have waited, which halved its measured demand on a full core. So the lengthened tick counts in the load that the protocol is told.

## What did not help

| tried | ms a MB, without and with | |
|---|---|---|
| errands wait for the end of a long tick | 23.7, 23.5 | a fifth fewer turns, but such turns are short. The median rose by 0.1 s |
| lone packets take the bypass, and its confirmation lasts 1 s | 22.0, 21.9 | |
| mimalloc | 15.1, 16.4 | |
| huge pages for every heap | 17.3, 16.8 | within the noise, and [clearing them stalls a node](few-and-cheap-turns.md#what-did-not-help) |
| More lifts no quota of seeds on a loaded CPU | | a simulated proposer sent 2.2 blocks at the start of a shortage. No gain showed on real nodes, and a lone starved proposer's receivers are truly short. Undone |
| charging TCP's work in the kernel to the hosts | | not built. It runs partly on the delay line's core, but that took 9 to 10.6 µs a packet for TCP, and 8.1 to 9 for Swell |

Data on a disk took 13.9 and 14.5 ms a MB, and in memory 15.5 and 17.8, on separate cores. Direct writes spare the node a copy and its pages, and the disk's own threads run on other cores. The comparison uses a disk, as a validator does.

## What is left

- **A full machine with few threads.** Four nodes on four cores seldom wait 65% of the time, so they keep short ticks. With the first thresholds such a machine lost 1 pair, and without the long tick 112, in one run each. The onset should also follow from blocks that queue for the CPU.
- **The compiler.** The package's fat LTO saves 6 to 8% over thin, and a profile [9 to 17%](a-flat-profile.md). Neither build was compared here.
- **A block's fixed cost.** One of 100 kB takes 14 ms at each node, in 100 sends. So 48 hosts on one core collapsed at 0.4 MB/s, before these changes. The rivals were not run at that size.
- **The first second of a load,** in which blocks still have no quota and cost up to twice as much. The rivals get a round of blocks off the clock, and Swell does not.
