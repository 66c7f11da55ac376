# Real nodes beside 02005d91

**The question.** What does cc0907cd do on real processes, beside the last release? This entry has every run.

The machine is a 32-core EPYC virtual machine (Zen 3, AVX2). 32 GB of its memory were touched beforehand. Both programs are release builds, and their data was in memory.
They took turns, on the seeds 830411 to 830413, in that order in each table. *Stolen* is the time that the host withheld from all cores during the run, in seconds.

## Scenarios

| scenario | build | p50 | p99 | worst third | download | CPU-ms | MB | stolen | broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| full-links, 32 validators, 200 blocks | old | 0.50 | 7.18 | 7.56 | 1.54 | 40 | 197 | 6 | P2a |
| | | 0.44 | 11.9 | never | 1.61 | 44 | 225 | 4 | P2a, P2b, P2e, P4, P5c |
| | | 0.61 | 7.28 | 8.06 | 1.58 | 51 | 206 | 156 | P2a |
| | new | 0.23 | 0.358 | 0.365 | 1.15 | 19 | 136 | 0 | |
| | | 0.21 | 0.350 | 0.355 | 1.15 | 25 | 138 | 17 | |
| | | 0.22 | 0.349 | 0.363 | 1.14 | 27 | 135 | 82 | |
| fast-chain, 12 validators, 30 blocks | old | 1.00 | 2.51 | 4.01 | 1.71 | 304 | 653 | 2 | P2a |
| | | 1.49 | 4.22 | 4.49 | 1.73 | 337 | 672 | 4 | P2a |
| | | 1.64 | 4.96 | 5.21 | 1.77 | 341 | 638 | 21 | P2a |
| | new | 0.30 | 0.452 | 0.462 | 1.19 | 134 | 221 | 0 | |
| | | 0.34 | 0.511 | **0.527** | 1.18 | **166** | 224 | 5 | |
| | | 0.33 | 0.535 | **0.549** | 1.15 | **168** | 225 | 17 | |
| full-blocks, 32 validators, 5 blocks | old | 1.55 | 1.714 | 1.722 | 1.25 | 332 | 104 | 2 | |
| | | 1.52 | 1.668 | 1.671 | 1.26 | 346 | 104 | 2 | |
| | | 1.54 | 1.721 | 1.722 | 1.22 | 339 | 102 | 9 | |
| | new | 1.54 | 1.754 | 1.757 | 1.25 | **323** | 140 | 11 | |
| | | 1.51 | 1.659 | 1.660 | 1.26 | **293** | 140 | 3 | |
| | | 1.54 | 1.697 | 1.699 | 1.23 | **308** | 141 | 7 | |
| sixteen, 16 validators | new | 0.19 | 0.308 | 0.320 | 1.11 | 15 | 304 | 20 | |
| sixteen, 20 | new | 3.28 | 7.91 | **never** | 1.23 | 25 | 910 | 141 | P2a, P2e, P5c |
| sixteen, 24 | new | 8.13 | never | **never** | 0.98 | 25 | 624 | 149 | P2a, P2c, P2e, P5c |
| built-over-6-s, 32; the first seed | new | 0.30 | 0.392 | 0.395 | 1.21 | 680 | 186 | 25 | |
| brief-storm; from here on 3 blocks, and the last seed | new | 2.00 | **2.027** | 2.028 | 1.16 | 230 | 44 | 9 | P2a |
| scaled-storm | new | 1.44 | 1.751 | 1.755 | 1.27 | 185 | 46 | 99 | |
| ahead-64 | new | 0.52 | 0.599 | 0.602 | 1.23 | 659 | 202 | 24 | |
| known-64 | new | 0.82 | **1.097** | 1.103 | 0.46 | 370 | 190 | 10 | |
| compressible-64 | new | 1.03 | 1.243 | 1.247 | 0.70 | 319 | 159 | 6 | |
| attack-third-100 | new | 1.88 | 2.216 | 2.216 | 1.60 | 483 | 54 | 59 | |

`fast-chain` met its limits in the run with nothing stolen, and in [two more on a quiet instance](cache-misses-and-lone-packets.md#on-the-epyc). Its two misses were not traced.
`full-blocks` takes only a tenth less CPU than before, and 37 MB more memory.

`built-over-6-s` took 0.27 s on an earlier build and instance. With 12 validators on eight cores of a Xeon, d69a5111 and cc0907cd both took 0.23. So we take the rise to be the host's, but have not shown that.

**`a-burst`** ran six times at once to save time: both builds on each seed. The host withheld 2,040 s meanwhile, two fifths of the machine.
From 26 s after the burst, the new build's p99 was 1.024, 1.039 and 1.038 s, and it delivered all 1,800 pairs. The old one left 824, 838 and 594 undelivered.

## A saturated host

`sixteen` left 38 of 9,120 pairs undelivered with 20 validators, and 3,960 of 11,040 with 24. A refused publish counts as undelivered, and those runs end seconds after their last block.
To see whether anything is lost, 20 validators ran on eight cores of the Xeon with `tail_s = 70`. Nodes refused 77 of the 480 publishes as `backlogged`.
Each of the other 403 blocks reached every validator, the slowest after 11.3 s. A node took up to 885 MB. The run with 24 was not repeated so.

## Throughput

Four validators, 40 blocks of 16 MB, two at a time. A cell has Gbit/s a node, and CPU-ms a MB. The manual has the single runs of other sizes and interfaces.

| | first | second | third |
|---|--:|--:|--:|
| EPYC, old | 0.52; 16.8 | 0.57; 17.1 | 0.76; 12.4 |
| EPYC, new; 10 s were stolen in the third | 2.54; 6.38 | 2.73; 5.74 | 1.91; 6.92 |
| a nearly idle Xeon of 32 cores, old | 1.03; 9.06 | 1.05; 9.01 | 1.04; 8.94 |
| the same, new | 7.61; 3.29 | 7.46; 3.30 | 7.54; 3.31 |
| eight cores of a shared Xeon, old | 0.93; 9.69 | 0.93; 9.45 | 0.97; 9.48 |
| the same, new | 3.83; 3.24 | 4.05; 3.19 | 4.17; 3.15 |

The whole Xeon meets the goal of 5 and 5, but mostly because the machine itself was faster than [when it missed them](the-bypass.md#results), we assume through a quieter host.
The old build moved 0.6 Gbit/s then, and the new code's lead is about sevenfold both times.

Those eight cores gave about 2.8 Gbit/s at 4.5 CPU-ms for nearly the same code while the rest of their machine was full. So only figures that took turns compare.
