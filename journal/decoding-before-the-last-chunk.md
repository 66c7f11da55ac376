# Decoding before the last chunk

**The problem.** Among 1,000 real validators, 392 of 476 late pairs had their k chunks within 2 s. The rebuild made them late, and all of it came after the last chunk.
The time from the k-th chunk to the verdict, the *tail*, was to fall to 0.6 of that of 2fc3de4f, and if possible to 0.4, for no more CPU.

**Decision.** A decoding begins when 32 to 1,024 chunks are still to come, and takes them for missing. They later give a correction of low degree
([`bands.rs`](../crates/codec/src/code/bands.rs), [`correction.rs`](../crates/codec/src/code/correction.rs)). The node [chooses the moment](../crates/node/src/driver/early.rs) by the rate of the chunks and the time of its last decoding.
The result is still the one codeword through k checked chunks, so the verdict is the same. The wire, the commitment and the simulator are untouched.

All figures are from an EPYC (Zen 5) virtual machine that was also compiling, at a load of 100 to 300 on 32 cores. Its speed varied by half, so the two builds took turns, and **only ratios mean much**.
*AVX2* is the same machine with [AVX-512 and GFNI hidden](../bench/rebuild/only-avx2.c), from the hash too.

## Which chunks a node has

We recorded the order of arrival at every node of simulated `tidewater` and `tidewater-storm`. A half has 89 bands of 128 chunks.

| | parity among the k | bands that lack an original | bands with parity |
|---|--:|--:|--:|
| calm, *narrow* | 2 to 3% | 6 to 9 | 6 to 10 |
| storm, narrow | 5 to 7% | 22 to 29 | 14 to 18 |
| calm or storm, *wide* | 8 to 13% | 46 to 70 | 22 to 49 |

The ranges hold four fifths of the nodes. Five blocks of eight were narrow, among them all from a proposer on 100 Mbps. The other three came from faster ones: each lane had its own pace, and single chunks were late all over the block.

## The roofline

A unit is one multiplication of 2,048 chunks, which is 45,000 butterflies on 64 bytes, and took about 0.1 ms with AVX2.

| 16 MB, wide | units | hashed | passes over 16 MB |
|---|--:|--:|--:|
| 2fc3de4f | 135 | 16 MB | 4 read, 3 written, and a copy |
| the least that any tail needs | 19 | 16 MB | 1 written |
| this tail, with 256 late chunks | 45 | 16 MB | 1 read, 1 written |
| with 512 | 57 | 16 MB | the same |
| with 1,024 | 83 | 16 MB | the same |

Every missing chunk depends on the last one that comes, and the verdict needs the hash of each. So k chunks are evaluated and hashed in any tail.
The hashes alone are 0.2 of the old time with AVX2 and 0.13 with AVX-512. With the last pass, the floor is about 0.3 and 0.22.

## The result

The codec on one core, with both builds in one program, on the recorded orders. Each figure is the median ratio of 21 pairs of runs, and each range is over narrow and wide, calm and storm.
2fc3de4f took 13 to 27 ms with GFNI, and 30 to 55 with AVX2.

| late chunks | tail, AVX2 | all CPU, AVX2 | tail, GFNI | all CPU, GFNI |
|--:|--:|--:|--:|--:|
| 250 | 0.38 to 0.41 | 0.92 to 0.99 | 0.38 to 0.43 | 1.08 to 1.13 |
| 500 | 0.44 to 0.48 | 1.00 to 1.04 | 0.45 to 0.50 | 1.11 to 1.16 |
| 1,000 | 0.55 to 0.60 | 1.12 to 1.13 | **0.60 to 0.70** | **1.27 to 1.35** |
| not begun early | | 0.84 to 0.91 | | 0.98 to 1.02 |
| 2 MB, `brief-storm`, 35 late | 0.46 | 0.99 | 0.47 | 1.10 |

On 100 Mbps, 250 chunks take 30 ms. A node takes 1,000 only if its decoding lasts as long as 640 do: on a fast link, or when it is short of CPU. Waiting for the decoding would then cost more.

Real nodes with one coding thread each, on three cores, by `bench/rebuild/run.py`. The figures are each run's median tail in ms, in the order of the seeds, and the ratio of the medians of all pairs.

| | 2fc3de4f | now | ratio |
|---|--:|--:|--:|
| GFNI, four validators on 100 to 500 Mbps | 26.1, 29.0, 28.9 | 14.6, 16.3, 12.7 | 0.50 |
| AVX2, the same | 68.8, 47.9, 42.0 | 24.1, 27.9, 38.5 | 0.59 |
| AVX2, four on 100 Mbps | 67.1, 49.9, 66.5 | 38.2, 38.2, 31.4 | **0.66** |
| GFNI, three on 100 Mbps, beside `aa34c246`, whose codec is the same | 22.7, 24.8 | 10.0, 10.0 | 0.41 |
| AVX2, three on 100 Mbps | 46.4, 36.7, 39.6 | 27.2, 17.1, 24.6 | 0.52 |

They are worse than the codec's. Three receivers end at the same moment, and share three cores with four network threads, the clients and the saves. In a profile of the row with 0.66, the coding threads ran for under 60% of the time that their work took.
The first to finish now also starts its client's read and its save while the others still work. **So 0.4 is met only by the codec, with up to 250 late chunks.**

A node's whole CPU time for a block was 8 to 15% above that of 2fc3de4f in these runs, and 8% above that of `aa34c246`. The former is linked with LTO and ours was not, and ours has other changes too.
One profile of each of the latter two had 342 and 344 ms in all, with the harness. The coding threads had 45 and 48 of them, or 20 and 18 without first touches of memory. We did not resolve the difference between the two measures.

## What each change gains by itself

| change | gain |
|---|---|
| the early start and the correction | all of the tail's gain but for the next row's. With 500 late chunks it adds 0.13 to 0.15 to the CPU |
| symbols in a tower basis, and the upper levels in registers, for AVX2 | a whole rebuild 0.84 to 0.91, an encoding 0.88, and blocks of 1 and 2 MB 0.92 |
| for GFNI, leaving out empty sections, and prefetching from within the butterflies | an encoding 0.91; a rebuild nothing |
| spelling out every row of those transforms | with AVX2, all CPU from 1.09 to 1.00. In one build the loops had stayed in memory, and the top of a decoding took 8.8 ms of a node's 60, where it now takes about 3 |
| a correction that is added where the parity lies; vectorised products of points | too small to see in the noise. By the profile, about 1 ms with 500 late chunks |
| the early step on the pool, and not on one thread | not timed. On one thread it could outlast a whole rebuild on several |

The portable kernel, forced onto SSSE3, has a tail of 0.50 to 0.54, and takes 3% more for a whole rebuild.

**The CPU does rise with GFNI**, by a tenth or more of a rebuild, which is about 1% of what a node spends on a block. So no decoding begins early if another long block has gained a chunk within a second.
A chain that is limited by its cores then pays nothing, and with AVX2 saves a tenth of its rebuilds.

## What lost

**Syndromes** ([`syndromes.patch`](../bench/experiments/coding/syndromes.patch), on `aa34c246`, with timers for each step). The originals are encoded as they come. At the end, the known parity gives the syndrome,
an inverse Cauchy matrix gives the missing originals, and the encoding is finished. It spreads its early work over the whole arrival, and can lower the CPU. But its steps cost by the bands that they touch:

| | tail, AVX2 | all CPU, AVX2 | tail, GFNI | all CPU, GFNI |
|---|--:|--:|--:|--:|
| calm, narrow | 0.57 | 0.83 | 0.66 | 0.99 |
| storm, narrow | 0.72 | 0.91 | 0.79 | 1.07 |
| wide | 0.87 to 0.92 | 1.01 | 0.98 to 1.01 | 1.17 |

**Our mistake** was to design it from the first block of each run, which was narrow every time.

| also tried | result |
|---|---|
| a decoder's first pass as single chunks come, which [an earlier entry](stages-of-a-block.md) proposed | impossible. Every chunk is first multiplied by the locator, which depends on all that are missing |
| leaving out, at run time, the butterflies of rows that are zero or unwanted | the branches took more than the butterflies: 300 instructions for 100 |
| rounds of 44 or 64 columns in the upper levels, not 22 | within the noise |
| coding threads at the usual priority, or with the usual time slice; the tail on one thread | four real validators with three coding threads each on three cores, two runs of each: medians of 33 and 23 ms as it is, 38 and 30 at the usual priority and slice, 38 and 23 with the usual slice, 48 and 30 on one thread. None was changed |
| the correction by a dense matrix, or through the usual transforms | by count, 128 units for 512 chunks, and about 35 for any number, against 14. Not built |
| symbols in bit planes | by count 14% of the AVX2 kernel. Not built |

## The rest of the path

- **To the client**, 16 MB took 7 to 11 ms on this machine and 14 ms among 400 validators on separate ones. The node sends from the block's own memory, so that is the kernel's two copies and the client.
  The save runs at a lower priority than the read. Neither was changed.
- **From the publish call to the first chunk**, 2 MB took 13 to 17 ms among twelve validators on three cores. In a profile of two blocks, the node had 5 to 9 of them: 2 for the upload, 3 for the encoding, and the rest for the guard and three turns of the network thread.
  The others passed before the request came, while the harness opened a connection to every node. Only the encoding is shorter now.
- Followers, blocks with a recipe, and blocks that are fetched by root do not begin early.
- With 1,000 late chunks the correction outgrows the second-level cache, and costs twice what its count says. Doing it in strips of columns was not tried.

`bench/rebuild/run.py OLD NEW [--avx2]` times real nodes of any builds. `cargo bench -p swell-codec --features batch-hashing -- 16` has the codec's two phases, on orders that imitate the narrow and the wide.
