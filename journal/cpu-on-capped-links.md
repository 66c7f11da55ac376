# CPU on capped links

**The problem.** In `full-blocks` with 32 validators, a node took 313 CPU-ms for a 16 MB block, and the limit is 170. `fast-chain` with 12 took 220, against 150, and 432 MB.
**Neither limit on CPU is met.** [Performance](../docs/performance.md) has the present figures.

*EPYC* is a 32-core virtual machine. Its instances differ by half, and the first run on one also pays for memory that the host has yet to back. So only runs on one instance compare.
*Xeon* is eight cores of a busy host, with a less optimised build.

## The roofline

A node receives 13,000 datagrams for a block and sends 15,000. With warm caches, [coding takes 2.5 ms a MB, saving 0.7 and HTTP 0.4](stages-of-a-block.md#what-bounds-them-now), which is 58 ms.
We put cipher, hash, copies and the kernel at 1.5 µs for a datagram sent and received, or 21 ms. **So the floor is about 80 ms.**

A node on a capped link never has warm caches. Its profile is flat: the kernel has 17% of the network thread, allocation 9%, copies 8%, AES 7%, and nothing else 5%.
A fit to three workloads on the EPYC, after the changes below, gave these prices. It explains 194 of the network thread's 228 ms.

| | each | for a block | ms |
|---|--:|--:|--:|
| a wake-up, even with nothing to do | 100 µs | 650, half of them between blocks | 65 |
| a burst, sent and received | 38 µs | 1,900 | 71 |
| a datagram, in either direction | 2 µs | 29,000 | 58 |
| coding, saving and HTTP | | | 95 |

## The changes

- **A longer tick for long blocks.** While only plain live blocks move, the network thread sleeps for 1/64 of a block's time on the slowest links, or 1/16 of its age if that is less.
  The tick ends at 6 ms, which is how often the pacer wakes in the simulator, and at a quarter of the socket's buffer.
- **Datagrams are sorted by sender** before they are opened, so that runs survive a downlink that interleaves them.
- **The emulated link keeps a burst whole,** in one allocation and one heap entry. Each datagram still has its own times and fate.

Each row is one run of two blocks with 16 validators on the Xeon, by `bench/experiments/capped-links/switches.patch` on 22b375aa. Other load moved the totals by a fifth.
So the last column divides the network thread's time by the other threads', which no switch changes.

| | wake-ups a block | p50, s | CPU-ms | network ÷ others |
|---|--:|--:|--:|--:|
| none | 1,020 | 1.55 | 318 | 3.43 |
| all, two runs | 590, 540 | 1.56, 1.54 | 252, 236 | 2.50, 2.46 |
| all but the tick | 1,090 | 1.55 | 299 | 3.23 |
| all but sorting | 530 | 1.57 | 262 | 2.49 |
| all but whole bursts | 580 | 1.53 | 217 | 2.43 |
| all, and runs sent at every rate | 540 | 1.55 | 224 | 2.24 |
| all, and two packets enough to bypass QUIC | 590 | 1.56 | 187 | 2.35 |

**The gain is the product's, and nearly all the tick's.** The lab's part cannot be told from noise. Its own code is about 4% of the network thread, beside its copies and one more wake-up for each lone packet.

With 24 validators and 12 blocks, the tick took `brief-storm` from 162 to 136 CPU-ms at a p99 of 2.07 s either way.
It took `real-links-storm` from 150 to 127. There the median rose from 1.26 to 1.34 s, and the p99 went from 1.71 to 1.69.

On one EPYC, whose host took cores away, all this and the bypass of QUIC took the network and packet threads from 304 to 338 ms a block to 186 to 242.

## Every run on the EPYC

The last column is how long the machine's cores waited for the host's, in all. Instance A had the first form of these changes, and C the last. The first run on each instance is starred.

| scenario | instance, build | worst third, s | CPU-ms | MB | waited, s |
|---|---|--:|--:|--:|--:|
| full-blocks | A, before* | 1.89 | 560 | 144 | 78 |
| | A | 1.78 | 325 | 140 | 51 |
| | B* | 1.75 | 379 | 140 | 7 |
| | B, fat LTO | 1.73 | 276 | 135 | 2 |
| | C | 1.70, 1.65 | 297, 262 | 140, 138 | 21, 1 |
| fast-chain | A, before | 5.45 | 386 | 717 | 145 |
| | A | 0.67 | 167 | 293 | 27 |
| | B | 0.48 | 203 | 257 | 1 |
| | B, fat LTO | 0.49 | 154 | 256 | 5 |
| | C | 0.48, 2.49, 3.80 | 167, 242, 243 | 260, 402, 567 | 20, 128, 97 |
| full-links | A, before | 0.49 | 26 | 143 | 16 |
| | A | 0.36 | 24 | 126 | 15 |
| | B | 0.40 | 22 | 143 | 2 |
| | B, fat LTO | 0.42 | 23 | 141 | 75 |
| | C* | 0.92 | 36 | 152 | 327 |

The seeds of C's three slow runs gave 0.51, 0.48 and 0.35 s in the simulator. A third of the last one, stretched 1.7 times on the Xeon, gave 0.34.
A's `fast-chain` also had the limit on seeds that proved wrong for three lanes, and its slowest block was the one that this delays.

## Memory

Blocks stayed until six times `max_block_bytes` was full. Now one of 4 MB or more leaves as soon as every peer that the node feeds has it, while memory holds over 64 MB.
`fast-chain` then took 256 to 293 MB while it kept up. On the Xeon, its busiest node still had six blocks' worth of coding buffers, and 44 MB of heap for chunks.

## The tail of `full-links`

One seed gave 0.49 s in its first third, and the simulator 0.51. A proposer with 100 Mbps had five of the first six slots. Seeds have no limit until the load has lasted, so each block took its uplink 176 ms in a slot of 100.
Now a block that waits for its proposer's last has the limit at once. That seed then gave 0.36 s on real nodes. With three lanes the same rule took one block of `fast-chain` from under 0.52 to 0.61 s, so it needs four.

## The tail of `fast-chain`

The simulator missed 0.5 s on three of six seeds, with 0.51, 0.53 and 0.74. The blocks that we traced came from proposers with 1 Gbps, the slowest.
Eleven helpers cannot fill such a link with trains, so it is offered twice its rate, and seeds queue for 90 ms in front of the last block's relays. That is not the whole cause, as the first row below shows.

## A late harness

The harness read a proposer's meters when it woke, which could be after the cap had ended and trains had begun. Frozen for 6 s, it reported an upload of 14.9 times the block.
The proposer's process now reads them at the window's end, and the same trial gave 2.32.

## What did not help, or is not done

| tried | result |
|---|---|
| offering a link only what a burst has shown: `offer-after-a-burst.patch` | `fast-chain` missed on four of those six seeds |
| `seeder.loaded_lead` of 1, not 3 | 0.53, 0.50 and 0.55 s on the three seeds. Not taken, since no other scenario was tried |
| the emulated link takes in a datagram that is not yet due, without a turn | 2.42 without it in the table above, so it was removed. "All" includes it |
| fat LTO and one code unit | the network thread took 179 ms against 182, and the build 2.6 times as long |
| runs at every rate; bypassing QUIC for two packets | 10% and 5% of the network thread, in the table. The first changes every simulation, and the second adds confirmations on thin links. Neither was tested enough |

What is left is bursts and wake-ups. A relay that waited for whole groups, and padded their proofs, would send about a third as many bursts. An idle node still wakes 70 times a second, for 28 packets.
