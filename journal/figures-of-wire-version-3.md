# The figures of wire version 3

## The question

Custody, signing, the data path and the sending of blocks under load were all rebuilt. Did the loaded cases gain, and did the standard ones lose?

*Old* is the last release, 02005d91. *A* is d111927b, and *B* is 4e2c2e78, six commits later. All are release builds, on a 32-core EPYC virtual machine with 128 GB.
Later commits, among them the quota for slices and changes to repair and to old blocks' requests, were not timed here. Every run is listed, and no seed had been used for tuning.
[The release's own figures](#the-release) are at the end. Times are in seconds. [Performance](../docs/performance.md) has the definitions and the limits.

## Real processes

Old and new took turns, on an otherwise idle machine. For `full-links`, and likewise for `fast-chain` with 12 validators and `TMPDIR=/dev/shm`:

    sed 's/^count = 100$/count = 32/' scenarios/load/full-links.toml > full-links.toml
    swell testnet full-links.toml --json --seed S

The old release does not know the table `[expect.load]`, so leave that out.

| scenario | build | seed | p50 | p99 | worst third | download | slowest pair | CPU-ms a node and block | peak MB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| full-links | old | 2736161 | 0.317 | 6.956 | 7.320 | 1.593 | 10.031 | 40 | 183 |
| full-links | old | 7867876 | 0.396 | 6.608 | 7.225 | 1.628 | 8.425 | 41 | 186 |
| full-links | old | 5147225 | 0.440 | 7.051 | 7.451 | 1.621 | 9.523 | 41 | 180 |
| full-links | A | 14214588 | 0.266 | 0.473 | 0.490 | 1.157 | 0.691 | 25 | 164 |
| full-links | A | 10474256 | 0.273 | 0.583 | 0.653 | 1.166 | 0.845 | 26 | 157 |
| full-links | A | 10157749 | 0.285 | 0.452 | 0.459 | 1.164 | 0.590 | 27 | 161 |
| full-links | B | 12623802 | 0.278 | 0.452 | 0.475 | 1.153 | 0.652 |   |   |
| full-links | B | 16590685 | 0.278 | 0.570 | 0.722 | 1.178 | 0.963 |   |   |
| full-links | B | 6879773 | 0.300 | 0.459 | 0.480 | 1.167 | 0.799 |   |   |
| fast-chain | old | 7027287 | 1.275 | 3.789 | 4.024 | 1.787 | 4.397 | 426 | 654 |
| fast-chain | old | 1379927 | 0.902 | 3.268 | 4.138 | 1.770 | 4.228 | 298 | 655 |
| fast-chain | old | 11579535 | 1.013 | 2.931 | 2.982 | 1.732 | 3.576 | 304 | 610 |
| fast-chain | A | 9552415 | 0.382 | 0.606 | 0.606 | 1.181 | 0.961 | 209 | 475 |
| fast-chain | A | 7925538 | 0.395 | 0.621 | 0.628 | 1.160 | 0.790 | 217 | 477 |
| fast-chain | A | 11930754 | 0.382 | 0.757 | 0.910 | 1.166 | 0.931 | 224 | 441 |

No pair was undelivered. Every old run broke P2a, and no new one broke a promise. Every new run misses its limit, which is 0.45 or 0.50.
The virtual CPUs waited for the host's for 11 to 12 s in all during the first old round and the second of A, and under 3 s in the others. That does not explain the 0.722 or the 0.910.

`overload/a-burst` ran beside up to 30 simulations of the lowest priority, so its machine was not quiet.

| build | seed | p99 from 26 s after the burst | slowest pair | undelivered of 1,800 |
|---|--:|--:|--:|--:|
| old | 15500 | never | never | 898, which broke P2c |
| B | 10619 | 2.285 | 12.21 | 0 |
| B | 9776 | 1.426 | 13.835 | 0 |

### On loopback

These also took turns. The throughput was taken by a separate script with the workload of `bench/throughput/run.py`. The scripts of the last two rows are not in the repository.

| | old | B |
|---|---|---|
| Gbit/s a node | 0.661, 0.647, 0.562 | 1.319, 1.180, 1.355 |
| CPU-ms a MB | 13.75, 14.62, 16.15 | 9.28, 9.83, 8.95 |
| from publish to client, median ms | 289, 282, 330 | 166, 183, 161 |
| four validators publish 48 blocks of 20 kB at once, eight times: the slowest certificate | 7.48, 7.09, 6.76 | 6.49, 6.34, 6.49 |
| a follower of only the proposer gets a block of 1 MB | 6.66, 6.65, 6.63 | 6.54, 6.51, 6.54 |

The last two faults remain.

## Simulated

`swell sim scenarios/NAME.toml --json --seed S`, with the seeds 525530, 525531 and 525532 in that order. No pair was undelivered.

| scenario | p99, old | p99, B | slowest pair, old | slowest pair, B |
|---|---|---|--:|--:|
| brief | 1.844, 1.844, 1.852 | 1.846, 1.848, 1.846 | 1.858 | 1.864 |
| brief-storm | 1.982, 1.984, 1.978 | 1.980, 1.974, 1.992 | 1.996 | 2.010 |
| scaled | 1.588, 1.598, 1.624 | 1.588, 1.602, 1.614 | 1.692 | 1.682 |
| scaled-storm | 1.718, 1.718, 1.698 | 1.706, 1.724, 1.700 | 1.784 | 1.814 |
| five-regions | 0.346, 0.356, 0.346 | 0.346, 0.352, 0.348 | 0.368 | 0.372 |
| fast-rounds | 0.250, 0.226, 0.226 | 0.250, 0.230, 0.230 | 0.302 | 0.298 |

The differences go both ways, and are no larger than those between seeds. The next table is of B alone.

| scenario | p99 | worst third | download | slowest pair |
|---|---|---|---|---|
| load/full-links | 0.382, 0.414, 0.414 | 0.390, 0.418, 0.418 | 1.160, 1.170, 1.165 | 0.492, 0.532, 0.618 |
| load/full-links-storm | 0.506, 0.532, 0.538 | 0.520, 0.544, 0.564 | 1.208, 1.226, 1.219 | 0.712, 0.638, 0.684 |
| load/short-slots-storm | 0.850, 0.730, 0.866 | 0.938, 0.870, 0.936 | 1.185, 1.187, 1.184 | 1.058, 0.960, 1.038 |
| load/large-blocks | 1.688, 1.658, 1.690 | 1.716, 1.668, 1.704 | 1.131, 1.133, 1.131 | 1.726, 1.682, 1.730 |
| load/fast-chain | 0.436, 0.406, 0.500 | 0.474, 0.498, 0.590 | 1.159, 1.158, 1.150 | 0.518, 0.568, 0.628 |
| load/fast-chain-storm | 0.472, 0.568, 0.582 | 0.504, 0.602, 0.594 | 1.196, 1.197, 1.197 | 0.568, 0.666, 0.654 |
| load/small-blocks | 0.212, 0.238, 0.240 | 0.240, 0.240, 0.246 | 2.588, 2.679, 2.496 | 0.260, 0.278, 0.262 |
| overload/a-burst | 10.974, 10.526, 11.532 | 11.532, 11.338, 12.360 | 1.235, 1.231, 1.231 | 15.632, 13.886, 14.102 |
| overload/a-crash-at-peak | 0.596, 0.542, 0.730 | 0.682, 0.630, 0.950 | 1.189, 1.192, 1.196 | 1.374, 1.454, 1.766 |
| overload/a-fifth-withhold-at-peak | 0.496, 0.522, 0.626 | 0.520, 0.546, 0.646 | 1.213, 1.210, 1.213 | 0.816, 0.812, 1.640 |
| overload/a-healed-partition | 2.922, 3.562, 5.712 | 5.132, 4.932, 8.646 | 1.333, 1.354, 1.318 | 7.532, 6.980, 11.512 |
| overload/a-tenth-come-back-empty | 0.472, 0.512, 0.606 | 0.476, 0.560, 0.664 | 1.272, 1.270, 1.266 | 1.574, 1.840, 2.256 |
| streams/built-over-6-s | 0.324, 0.298, 0.326 | 0.336, 0.298, 0.328 | 1.222, 1.223, 1.226 | 0.336, 0.298, 0.332 |
| streams/built-over-2-s-storm | 0.634, 0.790, 0.612 | 0.656, 0.818, 0.612 | 1.303, 1.312, 1.299 | 0.676, 0.830, 0.636 |
| proposers/sixteen | 0.370 | 0.404 | 1.174 | 0.758 |
| proposers/sixteen-storm | 0.498 | 0.506 | 1.223 | 1.224 |

The p99 after the fault was 1.152, 0.980 and 1.066 in `a-burst`, 0.440, 0.414 and 0.438 in `a-crash-at-peak`, and 3.308, 3.878 and 6.512 in `a-healed-partition`.
The last broke P2a on all three seeds. The old release had 2.7 there on another seed, so this case has not gained, and may have lost.

`sixteen-storm` missed its limit of 0.7 for a whole slot; the figure was not kept. `everybody` had not ended after ten minutes. The other scenarios with several proposers, `scale/four-thousand`
and all with 1,000 validators were not run. The streams are from before [their quota](streams-of-slices.md#two-mends).

## After credits, runs and coding in bands

The last release and 0cce37a0 took turns on the quiet EPYC, with their data in memory. Each run drew its own seed. No pair was undelivered.

| build | seed | full-links at 32: p99 | worst third | download | broken | Gbit/s on loopback | CPU-ms a MB |
|---|--:|--:|--:|--:|---|--:|--:|
| old | 7523 | 7.282 | | 1.626 | P2a | 0.689 | 13.75 |
| new | 2906 | 0.398 | 0.413 | 1.155 | | 2.331 | 7.24 |
| old | 1612 | 6.798 | | 1.670 | P2a | 0.663 | 13.97 |
| new | 12181 | 0.369 | 0.370 | 1.145 | | 2.355 | 7.32 |
| old | 14233 | 8.172 | | 1.664 | P2a, P4 | 0.706 | 13.77 |
| new | 8071 | 0.419 | 0.486 | 1.142 | | 2.438 | 7.16 |

The last run misses the limit of 0.45, and has not been traced. Six earlier seeds, on two earlier builds, had given 0.35 to 0.40.

## The release

These figures stood in the manual until 0.2.0. They are of a release build of cc0907cd, and a figure in bold misses its limit. Rows marked † are of the later fixes to [seeding and refusals](seeds-that-waited.md) or [streams](streams-on-full-links.md).
Its runs [on separate machines](wire-3-on-machines.md) and [on one machine](real-nodes-beside-02005d91.md) have entries of their own.

### Where the link is no limit

Four real validators on loopback publish 40 blocks of 16 MB in turn, two at a time: the workload of `bench/throughput/run.py target/release/swell --data /dev/shm`.
A cell has Gbit/s a node, and CPU-ms a MB. The project requires 5 and 5. [The journal](cache-misses-and-lone-packets.md#what-bounds-it-now) says what bounds them.

| three runs each | 02005d91 | cc0907cd |
|---|---|---|
| the EPYC | 0.52 to 0.76; 12.4 to 17.1 | **1.9 to 2.7; 5.7 to 6.9** |
| a Xeon of 32 cores with GFNI, nearly idle | 1.03 to 1.05; 8.9 to 9.1 | 7.5 to 7.6; 3.3 |
| eight of its cores | 0.93 to 0.97; 9.5 to 9.7 | **3.8 to 4.2**; 3.2 |

That Xeon's speed [varies with its host](real-nodes-beside-02005d91.md). When 02005d91 moves only 0.6 Gbit/s on it, expect this release to **miss both limits**.

Other sizes and interfaces have one short run each, on the EPYC. With the handle, the nodes share one process: `cargo bench --workspace --bench throughput`.

| `--mb` | HTTP | on a disk | `--one-core` | `--cli` | the handle |
|--:|--:|--:|--:|--:|--:|
| 0.1 | 0.12; 53 | 0.12; 51 | 0.17; 34 | 0.03; 72 | 0.13; 40 |
| 1 | 0.69; 11.2 | 0.75; 10.5 | 0.77; 7.6 | 0.29; 13.2 | 0.81; 9.1 |
| 16 | 2.53; 6.6 | 2.69; 5.6 | 1.58; 3.9 | 1.36; 6.4 | 3.40; 6.0 |
| 128 | 3.37; 5.4 | 3.53 (2.27 saved); 4.8 | 1.09; 5.6 | 2.29; 5.2 | 5.94; 4.8 |

### Beside other systems

Twelve real processes run for a minute on kernel links of 100 to 500 Mbps, with the world's delays and 400 ms slots ([method](../bench/peers/README.md#sustained-load), [every run](peers-under-load.md)).
Several networks ran at once on a 32-core EPYC, with data in memory. Load is block bytes as a share of the slowest link; it is carried if p99 stays within 2 s.
Each peer has its best run and settings, and Swell one run with defaults. Cells are without loss; with 5%.

| system | p99 at 20% load, s | at 72% | highest load carried |
|---|--:|--:|--:|
| Swell | 0.27; 0.36 | 0.55; 0.62 | 80%; 80% |
| Turbine, without repair and excused 5% of deliveries | 0.38; 0.39 | | 45%; 45% |
| commonware, tuned and in slices | 0.29; 1.04 | 1.10; 2.45 | 72%; 45% |
| commonware, as shipped | 0.42; 1.03 | | 35%; 28% |
| gossipsub, in pieces | 0.84; 2.88 | | 35%; under 20% |
| everybody proposes: Swell | **0.24**; 0.34 | **0.43**; 0.70 | 80% or more; **72%** |
| everybody proposes: commonware's plain broadcast | 0.19; 0.88 | 0.39; 0.99 | 80% or more, in both |

- Twice Turbine's load is **missed: 1.8 times.** Turbine's 45% is from a busy Xeon; at 40% it needs next to no repair.
- Half of tuned commonware's p99 at 72% holds narrowly: 0.49, and 0.43 on a second seed.
- No slower than any at 20% is **missed beside the plain broadcast without loss.** With one proposer it is a tie: on a second seed Swell takes 0.308 s, and commonware 0.306.

### Full links

These are simulated, with 60 to 100 validators and two fresh seeds each. Every block was delivered.

| scenario in `load/` | worst third, s | limit | download |
|---|---|--:|--:|
| full-links: 1 MB every 100 ms, 80% load | 0.34, 0.36 | 0.42 | 1.16 |
| full-links-storm | 0.37, 0.39 | 0.54 | 1.21 |
| short-slots-storm: 3.6 MB every 400 ms | 0.56, 0.62 | 0.65 | 1.19 |
| large-blocks: 16 MB every 1.6 s | 1.66, 1.68 | 1.75 | 1.14 |
| fast-chain: 16 MB every 200 ms, one seed † | **0.45** | 0.44 | 1.15 |
| the same among 12, ten seeds | 0.41 to 0.48, and one **0.51** | 0.50 | 1.17 to 1.25 |
| fast-chain-storm | 0.45, 0.50 | 0.60 | 1.20 |
| small-blocks: 100 kB on 1 Gbps | 0.17, 0.17 | 0.19 | 2.4 |

#### Overload and faults under load

Simulated, on fresh seeds.

| scenario in `overload/` | figure, s | each seed | limit |
|---|---|---|--:|
| a-burst: 20 s at 100%, then 55% | p99 from 26 s after it | 0.96, 0.99 | 1.2 |
| a-healed-partition | p99 from 5 s after it | 0.84, 0.88 | 1.2 |
| a-crash-at-peak | p99 from 2 s after it | 0.31, 0.34 | 0.55 |
| | the slowest pair | 0.88, 1.15 | 1.5 |
| a-fifth-withhold-at-peak | worst third | 0.42, 0.50 | 0.58 |
| a-tenth-come-back-empty | worst third | 0.43, 0.47 | 0.65 |
| a-third-colludes-at-half-load, on two seeds known to be hard † | worst third | 1.26, 1.68 | 2.0 |

The burst delays blocks by up to 7.7 s, or 1.5 s if the chain keeps to the advised size. [Checks](../docs/scenarios.md#how-the-checker-reads-the-promises) of deadlines that the links cannot meet were not judged: P2a, P2e and P5c in the burst, and P2c after the partition and in `a-tenth-come-back-empty`. No other promise was broken.

A chain that keeps ignoring the advice has blocks refused. These runs have 16 validators on 2 Mbps, slots of 1 s and three seeds. The promise is 12 s.

| offered load | refused | slowest pair of an accepted block, s |
|---|---|---|
| 110% | 16 or 17 of 60 | 10.1, 11.0, 11.6 |
| 160% | 21 of 40 | 6.4, 8.4, 8.6 |
| 320% | 19 of 25 | **13.1, 13.6, 17.5** |
| 320% from four proposers among 7, eight seeds | 71 to 75 of 100 | 10.4 to **12.9**, and one **24** |
| 118% among 260 on 12 Mbps, slots of 150 ms, one seed † | 15 of 100 | **12.8** |

### Streams

16 MB is [streamed as it is built](../docs/embedding.md#streaming-a-block), and the clock starts at its last byte. These are 100 simulated validators, and the worse of two fresh seeds.

| scenario in `streams/` | p50 | p99 of the worst third | limit | download | limit |
|---|--:|--:|--:|--:|--:|
| built-over-6-s | 0.12 | 0.22 | 0.30 | 1.22 | 1.25 |
| built-over-2-s-storm † | 0.29 | **0.65** | 0.50 | 1.27 | 1.3 |

### Several proposers

These are simulated, and each cell has the worst of its fresh seeds.

| scenario in `proposers/` | seeds | worst third | limit | slowest pair | download |
|---|--:|--:|--:|--:|--:|
| sixteen: 1 MB each every 200 ms, among 60 | 2 | 0.26 | 0.42 | 0.30 | 1.15 |
| sixteen-storm | 2 | 0.42 | 0.60 | 0.61 | 1.20 |
| sixteen-at-home | 2 | 0.49 | 0.62 | 0.79 | 1.27 |
| sixteen-every-50-ms | 2 | 0.23 | 0.35 | 0.31 | 1.22 |
| everybody: 60 uneven blocks every 200 ms | 2 | 0.27 | 0.50 | 0.38 | 1.24 |
| a-third-floods: the honest blocks, which take 0.46 to 0.50 with no flood | 3 | 0.46 | 0.70 | 0.56 | |

**Uneven blocks that overfill single slots [take seconds](../docs/known-issues.md#several-proposers).**

The rest was measured on four cores of a busy Xeon. The nodes are release builds on loopback, with their data in memory.

| | result | method |
|---|---|---|
| an aggregate certificate at 1,000 validators | 315 bytes; verified in 2.2 ms | the least of 50 times, in the test `at_a_thousand_…` |
| the DAG example, with four validators | 18 rounds and 36 to 37 MB certified a second | `examples/dag_mempool.py --rounds 100`, three runs |
| a block of 2 kB, at each of twelve nodes | **0.8 ms of CPU.** It takes [about 8 kB of disk](../docs/storage.md#how-much-space) | `cargo bench --workspace --bench small_blocks -- 12 2000 50 30` |
| blocks of 100 kB, two at a time | **0.12 to 0.15 Gbit/s, and 23 to 24 CPU-ms a MB** | `bench/throughput/run.py --mb 0.1 --blocks 600`, three runs |

### Large sets

From here on all figures are simulated, on one fresh seed (from 63001) unless a row has several, whose other cells then have the worst. Every block was delivered, and every proposer kept its cap.
A run with fewer blocks than its file says so. These runs raise `validators.count` to 1,000, and have all their blocks:

| scenario | worst third | limit | download | limit |
|---|--:|--:|--:|--:|
| load/full-links | 0.39 | 0.42 | 1.18 | 1.2 |
| load/full-links-storm, on two seeds known to be hard † | 0.39, 0.43 | 0.54 | 1.22 | 1.25 |
| load/fast-chain | 0.42 | 0.44 | 1.14 | 1.2 |
| streams/built-over-6-s | 0.19 | 0.30 | 1.21 | 1.25 |
| proposers/sixteen | 0.26 | 0.42 | 1.17 | 1.25 |

In `scale/four-thousand` the slowest pair took 0.60 s (limit 1.0), and the most links were 361 (limit 400).
`ten-thousand` has a p99 of 1.80 (limit 1.85), certificates within 3.2 s, and up to 652 links. Its busiest uplink has 2.23 times the median load.

### The standard scenarios

The download's limit is 1.3 where nobody crashes or lies, except in the last two rows. There too, no uplink may be twice as busy as the median; the most was 1.92.

| scenario | p99 | limit | proposer | download |
|---|--:|--:|--:|--:|
| brief: 100 validators, 2 MB, 10 Mbps | 1.85 | 2.0 | 1.25 | 1.16 |
| brief-storm, which its links bound | 1.98, 1.98, 1.98 | 2.0 | 1.34 | 1.18 |
| scaled: 250 validators, 2 MB | 1.59 | 1.75 | 2.33 | 1.25 |
| scaled-storm | 1.68, 1.69, 1.74 | 1.85 | 2.35 | 1.30 |
| full-blocks: 64 validators, 16 MB | 1.63 | 1.9 | 2.33 | 1.25 |
| thousand, 6 blocks | 1.73 | 2.0 | 2.36 | 1.24 |
| tidewater: 1,000 validators, 16 MB, 10 blocks | 1.64, 1.66 | 1.70 | 2.28 | 1.19 |
| tidewater-storm, 10 blocks | 1.73, 1.76 | 1.80 | 2.37 | 1.20 |
| tidewater-crash, 6 blocks | 1.79 | 2.0 | 2.39 | 1.25 |
| tidewater-liars, 6 blocks | 1.90 | 2.0 | 2.37 | 1.25 |
| big-blocks: 128 MB, 2 blocks | 2.09 | 2.3 | 1.66 | 1.10 |
| five-regions: 500 validators, 746 kB | 0.37, 0.37, 0.37 | 0.38 | 2.40 | 1.73 |
| fast-rounds: 200 validators, 2 MB, 1 Gbps | 0.21 | 0.28 | 2.23 | 1.69 |

### Realistic links

| scenario | p99 | worst block | limit |
|---|--:|--:|---|
| real-links; wrong-hints | 1.59; 1.58 | 1.65 | 1.75 |
| real-links-storm | 1.68 | 1.74 | 1.9 |
| shared-links | **2.14, 2.28, 2.35** | 2.49 | 2.0 |
| shifting-links, where halved links have later deadlines | no pair late | 3.08 | 99% on time |
| changing-links | 1.62 | 1.69 | 2.0 |
| wrong-estimate | 1.74 | 1.78 | no block over 2.0 |
| the same in a storm; with queues of 5 ms | 1.79; 2.00 | 1.82; 2.17 | none over 2.6 |
| cold-start, 2 blocks | 1.77 | 1.77 | 2.5 |
| 4; 5; 7 validators | 1.70; 1.65; 1.64 | 1.70 | 2.0 |
| the same, and one withholds | 1.83; 1.86; 1.78 | 1.86 | 3.2 |
| proposers-serving-history, 4 blocks | 1.65 | 1.66 | 2.0 |
| never-idle, its full blocks | 1.71 | 1.74 | 1.85 |
| links/beside-tcp | 2.59 | 2.63 | 3.0 |
| faults/late-block-overlap: the late block; the next | | 1.69; 2.44, **2.51, 2.52** | 1.9; 2.5 |

`shared-links` misses because a node [cannot see who shares its uplink](the-link-controller.md). An operator who knows can set `max_up_mbps`.

### Blocks that are not new

These have 1,000 validators and 4 blocks of 16 MB. Bytes include all that went ahead, but not the mempool's own gossip.

| scenario | assumes | p99 | limit | download | limit |
|---|---|--:|--:|--:|--:|
| compressible | zstd leaves 0.55, as of Ethereum's transactions | 1.09 | 1.25 | 0.66 | 0.85 |
| items/compressible-storm | the same, in a storm | 1.13 | 1.80 | 0.69 | |
| known | 70% was gossiped, and each validator lacks 2% of that | 0.83 | 1.05 | 0.46 | 0.6 |
| ahead | the proposer had all but the last 250 ms of it over 6 s | 0.32 | 0.60 | 1.22 | 1.5 |
| ahead-storm | the same, in a storm | 0.39 | 0.70 | 1.30 | 1.6 |
| ahead-and-known | both | 0.35 | 0.60 | 0.43 | 0.65 |

The simulator codes on one thread, and a node on four. With 64 validators and 4 blocks, `ahead-heavy-64` (40 MB) takes 0.53, and `items/alternating-ahead` 1.64, like a plain block.
If all caches are empty, `known` takes 1.72. If a tenth are, the slowest of those takes 2.01, which is **0.36 s** more than with a plain block (limit 0.3).

![p99 against the share known, and against the miss rate](../docs/items.svg)

`bench/items-chart.py --validators 64 --blocks 5` draws the chart, from the last three blocks of the file's own seed.

### Under attack

The attackers collude.

| scenario | p99 | worst block | limit |
|---|--:|--:|--:|
| attack-tenth | 1.86 | 1.97 | 2.0 |
| attack-third | 2.42 | 2.55 | 2.8 |
| attack-third-100 | 2.17 | 2.31 | 2.8 |
| attack-third-late-turns, 10 blocks | 2.42 | 2.55 | 2.8 |
| tidewater-attack, 2 blocks | 2.22 | 2.27 | 2.8 |
| items/compressible-attack, 6 blocks | 1.83 | 1.91 | 2.8 |
| ahead-attack, 10 blocks | 2.47 | 2.63 | 2.8 |
| attacks/block-ahead-of-its-turn | 2.32 | 2.44 | 3.0 |

Under `attack-third` an honest node uploads 5.9 times the block in each slot. [Other attacks](../docs/known-issues.md#late-blocks-under-attack) delay blocks for longer.
The [search for attacks](../docs/simulator.md#the-search-for-attacks) found seven in about 2,000 runs, so expect more.

TCP's share of a link and the time to catch up were not measured for this release. Real transactions and hostile followers were [measured only on earlier code](figures-of-wire-version-2.md).
