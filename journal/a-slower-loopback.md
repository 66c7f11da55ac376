# A slower loopback, and a tick that the paths hide

**The problem.** [Few and cheap turns](few-and-cheap-turns.md) left four nodes on loopback 8 or 9% slower than 9ef0a9f2, for no known reason, and no target for CPU met.
**Most of that loss is won back, and `full-links` takes 0.81 of its CPU. Still no target is met.**

Profiles are of release builds with frame pointers, on six cores of a virtual EPYC whose load average was 200 to 500. A wake-up took milliseconds there.
So those runs show counts and shares of CPU, and say little of time. **No change below was timed by itself:** the shares are what the profile gave to the code that it removes.

## The loss

Two pairs of runs with blocks of 100 kB repeated it: 0.074 and 0.065 Gbit/s against 0.062 and 0.058. With slots by the clock, the simulator gives both builds the same messages and times on a local network.

| median ms | 9ef0a9f2 | then | cause | now |
|---|---|---|---|---|
| from the upload to the signature | 3.9, 4.5 | 6.5, 7.1 | the second guard file started and joined a thread for each block | it keeps one thread |
| from the first chunk to the last | 3.5, 4.0 | 4.5, 5.0 | a short block was rebuilt in mid-turn, before the node had copied its own seeds to its lane-mates | the rebuild follows the turn's sending |

**A third cause stays.** This benchmark tells each slot, and a node then [asks its voters to confirm their grants](../crates/signing/src/grants/pause.rs) in nearly every slot, so that a paused machine cannot sign.
By its count, that is the 20 more control packets for each block, which make 22% more system calls for sending. A publish that must wait for the answers sleeps for a millisecond at least; how often was not counted.

The rebuild in mid-turn also went by the turn's clock, so events and `explain` gave it 0 ms. The feed's thread takes 2% of the CPU, and is on no block's path. It was left alone.

**Estimates that stay low are not new,** and cost time in both builds. In three of seven runs one downlink stayed near 300 Mbps, where the paced trains of three helpers end, for lack of a good burst.
Real traffic raised an estimate only by 3.6 MB within 16 ms, which a link that is offered under 1.8 Gbit/s never brings. Now a pause of 2 ms ends a reading, and 500 kB suffice. That still applies only on a fast local network, to a link that has never been full.
It also needs a driver that measures its CPU. The simulator's clock moves in steps of 2 ms, and the finer reading moved the times of `faults/lagging-member` by one step. So simulations do not cover it.

## Where `full-links` spends its CPU

These are shares of a node's total, among 12 validators.

| | % |
|---|--:|
| choosing and counting packets; taking them in; the protocol's timers | 6; 8; 3 |
| sealing, opening and hashing | 5 |
| the kernel's UDP; the emulated link | 9; 4 |
| QUIC, for lone packets | 3 |
| the allocator | 5 |
| coding; faults in its new memory | 9; 3 |
| saving, of which the kernel's finding of pages in `/dev/shm` is half | 11 |
| HTTP | 7 |
| switching threads | 6 |

No function of ours has 1%. The largest are `memmove`, and the kernel's clearing of pages and switching of threads.

## The other changes

| change | what it removes |
|---|---|
| from 5 to 10% of a core on, the tick grows to 1/24 of the median round trip, and 6 ms at most | two turns in three. A fixed tick of 6 ms had saved 24% of the network thread in `full-links`, for 10 ms |
| the disk's news waits for the tick's end, except for reads | a wake-up for each save |
| a pipe wakes the network thread, and not a Unix socket | part of 1.9% on loopback |
| new coding memory is faulted in by one call | part of 3%, while a node's cache of blocks fills |

The tick goes by the round trip, and not by the load alone, since 6 ms on each hop would double a block's time within one region. It does not grow under 5%, where sparse traffic has few wake-ups to merge.
The driver had two meters of its CPU, and now has one.

## A claim that starved subscribers

[Among 150 played peers](one-node-among-150.md), a node whose CPU limited its claim sent half of its subscribers nothing until they asked. It reckoned its room for subscribers from that claim, though the limit is meant only for others.
The room now goes by the link. A unit test shows that; the benchmark was not run again.

## Results

Release builds of 9ef0a9f2 and 7f5dd167 took three turns each on a quiet 32-core EPYC. [The figures of wire version 5](figures-of-wire-version-5.md#cpu-at-7f5dd167) have every run. The earlier ratios are of another machine, and other work lies between the two commits.

| ratio to 9ef0a9f2 | 97ba9d5c | 7f5dd167 | target |
|---|--:|--:|--:|
| CPU in `full-links`; `tidewater`; `small-blocks` | 0.96; 0.95; 0.85 | 0.81; 1.02; 0.87 | 0.6; 0.65; 0.5 |
| the busiest thread in `sixteen` | 0.67 | 0.64 | 0.5 |
| Gbit/s with 16 MB; 1 MB; 100 kB | 0.92; 0.91; 0.91 | 0.99; 0.97; 1.00 | 1.3; 1.5; 2 |

- **The tick gains only in `full-links`:** 58 wake-ups a block became 37, and the median rose by 9 ms. `tidewater` had 6 ms already, and `small-blocks` stays under 5% of a core.
  In `sixteen` the busiest thread still takes 0.38 cores, as at 97ba9d5c, and the median is 20 ms later than at 9ef0a9f2.
- **A publish is still slower,** from its upload to its signature: 2.5 ms against 2.3 at 100 kB, 6.0 against 5.4 at 1 MB, and 15.1 against 13.5 at 16 MB. We have not traced the rest.
- **The estimates did not bound 1 MB,** as the last entry had guessed. Its chunks take 5.0 ms against 4.9. The finer reading does lift a stuck downlink: in one run, from 300 to 1,169 Mbps in six blocks.
- **A wrong guess about `brief-storm`.** In 7f5dd167 a block near its deadline hardly lengthened the tick. That made 1,530 wake-ups a block against 960, and took a quarter more CPU, for a p99 of 2.02 to 2.04 s against 2.01. It was taken out again.

**An overload.** Sixteen nodes shared six cores of that machine, of which one node had two, and all proposed 1 MB. Each run measured 6 or 8 s, after 2 s of the same load. Four such networks ran at once.

| offered, MB/s | 16 | 18 | 20 | 23 | 25 | 28 | 31 | 33 | 36 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99, s | 0.53 | 1.38 | 1.43 | 1.00 | 1.20 | 1.26 | 1.35 | 1.91 | 80 of 224 blocks failed |
| advice at the end, kB a block | 904 | 798 | 747 | 666 | 600 | 596 | 94 | 73 | 172 |

Up to 28 MB/s the advice stays at 14 to 16 MB/s, which is right. Offered 48, 64 and 48 MB/s, a chain that heeded it got 6.1, 5.3 and 5.0, at p99s of 0.85, 1.91 and 1.86 s. **The target is 60% of the most, within 1 s.**
The first slots' backlog may hold the advice down, or the claim may have reached its floor of 5 MB/s, since each block has a fixed cost. [A later trace](advice-on-full-cores.md) found that fixed costs hold it down, and that it does not recover.

In one overloaded run among eight, the status gave a `cpu_load` of 1.0 and a limit of 158 Mbps, and `explain` named the CPU for 28 of 30 blocks.

## Not done

- **The least quota by load, on a host that is busy with other work.** A node takes it only while the CPU limits its claim. No machine was quiet enough to price it.
- **Short blocks that travel whole in every set.** It redraws every simulation that has such blocks, and ends at 66 kB, so `small-blocks` would gain nothing.
- **Dropping delivered short blocks from memory early.** A tick goes through all of them, which is 3% of `full-links`, and their memory is faulted in while the cache fills. It changes simulations too.
- **Encoding short blocks off the pool.** Its threads spin for 7% of all CPU at 100 kB on loopback, and the encoding takes 1%. A recipe's parallel loops need a pool.
- **A build that is optimised by profiles.** It suits a flat profile with cold caches, but the profile would have to be made again for each commit and compiler.
