# Cache misses and lone packets

**The problem.** After [the bypass](the-bypass.md), a node moved 4.1 to 4.5 Gbit/s at 5.4 to 5.9 CPU-ms a MB on an idle Xeon. The goal is 5 and 5.
`fast-chain` and `full-blocks` were [over their limits on CPU](cpu-on-capped-links.md) too. These are the local changes that the profiles suggested.
**On loopback they save 5 to 8% of the CPU time on a Xeon, and none on an EPYC. `fast-chain` takes 4 to 10% less, and `full-blocks` the same.**

**The measure** is `perf` on eight cores of a busy Xeon, with the workload of `bench/throughput/run.py` and 100 blocks. Four nodes fill eight cores, so the rate means little there.
Other load moved the totals by a tenth. So each profile is scaled by its samples in BLAKE3's batch kernel, which no change touched, and d69a5111 is 100.
Like runs then agree to about 0.3 for each part. A change's gain is the fall of the functions that it touched. It was not built by itself.

## The roofline

A unit is about 0.046 CPU-ms a MB.

| | d69a5111 | now | floor | what the floor is |
|---|--:|--:|--:|---|
| coding | 34.1 | 32.2 | 15 | [butterflies, hashes and passes](coding-in-bands.md#the-roofline) |
| packet threads | 27.8 | 26.9 | 14 | [UDP, AES-GCM, hashing and two copies](the-bypass.md#the-roofline), with warm caches |
| the network thread | 16.7 | 14.3 | about 1 | its work for each run, with none for each chunk |
| saving to memory | 14.7 | 14.7 | 13 | the kernel finding and filling pages of 4 kB |
| HTTP | 7.2 | 7.2 | 2 | one copy out, and two in |
| all | 100 | 95 | 45 | |

Two later pairs of runs gave 4.95 to 4.57, and 4.92 to 4.52 CPU-ms a MB.

## What each change gains

| change | the functions that it touched |
|---|---|
| the first pass prefetches the parity's memory between its butterflies, with GFNI | 6.1 to 4.1 |
| the early rebuild's copy prefetches both its sides | 4.2 to 3.5. It is in the figures above, but was [taken out again](#on-the-epyc) |
| a sender seals each datagram as it writes it, while the next chunk is prefetched | 7.1 to 6.3 |
| a reader prefetches the memory of its run | 7.7 to 6.9 |
| readers hash proofs | 0.9 moves off the network thread |
| the chunks of a run share one reference count | 2.4 to 1.6 |
| lone packets are sealed while a confirmation is good, and sent by a reader that is awake | quinn 0.6 to 0.2, and 0.2 moves off the network thread |
| a link notes a run at once, and looks for urgent packets only if it has some | 0.5 to 0.1 |
| the seeder computes its terms once for each burst | 0.6 to 0.2 |
| a run's allocation is no longer than the datagrams that have come | not measured by itself |

On capped links, sealing lone packets took quinn from 8.9% to 7.0% of `full-blocks`, and from 9.7% to 7.6% of `full-links`. Five simulations gave the same results, byte for byte.

## On the EPYC

d69a5111 and 0e102522 took turns on a quiet instance with 32 cores (Zen 3, AVX2).

| | before | after |
|---|---|---|
| loopback, five runs: Gbit/s | 2.64 to 2.87 | 2.67 to 2.93 |
| CPU-ms a MB | 5.69 to 6.31 | 5.75 to 5.95 |
| of that, the network thread; coding (medians) | 0.91; 2.33 | 0.81; 2.44 |
| `fast-chain`, two seeds: worst third, s | 0.60, 0.42 | 0.495, 0.46 |
| CPU-ms a node and block; MB | 151, 155; 262, 256 | 145, 140; 233, 229 |
| `full-blocks`, 32 validators: CPU-ms | 283 | 290 |
| a rebuild from 95% of the originals, three runs, ms | 30.7 to 32.7 | 31.6 to 34.5 |

Other work on the protocol lies between those two commits too. Coding had become about 4% slower, so two prefetches were taken out: that of the early copy, and one of a whole band before a decoding's last pass.
`bench/experiments/coding/bulk-prefetches.patch` has them. The second had gained nothing on the Xeon either. Their removal was not timed by itself.

## Memory

Each node of `fast-chain` held 16 MB of work areas for drafts, though it had no recipe. With eight coding threads that is 32 MB. They are now prepared only where a recipe may come.
Ten of twelve nodes had also prepared 62 MB for a first block of the greatest length, and could go on using that for blocks half as long. It is now given back after its first use.
Two seeds went from 249 and 256 MB to 220 and 256, stretched twice. The second has a proposer with four slots in a row, and an own block stays until it has spread.

## What did not help

| tried | result |
|---|---|
| mimalloc 2.0, preloaded | no gain on loopback, for 85 MB more. `full-blocks` took 241 CPU-ms against 240 to 261, for 20 MB more |
| glibc without fast bins, with a larger thread cache, or with huge pages | the allocator took 4.1, 4.4 and 3.8, against 4.2 |
| the program's code on huge pages | `full-blocks` took 229, and 245 with the heap on them too: within the noise |
| a longer first allocation for a session's outgoing packets | 0.5 more, since the memory was colder |
| prefetching a transform's sources between its butterflies: `bench/experiments/coding/spread-prefetches.patch` | rebuilding took 3% less, and encoding 13% more |
| sealing any steady flow of pieces: `bench/experiments/data-path/steady-flows.patch` | 1.4% of `full-links`, and nothing of `full-blocks`. But a black hole was found later, a trial could be lost, and confirmations passed the limit on overhead. Four tests of the transport failed |
| four coding threads, or two | 0.11 and 0.21 CPU-ms a MB less, on cores that were full anyway |

## What bounds it now

- **On loopback, we take the network thread to bound the rate.** It takes about 1 µs for each chunk, and no function has a twenty-fifth of that. Only a run that stays one value would remove it.
  On the EPYC a tenth less did not show in the rate.
  The last two passes of coding take 2 ms on eight threads, and the tree 0.4, so little is left there.
- **Threads cost CPU.** The coding pool spends 4 units looking for work, and the allocator 4 on memory that another thread frees.
- **In `full-blocks` a node wakes 750 times for a block, and makes 1,900 sends.** Over half of those wake-ups come between blocks, at 90 µs each. The emulated link causes one for each lone packet, and the packet's arrival another.
  The network thread takes 130 ms while the block moves, and 40 to 50 between blocks. Coding, saving and HTTP take 50. A tick of 12 ms would save about 40 by the [prices found earlier](cpu-on-capped-links.md#the-roofline), and would delay each block. It was not built.
