# Figures of wire version 2

**Everything below was measured before custody, signing and the sending of blocks under load were rebuilt,** and not all on the same build.

## On separate machines

These runs are real, one of each, with 16 MB blocks on links of 100 to 500 Mbps. The bare block takes 1.28 s. In the smaller runs each validator had a machine, whose links `bench/machines.py` shaped from outside.

| validators | case | p99 |
|--:|---|--:|
| 1,000, on 125 machines of 8 cores | calm; storm | **1.93**; 1.82 |
| 48 | calm; storm | 1.63; 1.69 |
| 48 | port speeds declared; beside TCP; with reordering | 1.65; 1.74; 1.72 |
| 32 | the proposer's link changes up to tenfold just before its turn | 1.64 |
| 32 | items are sent ahead | 0.36 |

## On one machine

These runs are real, on a quiet 32-core EPYC virtual machine, with three blocks on each of three fresh seeds. Every block was delivered.

| scenario | limit | p99 |
|---|--:|---|
| brief-storm | 2.0 | **2.01, 2.03, 2.02** |
| scaled-storm | 1.85 | 1.71, 1.80, 1.74 |
| full-blocks | 1.9 | 1.78, 1.80, **1.95** |
| ahead-64 | 0.60 | 0.47, 0.44, 0.46 |
| ahead-storm-64 | 0.70 | 0.45, 0.43, 0.48 |
| known-64 | 1.05 | 0.97, 0.98, 0.98 |
| ahead-and-known-64 | 0.60 | **0.67**, 0.53, 0.58 |
| compressible-64 | 1.25 | **1.26**, 1.22, **1.29** |
| ahead-heavy-64, one run | | 1.24 |
| attack-third-100 | 2.8 | 2.40, 2.23, 2.42 |

With 16 MB blocks, 63 validators rebuild at once on 32 threads, so each millisecond of CPU [costs two of delay](cpu.md#sixty-four-blocks-at-one-moment).
A node then takes up to 192 MB, and 0.27 to 0.62 s of CPU a block. `brief-storm` is bound by its links.

## Simulated

These runs use seeds from 31000, on which nothing was tuned. `tidewater` is the full size: 1,000 validators and 16 MB. The limit is 2.4 for the proposer, and 1.3 for the download if nobody crashes or lies.

| scenario | seeds × blocks | p99 of each seed | worst block | limit | proposer | download |
|---|--:|---|--:|--:|--:|--:|
| tidewater | 3 × 10 | 1.64 to 1.68 | 1.71 | 1.70 | 2.29 | 1.20 |
| tidewater-storm | 3 × 10 | 1.72 to 1.75 | 1.80 | 1.80 | 2.37 | 1.22 |
| tidewater-crash | 1 × 10 | 1.88 | 1.92 | 2.0 | 2.39 | 1.29 |
| tidewater-liars | 3 × 10 | 1.83 to 1.87 | 1.90 | 2.0 | 2.38 | 1.27 |
| full-blocks | 3 × 20 | 1.63 to 1.64 | 1.69 | 1.9 | 2.36 | 1.25 |
| thousand | 1 × 6 | 1.74 | 1.82 | 2.0 | 2.37 | 1.25 |
| big-blocks | 1 × 3 | 2.12 | 2.13 | 2.3 | 2.33 | 1.18 |

Two more runs of `tidewater-crash` were cut short, and their worst block took 1.94.

### Realistic links

| scenario | seeds × blocks | p99 of each seed | worst block | limit |
|---|--:|---|--:|---|
| real-links | 3 × 20 | 1.58 to 1.61 | 1.70 | 1.75 |
| wrong-hints | 3 × 20 | 1.58 to 1.60 | 1.66 | 1.75 |
| real-links-storm | 3 × 20 | 1.71 to 1.74 | 1.83 | 1.9 |
| shared-links | 3 × 20 | 1.84, **2.04, 2.16** | 2.22 | 2.0 |
| shifting-links | 3 × 20 | no pair late | | 99% on time |
| changing-links | 2 × 100 | 1.60 to 1.61 | 1.67 | 2.0 |
| wrong-estimate | 3 × 20 | 1.68 to 1.80 | 1.86 | no block over 2.0 |
| the same in a storm; with queues of 5 ms | 3 × 20 | | 1.94; 2.19 | none over 2.6 |
| cold-start | 6 × 2 | 1.64 to 1.77 | 1.78 | 2.5 |
| 4, 5 and 7 validators | 6 × 20 | 1.63 to 1.89 | 1.89 | 2.0 |
| the same with a liar | 12 × 20 | 1.63 to 2.18 | 2.18 | 3.2 |
| proposers-serving-history | 1 × 4 | 1.67 | 1.68 | 2.0 |
| never-idle, its full blocks | 4 seeds | 1.70 to 1.75 | 1.76 | 1.85 |
| a proposer beside TCP | 2 seeds | 2.68 to 2.73 | 2.94 | 3.0 |

Of 168 runs of `scenarios/faults`, one broke a promise: `fastest-lost` took 2.17 s.

**Followers.** 1,000 followers of 1,000 validators have a p99 of 2.48 (one seed, six blocks). The validators' is 1.64, or 1.65 if all followers are hostile.
With six upstreams each, 99% of followers' blocks came within about 3 s while 30% of validators were down.

### Blocks that are not new

1,000 validators and 16 MB, with two seeds of six blocks. Bytes include all that went ahead, but not the mempool's own gossip.

| scenario | assumes | p99 | limit | proposer | download |
|---|---|---|--:|--:|--:|
| compressible | zstd leaves 0.55, as of Ethereum's transactions | 1.09 to 1.10 | 1.25 | 1.24 | 0.68 |
| known | 70% was gossiped, and each validator lacks 2% of that | 0.81 to 0.83 | 1.05 | 0.50 | 0.46 |
| ahead | the proposer had all but the last 250 ms of it over 6 s | 0.31 to 0.33 | 0.60 | 1.30 | 1.23 |
| ahead-storm | the same, in a storm | 0.38 to 0.43 | 0.70 | 1.49 | 1.30 |
| ahead-and-known | both | 0.34 to 0.36 | 0.60 | 0.46 | 0.43 |

The simulator codes on one thread, which is about 0.13 s of the first two rows; a node has four. With one seed and four blocks, `ahead-heavy` (40 MB) took 0.55, `items/compressible-storm` 1.14,
`items/alternating-ahead` 1.63, `items/empty-caches-tenth` 1.74 and `items/empty-caches-all` 1.86. A validator on 100 Mbps that misses all that went ahead is up to **0.37 s** later than with a plain block, where the limit is 0.3.

![p99 against the share known, and against the miss rate](items-of-wire-version-2.svg)

`bench/items-chart.py` draws the chart, from one seed and four blocks a point.

**Real transactions** of Ethereum, Bitcoin, Solana and Celestia made 20 blocks of 13.7 MB, for one run of each path on 64 real processes. The host was saturated at times.

| | plain | compressed | `known` | `ahead` |
|---|--:|--:|--:|--:|
| p99 | 1.58 | 1.29 | 0.89 | 0.42 |
| download | 1.25 | 0.85 | 0.34 | 0.88 |

### Under attack

The attackers collude. Runs have 20 blocks, except the smaller files of `attacks/`.

| scenario | seeds | p99 of each seed | worst block | limit |
|---|--:|---|--:|--:|
| attack-tenth | 8 | 1.82 to 1.87 | 1.97 | 2.0 |
| attack-third | 8 | 2.24 to 2.39 | 2.57 | 2.8 |
| attack-third-100 | 30 | 2.02 to 2.28 | 2.50 | 2.8 |
| attack-third-late-turns | 3 | 2.31 to 2.32 | 2.56 | 2.8 |
| tidewater-attack, its first block | 2 | 2.29 and 2.33 | | 2.8 |
| items/compressible-attack | 2 | 1.58 and 1.66 | 1.76 | 2.8 |
| ahead-attack | 2 | 2.19 and 2.48 | 3.01 | 2.8 |
| attacks/filled-lanes | 2 | 2.63 and 2.68 | 2.92 | 2.8 |
| attacks/block-ahead-of-its-turn | 1 | 1.87 | 1.94 | 3.0 |
| the other files of `attacks/` | 1 | up to 2.70 | 2.98 | 2.8 |

A first block has taken up to 3.0 s when first-hop relays dropped their chunks, 3.1 s when attackers knew their lanes beforehand, and 3.2 s when they withheld their part of the link measurements.
Under `attack-third` an honest node uploads 5.5 times the block in each slot, and up to 10 times when attackers request chunks explicitly. The excess uses only idle uplink.
The defences cost honest networks 20 to 50 ms. The [search for attacks](../docs/simulator.md#the-search-for-attacks) found seven in about 2,000 runs, so expect more.
