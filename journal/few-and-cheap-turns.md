# Few and cheap turns

**The problem.** At 9ef0a9f2 a node took 2.5 to 3.4 times the CPU of [a bare one](../bench/cpu/README.md) that does all the work on the bytes, and 7 times at 100 kB.
The goal was 0.6 of that in `full-links`, 0.65 in `tidewater` and 0.5 in `small-blocks`. The plan was to make a proof and its chunks one unit from socket to socket, and to wake less often.
**The goals are not met, and the plan's main step gains nothing.** [Release builds](#release-builds) took 0.85 to 0.96.

Unless a row says otherwise, figures are single runs of development builds, on six cores of a busy nested virtual machine (EPYC).
Like runs differ by a tenth there. Runs that overlap in time agree better than runs that alternate, so most comparisons are of those.

## Where the time goes

In `full-links` among 16, the network thread has 70% of a node's CPU. These are shares of the node's total.

| | % |
|---|--:|
| the kernel's UDP; sleeping and waking | 8.6; 4.9 |
| cipher, hash, copies and signatures | 9 |
| the allocator | 7 |
| QUIC, for lone packets | 2.8 |
| the emulated link, with its copies and allocations | 6 |
| everything else on that thread, in which no function has 0.5% | 32 |
| coding, of which the pool's spinning is a quarter; saving; HTTP | 16; 8; 6 |

A fit to four runs prices a wake-up at 100 µs, a burst that is sent and received at 30 µs, and a datagram at 5 µs each way. In that run those are 4, 5 and 8.5 of the thread's 19 ms a block.
Four nodes on loopback pay 1 µs for a datagram in the same code. **So the cost is cold caches, spread over all the code that a turn touches.** No part that we could batch has more than a twentieth.

## What each change gains

| change | scenario | gain |
|---|---|---|
| blocks that need one thread are rebuilt off the pool, and up to 128 kB on the network thread | `small-blocks`, 16 | the coding threads 1.6 to 0.1 ms a block, though the rebuild itself has only moved. Their 86 switches a block were the pool's threads spinning |
| the same | `full-links`, 8 to 12 | 55 switches a block to 10; coding 3.4 to 3.0 ms |
| the emulated link wakes a node only when a datagram is due, and keeps bursts in pooled pages | `small-blocks`, 16 | 122 wake-ups to 89, and the network thread 20.7 to 18.2 ms. **This is the lab's gain, and not the product's** |
| huge pages for the first 4 MB of the network thread's heap | `small-blocks`, 16 | 17.8 to 16.8 ms, and 21.2 to 17.8 in another pair, both with the whole heap advised. `full-links`: 2% |
| a turn ends at once if nothing has come and nothing is due | `small-blocks`, 16 | 19.7 against 20.4 ms: within the noise |
| helpers run on emulated links, as in production | `sixteen` among 6, 40 MB/s | the network thread 8.0 to 7.2 ms a block, for 2.3 ms on the helpers |
| that, and the tick that grows when CPU is short | `sixteen` among 16 on six cores, 20 MB/s | 912 pairs undelivered to 5, and the median 4.7 to 1.2 s. Not measured apart |
| helpers stay while the thread runs over 45% of the time, and a turn wakes one | `sixteen` among 4, 80 MB/s, cores full | with all the above, the busiest thread 0.48 to 0.36 cores, and p99 2.9 to 1.1 s, for 14% more CPU in all |

All together, `small-blocks` took 0.84 to 0.89 of its CPU on emulated links, and 0.91 on the kernel's. `full-links` took 0.96.

## Release builds

97ba9d5c has the changes above. **It also has a new scheduler, estimator and overlay, which were not yet on the main branch,** so these figures are not of this entry's changes alone.

Release builds of 9ef0a9f2 and 97ba9d5c took turns on a 32-core EPYC virtual machine (AVX2), with emulated links and data in memory. A cell has three runs in order, and a ratio is of their medians. **No target is met.**

    bench/cpu/cost.py target/release/swell scenarios/load/full-links.toml --validators 32 --slots 120 --data /dev/shm

| | validators; slots | 9ef0a9f2 | 97ba9d5c | ratio | target | bare node |
|---|--:|---|---|--:|--:|--:|
| `full-links`, CPU-ms a node and block | 32; 120 | 22.4, 21.2, 21.3 | 21.4, 20.5, 20.4 | **0.96** | 0.6 | 8.5 |
| `tidewater`, likewise | 32; 3 | 246, 245, 241 | 272, 226, 232 | **0.95** | 0.65 | 118 |
| `small-blocks`, likewise | 100; 25 | 19.2, 20.2, 19.8 | 18.3, 16.8, 16.5 | **0.85** | 0.5 | 4.1 |
| `sixteen`, cores of a node's busiest thread | 16; 30 | 0.63, 0.57, 0.56 | 0.38, 0.38, 0.38 | **0.67** | 0.5 | |
| `sixteen`, CPU-ms a node and block | | 16.5, 13.8, 13.5 | 14.6, 14.4, 14.4 | 1.04 | | |
| Gbit/s among four on loopback, blocks of 16 MB | | 2.91, 2.77, 2.94 | 2.67, 2.67, 2.97 | **0.92** | 1.3 | |
| of 1 MB | | 0.85, 0.77, 0.83 | 0.72, 0.76, 0.83 | **0.91** | 1.5 | |
| of 100 kB | | 0.151, 0.148, 0.163 | 0.131, 0.138, 0.153 | **0.91** | 2 | |

| p99 in the same runs | 9ef0a9f2 | 97ba9d5c |
|---|---|---|
| `full-links` | 0.351, 0.351, 0.352 | 0.354, 0.353, 0.358 |
| `tidewater` | 1.70, 1.69, 1.70 | 1.74, 1.70, 1.73 |
| `small-blocks` | 0.146, 0.150, 0.150 | 0.155, 0.155, 0.151 |
| `sixteen` | 6.14, 0.328, 0.320 | 0.338, 0.318, 0.327 |
| `brief-storm`, 100 validators and 3 slots; its limit is 1.98 | 2.009, 2.027, 2.019 | **2.021, 2.009, 2.001** |

The networks of one run started together and published one after another, so each ran beside idle ones, after a warm-up of 22 to 79 s.
The bare node's figures are single runs on a busier machine. Part of the gain in `small-blocks` and `sixteen` is the emulated link's: 9ef0a9f2 wakes twice for a lone packet there, and starts no packet threads.

**The rate on loopback fell by 8 or 9% at every size,** though the third pair of runs was within 6%. The cause is not known.
Without those other parts, development builds on six busy cores gave 1.04 and 1.07 at 1 MB, and 0.90 in one pair at 100 kB. So at 100 kB it may be this entry's changes, or the feed's.

## What did not help

| tried | result |
|---|---|
| runs at every rate, which begin with their proof: `bench/experiments/cpu/runs-at-every-rate.patch` | `full-links` made 154 sends against 153 among 16, and 252 against 249 among 32, at the same CPU. Simulated, p99 moved by 3 ± 8 ms, and by −2 ± 21 ms in `brief-storm`. The transport already joins what one turn picks for a peer |
| a relay that waits for the whole group | not built. Of those 250 sends, about 70 are control and 82 are proofs. The 82 groups' chunks take the other 100, so waiting could save 20 at most |
| a tick of 1/48 of the far round trip, about 4 ms | 89 wake-ups to 77 in `small-blocks`, 2% of the CPU, and 5 to 13 ms more. Sparse traffic has few wake-ups to merge |
| sealing batches of three packets, not eight | three tests of black holes failed, since more data is at risk before one is found |
| a proof as its burst's short last datagram | not built. A read that falls between them would show a gap, and cause an acknowledgement 8 ms later |
| mimalloc, preloaded, with and without huge pages | 0 to 4% |
| the program's code on huge pages | 2% |
| huge pages for all of the thread's heap | `tidewater` spent 7% of its CPU clearing them, on the network thread, during the first block |

## What is left

- **Fewer packets.** On idle links a node downloads 1.7 to 2 times a block, and a block of 100 kB takes 60 proofs. CPU follows those.
- **Idling** is a quarter of `tidewater` and `small-blocks`: 16 probes and answers a second, each with its wake-up.
- **The protocol's tick** of 25 ms is 6% of `small-blocks`, and runs for most of each slot.
- **A longer tick under steady load** would save about a quarter of the network thread in `full-links`, for 10 ms. `--tick-us 6000` does that. It is not the default, since time comes first.
- On loopback, blocks of 100 kB are bound by the benchmark's Python client, which uses 0.77 of its one core. Blocks of 1 MB are bound by downlink estimates of 650 to 1,000 Mbps.

## Two faults of the transport

**A slewed clock ended the bypass.** A sealed datagram carries its second, so that a very late one is refused. The receiver estimated the sender's clock, and followed 0.1% of drift. Chrony slews by 8%.
Following faster would let whoever delays packets move the estimate. So the datagram now carries the *receiver's* second, which each confirmation tells. A delayed confirmation can only make datagrams seem older.
A first version began a new trial after a minute without bursts, which sent the next burst through QUIC. Telling the clock every 36 s, beside some packet, loses nothing.

**The kernel counts a merged burst as one drop,** so the alert on drops stayed silent. We first multiplied by the mean length of the bursts just read, and got 0.34 of the true loss. Weighting by length gave 0.47 and 0.91.
A nearly full buffer takes short bursts and drops every long one: 181 drops were 7,681 datagrams. The longest burst of late gave 792 for 777. A kernel that drops short bursts too is overcounted.
