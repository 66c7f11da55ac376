# Where the CPU goes

## The problem

A real validator has cores to spare. A testnet puts 2 to 30 validators on each core, and they all
rebuild in the same instant, so there CPU turns into time. With `full-blocks` the last chunk came at
1.66 s, and the block at 2.2 s.

All figures are from real processes, in single runs of 3 to 6 blocks. *Xeon* is a shared 32-core VM
with GFNI. *EPYC* is a 32-core Zen 3 VM without it, which ran nothing else but had neighbours on its
host. This prints each block's stages:

    bench/experiments/cpu/stages target/release/swell scenarios/full-blocks.toml --blocks 4

## Rebuilding

On the EPYC, `perf` put 39% of all CPU in `reed-solomon-simd`'s AVX2 loops and the calls to them. Our
rows are two columns wide, and for each the library fetches 128 bytes from a table of 8 MB. The
lookups are linear in the multiplier, so our own AVX2 kernel makes them from two tables of 32 KB. On
one thread of the Xeon, that takes a 16 MB rebuild from 62 ms to 45 (GFNI: 27). With many processes
sharing a cache it gains more. The same commit also builds the tables at start-up, and lowers the
archive thread's priority.

| EPYC, before and after | `full-blocks` | `thousand`, unstretched |
|---|--:|--:|
| median wait for the rebuild, by block, ms | 324-517 → 141-308 | 510-2,373 → 239-439 |
| p99 of the first block, s | 2.18 → 2.01 | 5.18 → 3.53 |
| p99 of the worst later block, s | 2.22 → 1.98 | 2.50 → 2.18 |
| CPU for a node and a block, ms | 481 → 345 | 168 → 131 |
| most memory, MB | 103 → 95 | 37 → 30 |

Neither meets its target on that machine. What bounds `full-blocks` is that 64 rebuilds start
together on 32 cores; the chunks are there at 1.66 to 1.70 s. For `thousand`, the last chunks come at
1.9 s, and three quarters of the CPU was the network threads', with no function above 3%.

## Waking

On the Xeon a turn of the network thread costs about 50 µs with nothing to do, and a packet about
7 µs, whether sent or received. The profile is flat, as it is when every turn starts with cold caches.
So while traffic flows, the thread sleeps a whole tick between turns.

| `scaled`, CPU for a node and a block, ms | 2 ms tick | 4 | 5 | 8 |
|---|--:|--:|--:|--:|
| Xeon | 111 | 85 | | 76 |
| EPYC | 152 | | 115 | |

On the EPYC, later blocks had a p99 of 1.58 s at 2 ms, and 1.56 to 1.59 s at 5 ms. A node's default
stays at 2 ms. The testnet lengthens it to 8 ms as nodes crowd a core; the protocol queues 12 ms of
packets, so a longer one would idle the link.

Some 35 ms of the Xeon's figures was the time between blocks, before heartbeats were thinned. Two in
five of those wake-ups are the emulated link's: it wakes to read a packet, and again when it is due.

## What did not help

| tried | result |
|---|---|
| Getting a rebuild's memory when its header arrives (`bench/experiments/cpu/early-memory.patch`, on `cd7bacd`; a later form is in `driver/prepare.rs`) | We guessed that page faults were the wait. Clearing pages was 2.5% of the CPU. Later blocks waited 423 and 297 ms without it, and 414 and 307 ms with it, for up to 24 MB more. |
| One coding thread, not four, for `full-blocks` | Rebuilds waited as long, and encoding took 58-100 ms, not 36-65. |
| mimalloc | 93 ms a block against 94 and 102, side by side at 64 nodes, and 50 MB against 23. |
| Fat LTO, one codegen unit | 89 ms against the same 94 and 102: too close to the noise for a build of minutes. |

## The first block was the slowest, and it was memory after all

One block in twenty is enough to set the p99, and the first of every run was 100 to 1,500 ms slower
than the rest. The table above says that page faults were not the wait. That was measured on later
blocks, and was the wrong conclusion for the first.

These virtual machines give free memory back to their host within seconds. Touching a gigabyte took
106 ms straight after freeing it, and 615 to 2,335 ms a few seconds later. In the first block of
`full-blocks`, `perf` put 5.3 CPU-seconds in clearing pages, and 2.3 in coding.

| `full-blocks` on the Xeon, 3 blocks, beside other work | first block: wait for the rebuild, median | p99 | most memory |
|---|--:|--:|--:|
| before | 469 ms | 2.13 s | 96 MB |
| keep the block's buffers, and get them when its header comes | 454 ms | 2.22 s | 152 MB |
| **and the decoder's work areas too; saves yield to rebuilds** | **133 ms** | **1.84 s** | 166 MB |

The middle row looked like a second refutation. But each thread's 4 MB work area was still fresh, and
a gigabyte of those was enough to hide the gain. glibc is now also told to keep freed packets' memory.

What remained was the hand-over, through a thousand fresh sets of socket buffers at once. That is the
testnet's doing, so the testnet touches that memory before its clock starts (`testnet/memory.rs`).
In `thousand`, the first block's p99 went from 2.35 s to 2.13 s (single runs, beside other work). On
such a machine, a harness that does not do this will see a slower first block.

Getting the memory the moment that a header came then delayed the first chunks instead, on a host with
few cores, so it is now got at a random moment in mid-flight. Three more guesses at the first block's
hand-over in `thousand` (163-195 ms, against 15-25 later) changed nothing: small pages for small
buffers, a large receive buffer in the client, and Reno instead of BBR on the API's sockets. We do not
know what is left, and it is what keeps that scenario's p99 at 2.13 s.

## Fewer lanes

At 1,000 validators, 16 lanes are as fast as 32 in the simulator
([two-hops-or-three.md](two-hops-or-three.md)), and each link carries twice as much at a time. In
`thousand` that took CPU from 95 to 85 ms a node and a block, and packets from 12.3 to 9.9 million. It
doubles what a node keeps on disk, to an eighth of each block. We took it.

## What bounds a thousand on one box

700 live nodes move 2 MB each way in the same 1.6 s, and then all rebuild and hand over at once.
At about 90 ms a node that is 63 CPU-seconds, and 32 cores have 64 in 2 s. No function holds more than
a few per cent: it is QUIC, system calls and cold caches. The next step would be bare UDP under a
lighter cipher, which the transport's seam allows.

## Sixty-four blocks at one moment

The scenarios with 16 MB blocks and 64 validators were 0.2 to 0.4 s slower on real processes than
simulated. Everything in this section is real, on a quiet EPYC, with temporary timestamps at each stage
and each thread's CPU time from `/proc`. Its speed varied by a third from one set of runs to the next,
so only figures in one table or sentence compare.

| at `526b652`, one block | the last piece is in, median | the last client has it | CPU in between, ms a node: coding | hand-over | custody |
|---|--:|--:|--:|--:|--:|
| `ahead-64` | 219 ms | 563 | 85 | 19 | 14, and 61 to 83 in two blocks of three |
| `known-64` | 753 | 1,201 | 168, some of it earlier | 28 | 12, or 79 |
| `compressible-64` | 1,025 | 1,374 | 104 | 19 | 12 |
| `full-blocks` | 1,532 | 1,932 | 104 | 20 | 8 |

The network was on time, and the proposer took 30 to 60 ms. The rest is a sum: all 63 get their last piece
together, so **each millisecond of a node's CPU is two of delay.** And these milliseconds are long. The 32
processors behave as 16 cores of two threads: a rebuild takes 66 ms alone, and 135 ms beside 31 others.
Copying 16 MB takes 2 ms alone, and 12 in that crowd. The example `crowd` in the codec times it so.

**Slices.** The benchmark had chosen them two columns wide, with all the cache to itself.

| columns in a slice | 1 | 2 | 4 | 8 | 22 |
|---|--:|--:|--:|--:|--:|
| a rebuild alone, ms | 69 | 59 | 60 | 52 | 51 |
| among 32 | **115** | 134 | 187 | 219 | 237 |

So a slice is one column, and the AVX2 kernel was made for that. It reads and writes eight chunks in a call, skips
factors of zero, and has a shorter product for those in the subfield. A draft no longer lists all its strips'
cells at once (6 MB), nor hashes again the parity that every strip took as it came. Among 32, a rebuild went from 102 ms to 85, a draft with holes
from 115 to 86, and a whole draft from 50 to 47. We had counted instructions and expected half. But a third of the time is fetching
chunks 64 bytes at a time, and hashing cannot shrink. Alone, the GFNI kernel is about as fast as before, and the portable one 5 to 15% slower.

| also kept | what it was | gain |
|---|---|---|
| Custody bypasses the page cache | every save took 18 MB of memory that the guest had never touched | 8 to 83 ms of CPU, now 6 to 10, and half of that after the hand-over |
| Coding threads ask for slices of 30 ms | 256 of them took turns every 3 ms, and each refilled 2 MB of cache | 64 drafts: 200 ms, then 171 to 186, with 50 ms. Against ordinary busy threads it changes nothing |
| The API's sockets use Reno and a send buffer of 256 kB | megabytes waited in the kernel, and BBR paced loopback | 64 hand-overs: 69 to 87 ms, then 52 to 57 |
| Getting memory ready no longer clears it, and is timed by the recipe | it came in the middle of the draft, and took two more buffers | 148 MB to 118 in `compressible-64` |
| No guess at a block's size until links are measured | slot 1's proposer got 40 MB ready, and kept it | 79 MB to 33, with 2 MB blocks and followers |

The first block's slow hand-over, which we could not explain above, is largely glibc growing the *harness's* heaps. With
`M_TOP_PAD` it went from 37-45 ms to 7 in `brief-storm`. **That is no gain of Swell's.** In `scaled-storm` 57 ms remain.

| did not help | |
|---|---|
| Stores that bypass the cache; prefetching that does; prefetching further, or before hashing; other tiles | all within the noise, or worse |
| One coding thread for each node | 196 and 219 ms for 64 drafts, against 200 and 201 with four |
| A tick of 0.5 ms in `brief-storm` | 2.010 s against 2.011, for 1.7 times the CPU |
| `vmsplice` for the hand-over | 28 to 49 ms against 52 to 57, but the kernel then holds pages that the next block reuses. Not built |
| Encoding a draft first, and mending it from the syndrome | by count, 3.0 transforms against 3.4. Not built |
| Delivering before the parity is hashed | an inconsistent root would have two verdicts |

### What it came to, and what bounds it

`swell testnet scenarios/NAME.toml --blocks 3 --seed S`, for seeds 7310 to 7312; the p99 of each run, real. The first two rows
are of old and new alternately. The old figures in the others are of `c039f1c` and `a54c3ee`, on another day. Bold misses its must.

| | must | before | `6f06cff` |
|---|--:|---|---|
| `known-64` | 1.05 | **1.27, 1.14, 1.11** | 0.97, 0.98, 0.98 |
| `ahead-and-known-64` | 0.60 | **0.77, 0.86, 0.69** | **0.67**, 0.53, 0.58 |
| `ahead-64` | 0.60 | 0.54, **0.67**, 0.55 | 0.47, 0.44, 0.46 |
| `ahead-storm-64` | 0.70 | 0.63, 0.47, 0.53 | 0.45, 0.43, 0.48 |
| `compressible-64` | 1.25 | **1.34, 1.29, 1.28** | **1.26**, 1.22, **1.29** |
| `full-blocks` | 1.9 | **1.92, 1.93, 2.00** | 1.78, 1.80, **1.95** |
| `scaled-storm` | 1.85 | **1.90**, 1.72, 1.81 | 1.71, 1.80, 1.74 |
| `brief-storm` | 2.0 | **2.03, 2.06, 2.02** | **2.01, 2.03, 2.02** |
| `ahead-heavy-64` | | | 1.24 |

What is left at 16 MB is the machine. On a host with busy neighbours, where a build took twice as long, `ahead-and-known-64` took 0.78 to
1.22 s, and no slice (3, 8 or 30 ms) or number of coding threads (1, 2 or 4) brought it lower. With 32 validators, a processor
each, it took 0.51 s there, and `compressible` 1.13 s. In `brief-storm` the last k-th chunk comes at 1.97 to 2.00 s, so even the 12 to 20 ms of
rebuilding are too many.
