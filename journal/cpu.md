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
