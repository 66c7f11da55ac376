# Coding in bands

**The problem.** At 5 Gbit/s a 16 MB block has 51 ms from upload to download, and coding took 50 of them. More threads did not help.
Each thread took whole columns: 64 bytes of every chunk, 1,408 bytes apart. A block has only 22 columns, each thread needed a work area of 2 MB, and lists of all rows were built for each on one thread.

**Decision.** A block is coded in three passes over its own memory ([`encoding.rs`](../crates/codec/src/code/encoding.rs), [`bands.rs`](../crates/codec/src/code/bands.rs)). The code and the roots are the same.
The old way remains for a draft's holes, where each strip has other rows missing.

Figures are milliseconds for 16 MB, from `cargo bench -p swell-codec --features batch-hashing -- 16`. *EPYC* is a quiet 32-core VM with AVX2 only. *Xeon* has GFNI and AVX-512, and was busy with other work.

## Which chunks a node has

The benchmark drew a random half, which real nodes never have. Seeds go in order of index. Among four validators a receiver had 78% to 98% of the bands of originals whole, and its parity came from the first ninth.
It never had all the originals, since the spare parity overtakes the last of them. The benchmark now has that case, *nearly in order*, and the decoder is built for it.

## The result

One run on the EPYC: waiting / processor time.

| threads | encode, before | after | rebuild nearly in order, before | after | from random groups, before | after |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 25.0 / 25 | 22.9 / 23 | 30.6 / 31 | 29.1 / 29 | 35.4 / 35 | **39.3 / 39** |
| 4 | 13.7 / 41 | 7.7 / 27 | 18.6 / 49 | 8.6 / 29 | 18.6 / 54 | 10.7 / 38 |
| 8 | 10.5 / 43 | 5.8 / 35 | 14.4 / 50 | 6.9 / 39 | 14.7 / 62 | 9.1 / 57 |
| 16 | 14.8 / 53 | 7.5 / 51 | 20.0 / 65 | 8.1 / 61 | 19.7 / 72 | 8.9 / **83** |

One thread with the whole last-level cache to itself gains little, and loses a tenth on scattered chunks. The gain is with several threads, or several nodes on a host.
On the Xeon, eight threads went from 6.4 to 3.2-3.9 for encoding, and from 11.2 to 4.7 for rebuilding. Blocks of 100 kB to 2 MB take about as long as before.

## The roofline

An encoding is 3.5 million butterflies on 64 bytes, and hashes 33 MB. A rebuild nearly in order has about 4.9 million, with its scaling, and hashes 17 MB. On one core of the Xeon, at 2.7 GHz:

| | a butterfly | butterflies | hashing | passes over 16 MB, at 0.7 each | the sum | measured, best of 25 |
|---|--:|--:|--:|--:|--:|--:|
| encode, GFNI | 2.5 cycles | 3.2 | 5.2 | 2.8 | 11.2 | 16.3 |
| rebuild, GFNI | 2.5 cycles | 4.5 | 2.7 | 3.5 | 10.7 | 21.3 |
| encode, AVX2 kernel | 7.3 cycles | 9.5 | 5.2 | 2.8 | 17.5 | 25.7 |
| rebuild, AVX2 kernel | 7.3 cycles | 13.2 | 2.7 | 3.5 | 19.4 | 36.0 |

So coding is within 1.5 to 2 times its roofline. The rest is spread thinly: traffic to the second-level cache, the derivative's additions, the tree, and freeing the packets.

## Each step by itself

A rebuild nearly in order, on one core of the Xeon, as the sum of each pass's best time. It took 35 to 39 before, as a median.

| step | ms |
|---|--:|
| three passes, with the whole derivative in the second | 24.2 (median 26 to 29) |
| the derivative only within sections that have both known and missing chunks, and the top levels in registers | 20.9 |

The GFNI kernel then took to transforming eight chunks on their way in and out, and the copy to asking for its memory early. Side by side on a busy host, the medians
went from 30.2 to 27.9, and with all the originals from 23.7 to 20.5. Encoding did not change.

The derivative mixes every level of the transform, and so seemed to need a second copy of the block. It does not. In characteristic 2, the part within a band
can be moved to both sides of the rest, as a shear that is its own inverse. That costs 1.5 ms, and saves up to 32 MB.

## What did not help

[`passes.patch`](../bench/experiments/coding/passes.patch) has the timers for each pass, and the first three, on `a321ceae`.

| tried | result |
|---|---|
| prefetching the next band from within the butterflies | 20.2 against 20.4 |
| copying the originals with stores that bypass the cache | 0.6 less in order, and 1.4 more if scattered |
| copying the originals before they are transformed | 21.0 against 20.4 |
| bands of 64 or 256 chunks; a work area of 512 or 900 kB | within the noise, or worse |
| solving for the missing originals from a syndrome, and then encoding | by count as many butterflies, and one more pass. Not built |
| a tower basis, for cheaper products in the subfield | by count 5% of the AVX2 kernel. Not built |
| transforming bands while chunks arrive | by count 1.5 ms of waiting on eight threads, and no processor time. Not built |

With all the originals a rebuild is an encoding, and takes a quarter less. A fast local network with one lane now seeds no spare parity, and so has that case.
