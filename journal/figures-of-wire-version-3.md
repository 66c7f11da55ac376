# The figures of wire version 3

## The question

Custody, signing, the data path and the sending of blocks under load were all rebuilt. Did the loaded cases gain, and did the standard ones lose?

*Old* is the last release, 02005d91. *A* is d111927b, and *B* is 4e2c2e78, six commits later. All are release builds, on a 32-core EPYC virtual machine with 128 GB.
Later commits, among them the quota for slices and changes to repair and to old blocks' requests, were not timed here. Every run is listed, and no seed had been used for tuning.
Times are in seconds. [Performance](../docs/performance.md) has the definitions and the limits.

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
