# What the fixes cost

Each bug's file gives its own cost. This is their sum on live blocks: 702784d beside a29e74e, simulated, on paired seeds of three blocks: 12 for the first two rows, and 6 for the others.

    scripts/paired.py old=… new=… -n 12 -s scenarios/{scaled,scaled-storm,brief-storm,attack-third-100}.toml

| scenario | p99 before, ms | after | difference | worst block, before and after |
|---|--:|--:|--:|--:|
| `scaled` | 1,592 | 1,592 | 0 ± 2 | 1,628 and 1,622 |
| `scaled-storm` | 1,705 | 1,705 | 0 ± 11 | 1,756 and 1,748 |
| `brief-storm` | 1,973 | 1,971 | -2 ± 9 | 1,988 and 1,984 |
| `attack-third-100` | 2,285 | 2,257 | -28 ± 77 | 2,532 and 2,446 |

No block was lost. One block of `tidewater-storm`, with 1,000 validators, took 1.738 s before and 1.744 s after.

On real processes, only the earlier fixes were measured: 702784d beside c9f435f, alternately, in three runs of five blocks each on a machine that ran nothing else.

| scenario | p99 before, s | after | also |
|---|--:|--:|---|
| `brief-storm` | 2.003 to 2.018 | 2.005 to 2.015 | CPU for each node and block went from 167-185 ms to 183-191 |
| `full-blocks` | 1.839 to 1.856 | 1.846 to 1.860 | the machine's cores were full |

The real costs are in availability. A node that cannot be sure now says "ask again" or gives up a turn, where it used to say *missing* or sign (W2, W5, W6).
So while over a third of the stake is away, behind NAT or on wrong clocks, a proposer that has just started can lose a turn that it used to keep. With over a third of the clocks far ahead, a node whose own is right believes them, and calls its slot expired.
A new network with told slots and its own keys needs two thirds up to begin. A node by the clock keeps up to 256 expired validator sets, and loads them at each start (N-jumps2). Custody can take twice the disk for a while after a long stop (L11).

Two fixes of fetching have opened smaller bugs, and stay because the old ones were worse. The fix of N-trace4 let slow askers draw far more from a proposer (N-trace5), of which a part is left. Giving way to live blocks let decoys hold an old one for 13.6 s (M5), which is now mended.
Counting the cap by root makes followers of a repeated block wait (N-conf3), and a liar's timed block delays the next for longer than it did at a node that is catching up (N-fetch21). Fetching scattered parts lets blocks that lack a chunk delay a sound one (N-fetch24).
Undoing false jumps costs a node that catches up by a jump up to three retentions of disk, for a retention's time (N-custody15). Peers may fill half of the room for supplied blocks, so the chain is sure of two for each retained slot (C7).

## Since 1192605

The same command, with 12 seeds in every row: 1192605 beside 739d7f1.

| scenario | p99 before, ms | after | difference | worst block, before and after |
|---|--:|--:|--:|--:|
| `scaled` | 1,592 | 1,593 | 1 ± 1 | 1,622 and 1,620 |
| `scaled-storm` | 1,705 | 1,706 | 2 ± 12 | 1,748 and 1,764 |
| `brief-storm` | 1,973 | 1,971 | -2 ± 5 | 1,990 and 1,994 |
| `attack-third-100` | 2,255 | 2,256 | 1 ± 38 | 2,446 and 2,452 |

No block was late or lost. One block of `tidewater-storm`, with 1,000 validators, took 1.744 s before and 1.742 s after. Catching up beside live blocks with short pauses is somewhat worse (M5).

The other costs are in each bug's file. Every supply is written and synced, so a live block that is supplied is on the disk twice. A start waits for its peers' word on every retained height,
a third of a second for each 256, and is not ready until it has its custody back. A node that lacks the evidence for *expired* says "ask again" (N-keep8). Validator sets stay on the disk, the last 4,096.

At 6845b3d7, with 8 seeds, the p99 differs from 1192605's by -1 ± 3 ms in `scaled`, -5 ± 5 in `scaled-storm` and 3 ± 7 in `brief-storm`. No block was late or lost.
A restarted node now fetches what few of its peers were supplied with while it was away, and a joiner all of that, before they are ready (N-hist4, N-fill6).
A node that cannot tell whether its chain replays keeps its supplied blocks (N-age6, N-keep9, N-oath5).

At cc63b82d, with 8 seeds, the p99 differs from 1192605's by -1 ± 3 ms in `scaled`, -5 ± 5 in `scaled-storm` and 3 ± 7 in `brief-storm`. No block was late or lost. One run of `thousand` had a p99 of 1.710 s, against 1.704.
A joiner with a new key no longer waits for supplied blocks (N-fill6). A lone relay for validators behind NAT sends more (N-close2), and idle nodes under a low ceiling send more padding (N-hist20).

## Since 2e02cc78

2e02cc78 beside 26a2a920, on real processes, alternately, in three runs each. The machine had 32 cores and ran nothing else. Each run was:

    bench/restarts.py target/release/swell
    target/release/swell testnet scenarios/brief-storm.toml --blocks 3
    target/release/swell testnet

| figure | before | after |
|---|--:|--:|
| p99 with no fault, 64 validators and 1 MB, s | 0.998, 0.992, 1.001 | 1.022, 1.009, 1.017 |
| p99 in `brief-storm`, s | 2.003, 1.993, 1.993 | 2.011, 2.010, 2.014 |
| its pairs over 2 s, of 207 | 12, 0, 0 | 46, 48, 49 |
| its most memory at a node, MB | 43 | 46 |
| the host's CPU for the whole run, s | 237, 220, 229 | 250, 253, 246 |

So blocks take about 15 ms longer, which takes the storm over its 2 s. We have not traced that. e557a633 measured alike, with 25, 52 and 47 late pairs.
A comparison of the storm alone, with six blocks, went the other way: 2.016, 2.086 and 2.006 s before, and 2.013, 1.997 and 1.998 s at e557a633. In two of its runs of 2e02cc78, the host was short of CPU.

A proposer among four restarts at once, with slots of 1 s by the clock. The times are the range of the three runs.

| restart | ready before, s | after | turns lost before | after |
|---|--:|--:|--:|--:|
| a clean stop | 0.8 to 0.9 | 0.8 to 0.9 | 0 | 0 |
| a clean stop and a new disk | 2.3 to 2.5 | 2.4 to 2.7 | 0 | 0 |
| a kill | 1.1 to 1.4 | 1.1 to 1.4 | 0 | 0 |
| a kill, with a peer down | 3.1 | 3.1 | 0 | 3 |
| a kill and a new disk | 2.6 to 2.9 | 2.9 | 0 | 3 |
| the same, with a peer down | 3.2 to 3.5 | 3.9 to 4.0 | 0 | 3 |
| a kill of all | 1.1 | 1.1 | 0 | 0 |

The larger costs are in availability, and each bug's file has its own. A key that crashes waits up to 22 s on another host, and keys with spares can stop while their voters cannot rule out a partition.
A denial of a header takes a quorum's fresh lists. Sequential calls for a past header among seven validators fell from about 1,300 a second to 22.

## Since 9ef0a9f2

Local answers, the guards and wire 5 together, at `e14724d0`. Release builds ran `swell testnet` and three blocks of `brief-storm` alternately, on 32 cores, with one fresh seed for each pair. The host was noisy in the last new run of each.

| | 9ef0a9f2 | e14724d0 |
|---|---|---|
| calm p99, s | 0.932, 0.939, 0.959 | 0.922, 0.950, 0.970 |
| storm p99, s | 1.993, 2.000, 1.989 | 2.000, 2.023, 2.023 |
| late pairs of 207 in the storm | 0, 3, 0 | 2, 40, 36 |
| CPU for a node and a block in the storm, ms | 191, 169, 183 | 214, 177, 223 |

The storm is slower in every pair. The cause is not traced, and the changes were not timed one by one.
