# The figures of the first release

These are of `a64efa2` and the commits just before it. That release had another core, and was told every link's rate.
[docs/performance.md](../docs/performance.md) has the present figures, and says what the words mean. The musts and aims here are those of their day.

## Real, on separate machines

`tidewater` and `tidewater-storm`: 1,000 processes and 16 MB blocks, on 125 8-core EPYC virtual machines at
MTU 1500, unstretched ([how](../docs/testnet.md#across-machines), [journal](full-size.md)). One run of 20
blocks each, of `f1eedc2`. The caps, the world's delays and the storm's loss were emulated, on top of the
real network's. No promise was broken.

| | p50 | p99 | must | aim | simulated p99 | worst pair | pairs over 2 s | proposer | download |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| calm | 1.52 | **1.77** | 1.85 | 1.60 | 1.64 | 2.17 | 13 of 19,980 | 2.34 | 1.303 |
| storm | 1.50 | **1.75** | 2.0 | 1.70 | 1.72 | 1.97 | 0 of 13,980 | 2.34 | 1.28 |

| | CPU ms a node a block | RSS MB | machines' CPU during a block, mean and most | clock error |
|---|--:|--:|--:|--:|
| calm | 393 | 171 | 44%, 96% | 2.2 ms |
| storm | 420 | 183 | 38%, 89% | 2.4 ms |

The calm run's download is just over its limit. We could not get that many machines again after the
later fixes, so those were tried on twelve, with a smaller `count`:

| | commit | p50 | p99 | worst pair | proposer | download | simulated p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| 96, calm | `f5bf36e` | 1.53 | 1.72 | 1.76 | 2.33 | 1.26 | 1.64 |
| | `bc4c678` | 1.52 | 1.75 | 1.85 | 2.31 | 1.25 | |
| 136, storm | `f5bf36e` | 1.42 | 1.86 | 1.91 | 2.35 | 1.35 | 1.76 |
| | `bc4c678` | 1.42 | 1.85 | 1.99 | 2.35 | 1.33 | |

Both later runs saturated a machine at times, and the storms' download is over the limit.
Faults on separate machines and a soak are in the journal: [faults](faults-on-machines.md),
[soak](soak.md).

## Real, on one machine

A 32-core Xeon virtual machine; 20 blocks a run. Seed 0 is of commit `452ec2d` and shared the machine
with other work; seed 1 is of `f5bf36e` and mostly did not. Other columns give the worse run.

| scenario | validators × block | floor | p50 | p99, seeds 0 and 1 | must | aim | worst pair | proposer | download | CPU ms | RSS MB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| brief | 100 × 2 MB | 1.60 | 1.84 | 1.88, 1.88 | 2.0 | 1.80 | 1.89 | 1.21 | 1.13 | 99 | 31 |
| brief-storm | 100 × 2 MB | 1.60 | 1.95 | **2.01**, 1.98 | 2.0 | 1.90 | 2.01 | 1.36 | 1.14 | 116 | 30 |
| scaled | 250 × 2 MB | 1.28 | 1.40 | 1.62, 1.63 | 1.85 | 1.55 | 1.64 | 2.26 | 1.20 | 77 | 43 |
| scaled-storm | 250 × 2 MB | 1.28 | 1.48 | 1.78, 1.73 | 2.0 | 1.65 | 1.79 | 2.28 | 1.25 | 93 | 43 |
| full-blocks | 64 × 16 MB | 1.28 | 1.57 | 1.81, 1.84 | 1.9 | 1.60 | 1.84 | 2.30 | 1.20 | 306 | 175 |
| thousand | 1,000 × 2 MB | 1.28 | 1.53 | **2.13** | | 2.0 | 2.14 | 2.24 | 1.20 | 78 | 47 |
| thousand, **stretched** twice, seed 0 | 1,000 × 2 MB | 1.28 | 1.47 | 1.79 | 2.0 | | 1.81 | 2.24 | 1.21 | 88 | 48 |

Seed 2 of `f1eedc2`, on a quiet machine, had a p99 of 1.99 s in `brief-storm` and 1.72 s in `scaled-storm`.

`thousand` is a storm too. Both figures in bold come from the run's first block. The other 19 blocks of `thousand` had a p99 of
1.57 to 1.94 s. It and `full-blocks` saturate the machine as all nodes rebuild at once
([journal](cpu.md)). No aim is met on real processes.

### Against the first version

Commit `de26f9a` is [the first version that worked](first-light.md).
On a 32-core EPYC virtual machine without GFNI, whose host was busy; old and new alternately, three
runs of 4 blocks each, so that the first block sets each p99. New is `452ec2d`. These are worse than
the table above, and show what a slower, noisier machine gives.

| scenario | `de26f9a` p99 | new p99 | CPU ms, old → new | RSS MB, old → new |
|---|---|---|--:|--:|
| brief | 2.11, 2.06, 2.13 | 1.92, 2.01, 2.02 | 129 → 173 | 32 → 29 |
| brief-storm | 2.18, 2.10, 2.32 | 2.07, 2.03, 2.14 | 176 → 178 | 32 → 28 |
| scaled | 2.35, 1.89, 3.45 | 1.81, 1.85, 2.43 | 180 → 118 | 33 → 41 |
| scaled-storm | 2.07, 2.09, 2.81 | 1.88, 1.90, 1.85 | 174 → 130 | 32 → 42 |
| full-blocks | 2.41, 2.13, 3.27 | 1.87, 1.96, 2.12 | 537 → 341 | 103 → 134 |

The ranges overlap for `brief-storm` and `scaled`. The gains cost memory, which is kept for the next
block, and in `brief` CPU, for shorter bursts.

### What the later fixes cost

Likewise alternately, `18aeb2a` (the code of `f1eedc2`) against `99c5454`, on such a machine, whose host was
busy for the first three of the six runs. The ranges overlap, and the fixes were not for speed.

| scenario | p99 before | p99 after |
|---|---|---|
| brief-storm | 2.17, 2.03, 2.02 | 2.01, 2.03, 2.01 |
| scaled-storm | 1.94, 2.05, 1.79 | 1.90, 1.89, 1.78 |
| full-blocks | 2.01, 1.96, 1.98 | 2.05, 2.01, 1.99 |

## Simulated

20 blocks a run, and 3 in the last two rows. Seeds 0 and 1 are of `452ec2d` (`f5bf36e` for the crash),
and a third figure is seed 2 of `2d36d4a`.

| scenario | validators × block | p50 | p99, each seed | must | aim | worst pair | proposer | download | busiest uplink |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|
| tidewater | 1,000 × 16 MB | 1.49 | 1.64, 1.64, 1.62 | 1.85 | 1.60 | 1.66 | 2.27 | 1.15 | 1.40 |
| tidewater-storm | 1,000 × 16 MB | 1.49 | 1.72, 1.77, 1.71 | 2.0 | 1.70 | 1.78 | 2.34 | 1.18 | 1.56 |
| tidewater-crash | 1,000 × 16 MB | 1.68 | 1.86, 1.93 | 2.2 | 1.90 | 2.01 | 2.35 | 1.28 | 1.58 |
| tidewater-liars | 1,000 × 16 MB | 1.53 | 1.85, 1.84, 1.81 | 2.8 | 2.0 | 2.07 | 2.34 | 1.24 | 1.41 |
| ten-thousand | 10,000 × 2 MB | 1.49 | 1.72 | 2.0 | 1.70 | 1.74 | 1.99 | 1.25 | 1.62 |
| big-blocks | 1,000 × 128 MB | 1.95 | 2.11 | 6 | 2.0 | 2.13 | 1.61 | 1.11 | 1.46 |

At `219ec3d`, seed 0 gave 1.84 for the crash and 1.89 for the liars, who are now
[waited out](withholding.md#one-liar-after-another).

*Busiest uplink* is upload for its capacity, against the median validator's. Among the liars, blocks
from proposers at 200 Mbps or more had a p99 of 1.76 s at most. A block at 1,000 × 16 MB takes the
simulator 9 to 17 s on 8 cores, in the calm, the storm and among liars.

### How far to trust it

| seed 1, `f5bf36e` | simulated p50, p99 | real p50, p99 | real is slower by |
|---|---|---|--:|
| brief | 1.81, 1.82 | 1.84, 1.88 | 2%, 3% |
| brief-storm | 1.93, 1.95 | 1.95, 1.98 | 1%, 1% |
| scaled | 1.40, 1.60 | 1.40, 1.63 | 1%, 2% |
| scaled-storm | 1.47, 1.69 | 1.48, 1.73 | 1%, 3% |
| full-blocks | 1.54, 1.66 | 1.57, 1.84 | 1%, **10.6%** |
| 96 × 16 MB on twelve machines, seed 0 | 1.51, 1.64 | 1.53, 1.72 | 1%, 4% |
| tidewater on 125 machines, seed 0 | 1.49, 1.64 | 1.52, 1.77 | 2%, 8% |
| tidewater-storm, likewise | 1.49, 1.72 | 1.50, 1.75 | 1%, 2% |

The simulator gives each validator its own cores. `full-blocks` puts two validators on each, and its
p99 is the moment when all of them rebuild. With a core each, the gap is 4%.

On kernel links (`--links kernel`, 7 blocks, real), `brief` had a p50 and p99 of 1.83 and 1.87 s, and
`brief-storm` 1.95 and 1.98 s: within 1% of the emulated links.

## Where the milliseconds go

The worst block of a real run. The two overheads are computed; the stages are each the slowest
receiver's, so they need not add up.

| ms | brief | brief-storm | scaled-storm | full-blocks |
|---|--:|--:|--:|--:|
| the floor | 1,600 | 1,600 | 1,280 | 1,280 |
| packet headers, 5.3% | 85 | 85 | 68 | 68 |
| proofs, 2.8-3% | 47 | 47 | 38 | 41 |
| packets lost on the proposer's own link, 5% | | 91 | 73 | |
| encoding, and the first chunk's way | 64 | 48 | 187 | 198 |
| the rest until the k-th chunk: control, backlogs, resending | 43 | 107 | 127 | 75 |
| rebuilding | 31 | 14 | 59 | 159 |
| hand-over to the client | 44 | 6 | 37 | 95 |
| **worst pair** | **1,877** | **1,982** | **1,789** | **1,825** |

In `brief-storm` the first four lines are 1.82 s, which leaves 80 ms to its aim for three hops over
links that are all full. Elsewhere the largest items are the way round the world, and shared cores.

## Cost against the size of the network

`scaled-storm` with another `count`, simulated (8 blocks; 3 at 10,000). CPU and memory are real, from
the nearest scenario above.

| validators | p99 | proposer | links, median (most) | CPU ms a block | RSS MB |
|--:|--:|--:|--:|--:|--:|
| 100 | 1.68 | 2.31 | 69 (69) | 116, in `brief-storm` | 30 |
| 300 | 1.71 | 2.01 | 51 (132) | 93, at 250 | 43 |
| 1,000 | 1.71 | 2.05 | 82 (148) | 78 | 47 |
| 10,000 | 1.72 | 1.99 | 109 (442) | not measured | not measured |

The testnet wakes nodes less often as they crowd the machine, which is why CPU falls.

## The hard cases

From `scenarios/faults`, at 40 validators with 2 MB blocks unless it says otherwise. Real is one run of
`5d2cde8`, on a machine that ran five other testnets; simulated is three seeds of earlier commits.

| | scenario | floor | real p99 | simulated p99 | busiest uplink |
|---|---|--:|--:|---|--:|
| silent loss | burst-loss: 5%, twenty in a row | 1.28 | **2.29** | 1.81, 1.77, 1.85 | 1.26 |
| | region-loss | 1.28 | 1.59 | 1.64, 1.62, 1.63 | 1.33 |
| | fastest-lost | 1.28 | 1.92 | 1.87, 1.94, **2.04** | 1.30 |
| hotspots | hotspots: a few very fast peers | 1.28 | 1.67 | 1.68, 1.64, 1.64 | 1.25 |
| | thin-uplinks | 4.00 | 4.59 | 4.57, 4.57, 4.57 | 1.24 |
| | skewed-stake | 1.28 | 1.59 | 1.58, 1.61, 1.61 | 1.25 |
| wrong rates | halved-link | 2.56 | 3.08 | 3.10, 2.91, 2.98 | 1.45 |
| | overstated-links: a fifth at a quarter | 3.4-4.9 | **4.03** | **4.02**, 5.80, 5.67 | 1.98 |
| leeches | thousand-leeches: 1,000 in a storm | 1.28 | | 1.86, **2.48** (two seeds, latest) | |
| small blocks | small-blocks: 100 kB | 0.06 | 0.24 | 0.25, 0.26, 0.27 | 1.24 |
| | 100 kB in `tidewater-storm` | 0.01 | | 0.26 | 1.91 |

Figures in bold miss their deadline. Where a link is slower than declared, the floor and the p99 are
that node's, and its deadline is 1.25 times its floor plus 0.3 s. Of the 43 fault scenarios, 41 held in that real run.

- `overstated-links` had 5 of 312 pairs late, by up to 0.2 s. It is
  [at the edge of what its links allow](grants-and-congestion.md#a-fifth-of-the-rates-overstated).
- In `burst-loss` one block's first chunk left 0.65 s after the publish call. Two other testnets on that
  disk had their worst delays in the same minute or two, so we take it for the proposer's sync. The other blocks took
  1.82 s at most, and an earlier run on a machine of its own had a p99 of 1.73 s.

Simulated with 50 seeds each at `257a4ae`, 8 of the 2,150 runs missed a deadline: five of
`overstated-links`, two of `fastest-lost` and one of `halved-link`. In two of the five, a 3.1 Mbps validator fell
behind for the rest of the run.

Sharing a link with TCP is [in the journal](sharing-with-tcp.md). TCP keeps a fifth to a
quarter of a shared downlink during a block, and under a tenth in two cases.

## Beside gossipsub and BitTorrent

Real p99 on the same kernel links, with no delay for anyone; one run of 4 blocks each, from `bench/peers/run`.
The peers were tuned for each row ([journal](peers.md)), and measured on a busy machine,
earlier than Swell.

| | brief | brief, 5% loss | full-blocks | full-blocks, 5% loss |
|---|--:|--:|--:|--:|
| **Swell**, `2d36d4a` | 1.86 | 2.00 | 1.67 | 1.74 |
| libtorrent | 3.71 | 3.95 | 1.80 | 1.97 |
| libtorrent, primed | 2.43 | 2.64 | 1.55 | 1.65 |
| gossipsub, in pieces | 4.99 | 4.96 | 3.47 | 4.61 |
| gossipsub, whole | 26.1 | 29.9 | 12.9 | 18.5 |

*Primed* is a super-seed that is given the block 12 s before the clock starts, which no chain can do.
The target is 0.6 of the best peer's time on brief's links. Swell takes 0.50 and 0.51 of libtorrent's,
and 0.77 and 0.76 of the primed one's; 0.6 of that would be under the floor. On full-blocks' links
primed BitTorrent is faster than Swell, and the lead over the other is within the noise of a busy machine.

The first column was repeated in one run on a quiet machine, with the code of `f1eedc2`
(`bench/peers/run compare --links brief --systems swell libtorrent libtorrent-primed gossipsub-pieces`):
Swell 1.87, libtorrent 3.67, primed 2.46, gossipsub in pieces 4.76. So the ratios there, 0.51, 0.76 and
0.39, owe little to the busy machine. The other columns were not repeated.
