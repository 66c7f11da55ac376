# Runs and lent connections

**The problem.** After [the first work on the data path](data-path.md), a node moved 1.2 to 1.4 Gbit/s at 9 to 9.8 CPU-ms a MB. A 16 MB block spent 80 ms travelling.
5 Gbit/s needs about 20 ms, and the goal for CPU is 5 ms a MB. **Travel now takes 31 to 38 ms, and neither goal is met.** [The bypass](the-bypass.md) later replaced lending.

**The measure** is the workload of `bench/throughput/run.py`, with 40 blocks. *EPYC* is a 32-core virtual machine with AVX2, whose speed differed by a sixth between instances.
*Xeon* is eight cores of a busy host. Four nodes fill those, so only CPU time means much there.

## Where the time went

`perf` on the Xeon gave the protocol a third of the network and packet threads' time. Receivers got 1.47 times the block, where 1.09 would do.
The first guess was that the protocol's thread was the limit. That was only half true. Runs and the least quota left that thread three quarters idle, and travel still took 65 to 93 ms on the EPYC.
Each turn forked and joined over connections, so it waited for its busiest connection and for threads to wake. It was hardly faster than no pipeline at all.

## The changes

- **Runs.** The scheduler picks one piece, as before, and the rest of its group goes with it as far as every limit has room. The receiver's transport joins such packets again.
  The wire is unchanged. A run that is not all good, and all new or all held, is taken packet by packet. Uplinks under 600 Mbps send no runs.
- **Lending.** A helper thread borrows a connection until its queue is empty, and nobody waits for it. It replaced both the pipeline and the fork and join.
- **The least quota on a fast local network.** No lane is nearer than another there, so a surplus only costs CPU.
  Its price: with one of four withholding, the simulated p99 rose from 0.12 to 0.24 s.
- **Peaks.** Estimates came from means over 200 ms, and stayed near 2 Gbps. On such a network they now also rise by what 16 ms have carried, to 5 to 10.

Each row but the first is one run on the EPYC, by the switches of `bench/experiments/data-path/switches.patch`. Travel is from the publish to the last chunk.

| | Gbit/s | travel, ms | CPU-ms a MB | of that, for packets |
|---|--:|--:|--:|--:|
| all, three runs | 2.15 to 2.18 | 36 to 38 | 7.8 to 8.0 | 3.9 to 4.1 |
| all but runs | 1.67 | 75 | 8.8 | 5.1 |
| all but the quota | 1.83 | 38 | 11.1 | 6.4 |
| all but lending | 1.60 | 81 | 6.6 | 3.0 |
| lending alone | 1.88 | 50 | 9.9 | 5.7 |

An earlier build, on a faster instance:

| | Gbit/s | travel, ms | CPU-ms a MB | of that, for packets |
|---|--:|--:|--:|--:|
| none, on one thread | 1.48 | 86 | 8.7 | 4.6 |
| runs alone | 1.50 | 78 | 8.5 | 4.1 |
| the quota alone | 1.23 | 116 | 7.7 | 4.1 |
| all but peaks | 2.34 | 42 | 7.4 | |
| all, two runs | 2.41, 2.48 | 36, 31 | 6.6, 6.9 | 3.4, 3.5 |

So **lending buys its speed with about 1 CPU-ms a MB**, probably because each chunk then passes through several cores' caches. A node lends only while it is behind.
On a third instance the host took cores away. All changes together then gave 1.27, 1.32 and 1.83 Gbit/s, and `fast-chain` took 1.28 s.

## Socket buffers

A fixed window of 2,048 packets overflowed a buffer of 416 kB, which is all that older kernels give by default. A receiver now divides a half-full buffer among its senders.
These are four nodes on the Xeon with that buffer. The first two rows are of 20 blocks and a less optimised build.

| | overflows | packets lost | Gbit/s |
|---|--:|--:|--:|
| the fixed window | 24,465 | 185,341 | 0.52 |
| windows from the receiver | 241 | 6,304 | 0.46 |
| with runs and lending | 873 | 19,807 | 0.66 |
| the first millisecond of the round trip does not count as path | 0 | 0 | 0.43 |
| and a tight buffer is read without waiting for the tick | 0 | 0 | 1.53 |

Eight nodes still had 837 overflows before the last two steps, and were not measured again. The flow that first fills a buffer can still overflow it.

Chunks of a 128 MB block take three datagrams, and overflowed even 8 MB: 2,266 times in four blocks. The window now counts datagrams, and none did.
Segmentation offload works at that size, with 18 datagrams a call, acknowledgements included. `ring` uses VAES on 256 bits on both machines.

## What did not help

| tried | result |
|---|---|
| decrypting in the kernel's merged buffer, with one allocation for each run | 7.60 CPU-ms against 7.57 on the EPYC, and 6.42 against 6.45 on the Xeon. Kept chunks must be copied anyway, or a peer could pin 64 kB with each. `shared-receive-buffers.patch` has the socket's half |
| mimalloc | 7.09 against 7.00 |
| seeds paced at six times the receivers' estimate, not twice | 2.53 Gbit/s against 2.41 and 2.48 |
| a tick of 5 ms and no lending, for `full-blocks` | 322 CPU-ms a node and block against 352, and 41 ms more in the median. The two runs shared a machine |

## Results on emulated links

On the EPYC, with data in memory:

| | worst third, s | CPU-ms a node and block | memory, MB |
|---|--:|--:|--:|
| `fast-chain`, 12 validators, two seeds | 0.45, 0.46 (limit 0.50) | **220, 221** (limit 150) | **432** (limit 256) |
| `full-blocks`, 32 validators, three blocks | 1.69 | **313** (limit 170) | 142 |

The time of `fast-chain` fell from 0.70 only with later changes to the lanes: the simulator showed the same tail. Its CPU time did not fall at all.

## What bounds it now

A packet costs 5 to 7 µs, sent and received, against 1.8 to 2.5 for [quinn and hashing alone](data-path.md#the-roofline) with warm caches.

| part, on the Xeon | share |
|---|--:|
| quinn | 15% |
| the protocol | 15% |
| copies, mostly cache misses | 14% |
| AES-GCM | 14% |
| the kernel | 13% |
| allocation and reference counts | 10% |
| the node's own transport code | 7% |
| hashing | 6% |

QUIC stays. By this profile, packets outside it would save about 1 CPU-ms a MB. That reaches no goal, and would need a secure transport of our own.
On the EPYC, upload, encoding, rebuilding and download take 50 to 63 ms, and 5 Gbit/s leaves 51 for everything.

## The simulator

It now [charges](../docs/simulator.md) 6 µs for a full packet, sent and received, and an assumed time for each signature.
With that and the changes above, the p99 of eleven small scenarios was unchanged in six, within 2 ms in two, and up to 0.09 s longer in three.
