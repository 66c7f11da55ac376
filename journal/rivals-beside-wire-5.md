# Wire 5 beside Turbine, commonware and gossipsub

This repeats [the comparison under load](peers-under-load.md) for d85caf12, on a fresh seed (11), and adds TCP beside the blocks, uneven blocks and CPU for each MB.
[The README](../bench/peers/README.md#sustained-load) has the method. Each peer ran a variant that was best in that comparison; none was tuned again.

**The machine was small and noisy:** eight virtual cores of an EPYC, from which the hypervisor stole up to 60% for tens of seconds.
One Swell network at the standard 100 Mbps kept them 73 to 94% busy, so the peers ran only at 25 Mbps, two networks at once.
Most cases have one run. Where there are more, the tables show each system's best, and [all 57](#every-run) are below.

## Results

| goal | measured | verdict |
|---|---|---|
| carry 85% at 100 Mbps | a worst third of 4.0 and 5.1 s; simulated, 2.10 s | **missed.** Swell carries 80% (1.43 s) |
| the same, with 5% loss | 6.9 s; simulated, 2.47 s | **missed,** and so is 80% (2.9 s, on saturated cores) |
| carry 85% at 25 Mbps | 1.89 s; simulated, 1.46 s | holds narrowly. With loss, 80% holds (1.64 s); 85% was not run |
| carry 90%, twice Turbine's 45% | 10.8 s at 100 Mbps; 2.57 s at 25 | **missed:** 1.9 times at 25 Mbps |

The simulator charges no CPU, so the machine is not the only cause. [The other cause is known.](#why-85-is-missed)

These are p99 in seconds, on links of 25 to 125 Mbps. Brackets mean that the load is not carried, since a third of the run is over 2 s. A star means that the delay line fell behind, so the time is too long.

| traffic | load | Swell | Turbine | commonware, in slices | commonware, as shipped | gossipsub |
|---|--:|--:|--:|--:|--:|--:|
| even | 20% | 0.26 | 0.40 | 0.32\* | 0.86\* | 1.16\* |
| | 35% | | | | (2.62) | (1.88\*) |
| | 45% | 0.38 | 0.80 | 0.45 | | |
| | 50% | | (never\*) | | | |
| | 60% | | | 0.87\* | | |
| | 72% | 0.70 | | (2.68) | | |
| | 85% | 1.56 | | | | |
| | 90% | (2.46) | | | | |
| 5% loss | 45% | | 0.86 | (1.86) | | |
| | 80% | 1.28 | | | | |
| uneven | 20% | 0.46 | 0.88 | 0.65 | 1.02 | 1.01 |
| | 45% | 1.06 | | (1.95) | | |
| beside TCP | 20% | 0.55\* | 0.73\* | 1.45\* | (1.69\*) | (1.84) |
| | 45% | 0.59 | | (1.78) | | |

Turbine has no repair here, and is excused 3.9% of its deliveries at 45%. Several brackets are within noise of 2 s. On a quieter machine gossipsub carried 35%, and commonware in slices 72% at best and 45% with loss; take those as their limits.

| | load | Swell | Turbine | commonware, in slices | commonware, as shipped | gossipsub |
|---|--:|--:|--:|--:|--:|--:|
| TCP's share of an uplink; a downlink | 20% | 77; 57% | 72; 48% | 56; 55% | 34; 33% | 64; 54% |
| | 45% | 67; 41% | | 45; 46% | | |
| CPU, ms for each MB delivered | 20% | 127 | 116 | 82 | 84 | 98 |
| | 45% | 71 | 106 | 60 | | |
| | 72% | 50 | | 56 | | |
| download, in blocks | 20% | 2.04 | 2.89 | 1.66 | 3.20 | 1.87 |
| | 45% | 1.48 | 2.60 | 1.34 | | |
| | 72% | 1.23 | | 1.20 | | |

Swell's CPU is 44 ms/MB at 85%, and 24 at 100 Mbps, where a wake-up handles more packets. Only Swell stores blocks and serves them over HTTP. Turbine's figure is of our loop, which reads one packet at a time, and not of a validator.

### Where a rival is level or ahead

- **CPU at low load: all four are ahead.** At 20% Swell uses the most, 1.5 times commonware's. At 45% commonware in slices is still ahead.
- **Download:** commonware in slices is ahead at every load, and gossipsub at 20%.
- **Time without loss, up to 45%:** commonware in slices is within 0.07 s, and its run at 20% was disturbed. Count that as level.
- **TCP's share of a downlink at 45%:** commonware in slices leaves 46%, and Swell 41%.
- **On starved cores Swell does worst.** Three networks ran together at 20%: commonware in slices took 1.24 s and Turbine 3.41, and Swell left 44 pairs undelivered. At 72% it took 10 and 13 s while a third of the time was stolen, and 0.70 s otherwise. This is not traced.

Not run: the peers at 100 Mbps, loss at a low load, gossipsub and shipped commonware with loss, and everybody proposing. The plain broadcast was ahead there [before](peers-under-load.md).

## Why 85% is missed

Only the three slowest receivers are late. Their downlinks are 91 to 99% busy, and take 1.18 to 1.27 wire bytes for each byte of a block, where proofs and framing need 1.11.
A trace of one of them shows no duplicates. It gets about 12% more than k chunks, and the most for blocks whose proposer has sent 2.2 times the block.

1. A receiver that asks its providers for a deficit also says More to the proposer (`fetcher/deficit.rs`). That happens with no fault and no random loss.
2. Once over a quarter of its sample have said so, the proposer lifts its quota of seeds (`Transfer::on_more`), and a fast one sends all n chunks. At 85% it sent over 2.1 times the block for 52 blocks of 150 in the simulator, and for 41 on real nodes at 25 Mbps.
3. Lane-mates copy every seed to each other. Copies have a quota only for a node that *is behind*, which takes a block that is 3 s late. So a slow node gets the surplus until it has missed the 2 s.

These are simulated, with `--tune`, one run each. Cells are the worst third in seconds, and the slow downlinks' wire bytes for each byte.

| tuning | 85%, 100 Mbps | the same, 5% loss | 90%, 25 Mbps |
|---|--:|--:|--:|
| default | 2.10; 1.22 | 2.47; 1.23 | 2.44; 1.19 |
| `limit.askers=1`: the quota is never lifted | **0.66**; 1.18 | **1.15**; 1.20 | **1.65**; 1.16 |
| that, and `quota.seed_margin=0.1` | | | **1.08**; 1.14 |
| `quota.margin=0.01`, `seed_margin=0.1`, `followed_margin=0.02` | | | 2.96; 1.20 |
| `limit.margin=0.02`, `spare=0.1`, `last_spare=0.1` | | | 2.44; 1.19 |

Smaller margins were the first guess, and alone they gain nothing. The last row's values do not apply to plain blocks.

So 90% is within reach. Nothing was changed, because lifting the quota is a defence against withholders, and that side was not measured.
Two mends are worth trying: raise the quota by what the askers lack, as `Seeder::finish` does, and limit the copies to any downlink that the load nearly fills.
`scenarios/links/twelve-at-nine-tenths-load.toml` showed the miss, and [a later rule](no-more-seeds-on-full-links.md) mends it in the simulator.

## The harness

| question | chosen | rejected |
|---|---|---|
| Which uneven sizes? | Log-normal quantiles, shuffled by the seed, so the load is exact | The scenarios' Pareto draws, whose mean differs from run to run |
| Whose CPU? | The hosts' processes, from the first block's coding to the last delivery | The machine's: the delay line alone takes one or two cores |
| How does a peer's TCP meet the bulk flow? | Through the shaper | Directly: all three TCP peers then left 51 to 132 pairs undelivered, and two of them none with the shaper. The uplink's queue is in the host's own kernel, which lets a socket keep only a few packets there |
| How many networks at once? | Two | Three saturated the cores. Three more such runs were stopped, and have no figures |

**Check P4** is the proposer's cap. Beside TCP it fails because the link's count includes TCP's bytes. In the other failures that we read, the node's counters did not add up to the link's (by 3% in one), so one block was charged with the whole link.
By the nodes' own counters, none of 3,446 blocks passed the cap. The mismatch is not traced. P2a, P2b, P2c, P2e and P5c are time limits. No run returned a wrong byte.

## Every run

Times are in seconds. *Stolen* is the hypervisor's share of the cores, where it was sampled. *Line* is the delay line's p99 lateness in ms. TCP's shares are up, then down. The files of results leave out the runs marked "not kept".

| Mbps | traffic | loss | system | variant | load | at once | p50 | p99 | worst third | undelivered | download | CPU, ms/MB | cores busy: mean, peak | stolen | line | notes |
|--:|---|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 100 | even | 0 | swell | default | 80 | 1 | 0.46 | 1.37 | 1.43 | 0 | 1.25 | 24 | 73%, 96% |  | 3.9 | P4 |
| 100 | even | 0 | swell | default | 85 | 1 | 0.67 | 3.65 | 4.02 | 0 | 1.25 | 25 | 84%, 98% |  | 8.1* | P2a; P4 |
| 100 | even | 0 | swell | default | 85 | 1 | 0.57 | 4.38 | 5.13 | 0 | 1.22 | 24 | 80%, 98% |  | 6.7* | P2a; P2b; P4; not kept |
| 100 | even | 0 | swell | default | 90 | 1 | 0.86 | 9.35 | 10.82 | 0 | 1.18 | 25 | 90%, 100% |  | 10.2* | P2a; P2b; P4 |
| 100 | even | 5 | swell | default | 80 | 1 | 0.65 | 2.48 | 2.88 | 0 | 1.23 | 28 | 83%, 99% |  | 7.5* | P2a; P4 |
| 100 | even | 5 | swell | default | 85 | 1 | 0.81 | 5.59 | 6.91 | 0 | 1.20 | 28 | 88%, 99% |  | 8.0* | P2a; P4 |
| 100 | even | 5 | swell | default | 90 | 1 | 1.32 | 12.18 | 25.85 | 0 | 1.10 | 29 | 94%, 100% |  | 10.1* | P2a; P2b; P2c; P4 |
| 25 | even | 0 | commonware | reno | 20 | 3 | 0.31 | 0.86 | 1.21 | 0 | 3.20 | 84 | 90%, 99% |  | 13.8* |  |
| 25 | even | 0 | commonware | reno | 20 | 2 | 0.23 | 0.95 | 1.05 | 0 | 3.21 | 94 | 54%, 98% |  | 14.1* | not kept |
| 25 | even | 0 | commonware | reno | 35 | 2 | 0.33 | 2.62 | 2.98 | 0 | 3.05 | 81 | 52%, 92% | 13% | 1.6 |  |
| 25 | even | 0 | commonware-sliced | two-thirds-reno | 20 | 3 | 0.30 | 1.24 | 1.37 | 0 | 1.65 | 73 | 93%, 100% |  | 20.6* | not kept |
| 25 | even | 0 | commonware-sliced | two-thirds-reno | 20 | 2 | 0.21 | 0.40 | 0.45 | 0 | 1.66 | 82 | 61%, 97% |  | 11.3* | not kept |
| 25 | even | 0 | commonware-sliced | two-thirds-reno | 20 | 2 | 0.21 | 0.32 | 0.35 | 0 | 1.66 | 82 | 65%, 95% | 35% | 8.4* |  |
| 25 | even | 0 | commonware-sliced | five-sixths-reno | 45 | 2 | 0.32 | 0.45 | 0.45 | 0 | 1.34 | 60 | 46%, 93% | 6% | 2.6 |  |
| 25 | even | 0 | commonware-sliced | five-sixths-bbr | 60 | 2 | 0.42 | 0.87 | 1.08 | 0 | 1.32 | 53 | 51%, 99% | 9% | 7.0* |  |
| 25 | even | 0 | commonware-sliced | all-but-one-bbr | 72 | 2 | 0.53 | 2.68 | 3.49 | 0 | 1.20 | 56 | 54%, 93% | 7% | 1.6 |  |
| 25 | even | 0 | gossipsub | 32-kib | 20 | 3 | 0.64 | 2.59 | 2.95 | 0 | 1.96 | 97 | 83%, 100% |  | 11.2* | not kept |
| 25 | even | 0 | gossipsub | 32-kib | 20 | 2 | 0.37 | 1.16 | 1.27 | 0 | 1.87 | 98 | 72%, 98% |  | 16.2* |  |
| 25 | even | 0 | gossipsub | 32-kib | 35 | 2 | 0.54 | 1.88 | 2.13 | 0 | 1.92 | 94 | 80%, 97% | 27% | 6.2* |  |
| 25 | even | 0 | swell | default | 20 | 3 | 0.66 | never | never | 44 | 1.50 | 139 | 90%, 100% |  | 15.4* | P2a; P2b; P2e; P4; P5c; not kept |
| 25 | even | 0 | swell | default | 20 | 2 | 0.19 | 0.64 | 0.74 | 0 | 2.04 | 123 | 59%, 97% |  | 9.5* | not kept |
| 25 | even | 0 | swell | default | 20 | 2 | 0.61 | 3.51 | 4.68 | 0 | 1.37 | 148 | 77%, 99% | 48% | 18.5* | P2a; P2b; P4; not kept |
| 25 | even | 0 | swell | default | 20 | 2 | 0.17 | 0.26 | 0.27 | 0 | 2.04 | 127 | 51%, 87% | 19% | 2.4 |  |
| 25 | even | 0 | swell | default | 45 | 2 | 0.31 | 3.51 | 3.78 | 0 | 1.42 | 68 | 61%, 100% | 22% | 15.8* | P2a; P4; not kept |
| 25 | even | 0 | swell | default | 45 | 2 | 0.26 | 0.38 | 0.41 | 0 | 1.48 | 71 | 67%, 96% | 21% | 2.8 |  |
| 25 | even | 0 | swell | default | 72 | 2 | 2.13 | 13.25 | 14.66 | 0 | 1.22 | 59 | 69%, 100% | 28% | 19.0* | P2a; P2b; P2e; P4; P5c; not kept |
| 25 | even | 0 | swell | default | 72 | 2 | 1.02 | 10.28 | 10.64 | 0 | 1.21 | 57 | 79%, 100% | 35% | 18.0* | P2a; P2b; P2e; P4; not kept |
| 25 | even | 0 | swell | default | 72 | 2 | 0.38 | 0.70 | 0.85 | 0 | 1.23 | 50 | 64%, 94% | 19% | 3.3 |  |
| 25 | even | 0 | swell | default | 85 | 2 | 0.41 | 1.56 | 1.89 | 0 | 1.23 | 44 | 65%, 95% |  | 1.7 |  |
| 25 | even | 0 | swell | default | 90 | 2 | 0.40 | 2.46 | 2.57 | 0 | 1.22 | 44 | 51%, 91% | 5% | 0.7 | P2a |
| 25 | even | 0 | turbine | fast | 20 | 3 | 0.48 | 3.41 | 3.89 | 14 | 2.88 | 114 | 89%, 100% |  | 19.7* | not kept |
| 25 | even | 0 | turbine | fast | 20 | 2 | 0.33 | 0.91 | 1.00 | 2 | 2.89 | 118 | 64%, 99% |  | 20.1* | not kept |
| 25 | even | 0 | turbine | fast | 20 | 2 | 0.53 | 1.83 | 2.22 | 1 | 2.88 | 118 | 88%, 99% | 62% | 27.6* | not kept |
| 25 | even | 0 | turbine | fast | 20 | 2 | 0.22 | 0.40 | 0.42 | 3 | 2.89 | 116 | 54%, 90% | 26% | 4.4 |  |
| 25 | even | 0 | turbine | middle | 45 | 2 | 0.47 | 0.80 | 0.89 | 64 | 2.60 | 106 | 56%, 96% |  | 2.3 |  |
| 25 | even | 0 | turbine | middle | 50 | 2 | 0.70 | never | never | 142 | 2.53 | 112 | 78%, 98% | 25% | 5.8* |  |
| 25 | even | 5 | commonware-sliced | two-thirds-bbr | 45 | 2 | 0.76 | 1.86 | 2.02 | 0 | 1.69 | 56 | 67%, 97% | 11% | 3.6 |  |
| 25 | even | 5 | swell | default | 80 | 2 | 0.46 | 1.28 | 1.64 | 0 | 1.27 | 55 | 69%, 97% | 11% | 2.5 | P4 |
| 25 | even | 5 | turbine | middle | 45 | 2 | 0.48 | 0.86 | 0.96 | 49 | 2.49 | 104 | 57%, 94% | 17% | 3.1 |  |
| 25 | tcp | 0 | commonware | bbr | 20 | 2 | 0.23 | never | never | 132 |  | 107 | 39%, 87% | 7% | 1.3 | TCP 86%, 50%; no shaper; not kept |
| 25 | tcp | 0 | commonware | bbr | 20 | 2 | 0.29 | 1.69 | 2.25 | 0 |  | 112 | 69%, 99% | 32% | 16.4* | TCP 34%, 33% |
| 25 | tcp | 0 | commonware-sliced | half-bbr | 20 | 2 | 0.21 | never | never | 99 |  | 94 | 32%, 69% | 1% | 0.7 | TCP 87%, 64%; no shaper; not kept |
| 25 | tcp | 0 | commonware-sliced | half-bbr | 20 | 2 | 0.23 | 1.45 | 1.74 | 0 |  | 106 | 58%, 100% | 14% | 15.2* | TCP 56%, 55% |
| 25 | tcp | 0 | commonware-sliced | five-sixths-bbr | 45 | 2 | 0.40 | 1.78 | 2.33 | 0 |  | 61 | 37%, 87% | 2% | 1.0 | TCP 45%, 46% |
| 25 | tcp | 0 | gossipsub | 32-kib | 20 | 2 | 0.31 | never | never | 51 |  | 91 | 42%, 86% | 4% | 1.2 | TCP 92%, 45%; no shaper; not kept |
| 25 | tcp | 0 | gossipsub | 32-kib | 20 | 2 | 1.13 | 5.78 | 6.96 | 0 |  | 102 | 83%, 100% | 45% | 22.8* | TCP 48%, 37%; not kept |
| 25 | tcp | 0 | gossipsub | 32-kib | 20 | 2 | 0.59 | 1.84 | never | 11 |  | 118 | 54%, 86% | 19% | 3.4 | TCP 64%, 54% |
| 25 | tcp | 0 | swell | default | 20 | 2 | 0.19 | 0.55 | 0.67 | 0 |  | 130 | 45%, 98% | 13% | 8.0* | P4; TCP 77%, 57% |
| 25 | tcp | 0 | swell | default | 45 | 2 | 0.25 | 0.59 | 0.62 | 0 |  | 63 | 40%, 75% | 1% | 0.6 | P4; TCP 67%, 41% |
| 25 | tcp | 0 | turbine | fast | 20 | 2 | 0.23 | 0.73 | 0.89 | 15 |  | 113 | 41%, 97% | 12% | 7.3* | TCP 72%, 48% |
| 25 | uneven | 0 | commonware | reno | 20 | 2 | 0.20 | 1.02 | 1.25 | 0 | 3.17 | 85 | 38%, 91% | 6% | 1.4 |  |
| 25 | uneven | 0 | commonware-sliced | two-thirds-reno | 20 | 2 | 0.18 | 0.65 | 0.72 | 0 | 1.66 | 68 | 32%, 81% | 7% | 1.2 |  |
| 25 | uneven | 0 | commonware-sliced | five-sixths-reno | 45 | 2 | 0.33 | 1.95 | 2.10 | 0 | 1.33 | 53 | 38%, 77% | 1% | 0.6 |  |
| 25 | uneven | 0 | gossipsub | 32-kib | 20 | 2 | 0.26 | 1.01 | 1.40 | 0 | 1.90 | 93 | 39%, 87% | 6% | 1.3 |  |
| 25 | uneven | 0 | swell | default | 20 | 2 | 0.16 | 0.46 | 0.54 | 0 | 1.97 | 119 | 52%, 93% | 17% | 3.7 |  |
| 25 | uneven | 0 | swell | default | 45 | 2 | 0.25 | 1.06 | 1.36 | 0 | 1.49 | 68 | 54%, 99% | 13% | 5.0 | P4 |
| 25 | uneven | 0 | turbine | middle | 20 | 2 | 0.23 | 0.88 | 1.09 | 16 | 2.76 | 113 | 48%, 95% | 21% | 4.7 |  |
