# The figures of wire version 5

**The question.** The live path was redesigned for messy links. Do the standard scenarios still keep their limits? [Performance](../docs/performance.md) has the definitions and the limits.

## Simulated

These are of a release build of d85caf12: `swell sim scenarios/NAME.toml --seed S --blocks N --json`. Each scenario ran once, on a seed that was drawn at random, and every finished run is here.
Many have fewer blocks than their files, to save time. Times are in seconds. The *worst block* is the highest p99 of one block.

| scenario | validators | seed | blocks | p50 | p99 | worst third | worst block | slowest pair | undelivered | proposer | download | broken |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| brief | 100 | 897410 | 10 | 1.836 | 1.874 | 1.886 | 1.892 | 1.892 | 0 | 1.24 | 1.16 |  |
| brief-storm | 100 | 899676 | 10 | 1.952 | 1.982 | 1.982 | 2.018 | 2.018 | 0 | 1.33 | 1.18 |  |
| scaled | 250 | 900443 | 10 | 1.386 | 1.586 | 1.592 | 1.604 | 1.630 | 0 | 2.32 | 1.24 |  |
| scaled-storm | 250 | 886379 | 10 | 1.600 | 1.702 | 1.708 | 1.722 | 1.724 | 0 | 2.36 | 1.27 |  |
| full-blocks | 64 | 887313 | 8 | 1.556 | 1.646 | 1.670 | 1.676 | 1.676 | 0 | 2.37 | 1.21 |  |
| fast-rounds | 200 | 891271 | 10 | 0.116 | 0.192 | 0.198 | 0.218 | 0.220 | 0 | 2.22 | 1.69 |  |
| few-validators | 4 | 911683 | 20 | 1.590 | 1.764 | 1.764 | 1.764 | 1.764 | 0 | 2.30 | 1.47 |  |
| cold-start | 250 | 887281 | 2 | 1.546 | 1.630 | 1.630 | 1.630 | 1.656 | 0 | 1.32 | 1.82 |  |
| wrong-estimate | 250 | 881703 | 20 | 1.496 | 1.884 | 1.888 | 1.894 | 1.900 | 0 | 2.33 | 1.25 |  |
| real-links | 250 | 882044 | 8 | 1.492 | 1.588 | 1.596 | 1.600 | 1.670 | 0 | 2.25 | 1.21 |  |
| real-links-storm | 250 | 907993 | 8 | 1.514 | 1.730 | 1.744 | 1.758 | 1.796 | 0 | 2.35 | 1.27 |  |
| wrong-hints | 250 | 899054 | 6 | 1.364 | 1.608 | 1.626 | 1.632 | 1.698 | 0 | 2.05 | 1.24 |  |
| shared-links | 250 | 911912 | 10 | 1.592 | 2.186 | 2.198 | 2.220 | 2.232 | 0 | 2.34 | 1.35 | P2a |
| attack-tenth | 250 | 880080 | 20 | 1.622 | 1.902 | 1.936 | 2.008 | 2.022 | 0 | 2.37 | 1.62 |  |
| attack-third | 250 | 887553 | 20 | 1.872 | 2.332 | 2.398 | 2.536 | 2.572 | 0 | 2.39 | 1.73 |  |
| attack-third-100 | 100 | 909448 | 20 | 1.756 | 2.192 | 2.306 | 2.406 | 2.406 | 0 | 2.38 | 1.52 |  |
| tidewater | 1000 | 909865 | 5 | 1.538 | 1.650 | 1.654 | 1.656 | 1.672 | 0 | 2.28 | 1.18 |  |
| tidewater-storm | 1000 | 896938 | 5 | 1.634 | 1.726 | 1.738 | 1.742 | 1.744 | 0 | 2.37 | 1.19 |  |
| ahead-64 | 64 | 912529 | 4 | 0.232 | 0.322 | 0.322 | 0.324 | 0.324 | 0 | 1.30 | 1.21 |  |
| known-64 | 64 | 904456 | 4 | 0.616 | 0.788 | 0.790 | 0.806 | 0.806 | 0 | 0.50 | 0.46 |  |
| compressible-64 | 64 | 894049 | 4 | 1.030 | 1.098 | 1.118 | 1.118 | 1.118 | 0 | 0.88 | 0.69 |  |
| ahead-and-known-64 | 64 | 889980 | 4 | 0.266 | 0.386 | 0.388 | 0.416 | 0.416 | 0 | 0.45 | 0.42 |  |
| ahead-storm-64 | 64 | 894395 | 4 | 0.258 | 0.382 | 0.408 | 0.408 | 0.408 | 0 | 1.51 | 1.26 |  |
| five-regions | 500 | 887202 | 10 | 0.314 | 0.350 | 0.352 | 0.356 | 0.360 | 0 | 2.37 | 1.67 |  |
| load/full-links | 100 | 885651 | 200 | 0.192 | 0.330 | 0.334 | 0.410 | 0.410 | 0 | 2.29 | 1.16 |  |
| load/fast-chain | 60 | 909097 | 30 | 0.292 | 0.436 | 0.452 | 0.496 | 0.496 | 0 | 2.19 | 1.16 | Load |
| load/small-blocks | 100 | 883735 | 60 | 0.070 | 0.166 | 0.170 | 0.184 | 0.184 | 0 | 2.86 | 2.42 |  |
| proposers/sixteen | 60 | 893514 | 240 | 0.140 | 0.258 | 0.260 | 0.302 | 0.302 | 0 | 1.54 | 1.15 |  |
| tidewater-crash | 1000 | 881865 | 4 | 1.434 | 1.764 | 1.770 | 1.784 | 1.824 | 0 | 2.39 | 1.30 |  |
| tidewater-liars | 1000 | 905502 | 4 | 1.388 | 1.884 | 1.916 | 1.944 | 2.082 | 0 | 2.37 | 1.27 |  |
| ahead-attack | 250 | 892475 | 10 | 2.038 | 2.886 | 3.066 | 3.210 | 3.330 | 0 | 2.38 | 2.21 | P2a |
| shifting-links | 250 | 908573 | 20 | 1.214 | 2.988 | 3.028 | 3.052 | 3.158 | 0 | 2.33 | 1.26 |  |

`shared-links` and `load/fast-chain` miss their limits, as they did [with wire version 3](figures-of-wire-version-3.md#the-release). `wrong-estimate` is 0.14 s slower than it was there, and `few-validators` 0.06 s. The seeds differ, and neither was traced.
**`ahead-attack` is a new miss:** its limit is 2.8, and wire version 3 took 2.47 on another seed. It was not traced either.

## Shortly before d85caf12

These checks ran on development builds, after the redesigns had been joined. Only their summary is recorded.

- Sixteen scenarios of `load`, `overload`, `streams` and `proposers` were simulated beside 9ef0a9f2, on three fresh seeds. Fifteen held. `load/large-blocks` missed on one seed with both builds: 1.78 s, against a limit of 1.75.
- Three of those that held were slower: the p99 of `a-burst` by 11%, the slowest pair of `a-crash-at-peak` by 13%, and `fast-chain-storm` by 6%. Three costly scenarios of `proposers`, and `scale`, were not run.
- On kernel links, a sudden loss of 20% gave a median of 1.07 s, where [an earlier build](capacity-and-pace.md) had 0.83. A downlink just below the load completed 86 of the 96 blocks that fit.

## CPU, at 7f5dd167

Release builds of 9ef0a9f2 and 7f5dd167 took turns on a 32-core EPYC virtual machine, with emulated links and data in memory. A cell has three runs in order, and a ratio is of their medians. **No target is met.**

    bench/cpu/cost.py target/release/swell scenarios/load/full-links.toml --validators 32 --slots 120 --data /dev/shm

| | validators; slots | 9ef0a9f2 | 7f5dd167 | ratio | target | bare node |
|---|--:|---|---|--:|--:|--:|
| `full-links`, CPU-ms a node and block | 32; 120 | 21.4, 22.8, 23.9 | 18.4, 17.9, 22.1 | **0.81** | 0.6 | 8.5 |
| `tidewater`, likewise | 32; 3 | 291, 309, 292 | 297, 287, 335 | **1.02** | 0.65 | 118 |
| `small-blocks`, likewise | 100; 25 | 18.8, 20.4, 19.4 | 16.9, 16.1, 20.2 | **0.87** | 0.5 | 4.1 |
| `sixteen`, cores of a node's busiest thread | 16; 30 | 0.70, 0.59, 0.58 | 0.38, 0.38, 0.38 | **0.64** | 0.5 | |
| Gbit/s among four on loopback, blocks of 16 MB | | 2.60, 2.60, 2.49 | 2.76, 2.57, 2.52 | **0.99** | 1.3 | |
| of 1 MB | | 0.79, 0.78, 0.79 | 0.70, 0.77, 0.77 | **0.97** | 1.5 | |
| of 100 kB | | 0.151, 0.145, 0.136 | 0.145, 0.146, 0.118 | **1.00** | 2 | |

| p99 in the same runs | 9ef0a9f2 | 7f5dd167 |
|---|---|---|
| `full-links` | 0.356, 0.359, 0.355 | 0.356, 0.359, 0.364 |
| `tidewater` | 1.71, 1.75, 1.71 | 1.72, 1.73, 1.89 |
| `small-blocks` | 0.153, 0.155, 0.151 | 0.160, 0.148, 0.151 |
| `sixteen` | 3.79, 0.312, 0.323 | 0.339, 0.338, 0.333 |
| `brief-storm`, 100 validators and 3 slots; its limit is 1.98 | 2.015, 2.011, 2.009 | **2.024, 2.022, 2.038** |

Each network ran beside idle ones. The host took the most CPU from the last run. The bare node's figures are single runs on another machine.
Part of the gain in `small-blocks` and `sixteen` is the emulated link's.

## The targets for messy links, on 404eff6c

One simulated run of each file in `scenarios/targets`, with a release build. Every pair was delivered.

| scenario | seed | p50 | p99 | worst third | slowest pair | broken |
|---|--:|--:|--:|--:|--:|---|
| a-giant-among-small-blocks | 672740 | 0.21 | 1.74 | 1.85 | 2.02 | Load |
| a-quarter-gigabyte | 682252 | 0.29 | 0.82 | 0.89 | 1.66 | Load |
| after-a-brown-out | 670502 | 0.22 | 6.44 | 6.82 | 6.91 | Load, P2a, P2e, P5c |
| an-ordinary-bad-day | 675418 | 0.56 | 1.12 | 1.17 | 1.25 | |
| four-uneven-proposers | 1 | 0.23 | 1.48 | 1.76 | 2.50 | Load |
| one-city | 684832 | 0.022 | 0.040 | 0.040 | 0.058 | |
| racks-and-a-thin-ocean | 679160 | 1.11 | 2.28 | 2.57 | 3.09 | Load, P2a |
| restarts-on-busy-links | 669388 | 0.34 | 0.82 | 0.91 | 1.02 | P2c |
| whole-slots | 662952 | 0.11 | 0.37 | 0.41 | 1.00 | Load; a whole slot took 0.51 |
