# Followers at full size

**Problem.** The [relay trees](relay-trees.md) are meant for 10,000 followers, and nobody had run that many. Nor had they been run through faults as 200 processes, or beside gossipsub.

Times are in seconds. Every row is one run, on a machine of 32 cores with a load of 50 to 400. The scenarios are in `scenarios/crowds`.
*Before* is d85caf12. *With the entry rules* adds the two rules under [Joining](#joining), and *mended* also has [the new repair](#a-relay-that-passes-over-a-block).

| must | result |
|---|---|
| p99 within 0.3 s of the validators', with 1 MB | held at 10,000: 0.04 |
| within 0.6 s, with full blocks | held at 10,000, at an eighth of the size: 0.58. **One of the two blocks took 0.64** |
| within 0.3 s, with 100 kB | **not known at 10,000:** the one run ended with no result after its warm-up, which took an hour |
| nothing lost, and back within 12 s, when 30% die or a tenth withhold | held at 1,000 simulated and 200 real, once mended. **Not known at 10,000** |
| the validators' p99 moves under 3% | held beside 100 honest followers. **Missed beside hostile ones: 3.5%** |
| a download of 1.6 times the block; one core and 256 MB at 10 MB/s | held: 1.37 to 1.39; 0.15 cores and 130 MB |
| half of gossipsub's p99 and download | held against a mesh of eight. **Missed against tuned gossipsub** |

## Ten thousand, simulated

A third are behind NAT, and all know only the same three validators. The code had the entry rules.

| scenario | seed | blocks | validators' p99 | followers' p50, p99, worst | download | CPU-minutes; GB |
|---|--:|--:|--:|---|--:|---|
| `ten-thousand-followers`: 24 validators, 1 MB every 200 ms | 432 | 6 | 0.304 | 0.218, 0.344, 0.388 | | 42; 8 |
| `…-and-full-blocks`: 1,000 validators, 2 MB on an eighth of the links | 431 | 2 | 1.600 | 1.694, 2.180, 2.520 | 1.39 | 51; 9 |
| `a-thousand-followers`, before | 401 | 20 | 0.266 | 0.232, 0.330, 0.378 | 1.43 | 6; 1 |

No promise was broken, and every follower was ready at every publish.
We cut the runs to few blocks, to warm-ups of 40 and 30 s, and to tails of 3 and 5 s. The files now have 7 s, since a download is measured over 6.
Six blocks cover 1.2 s, which cannot show a backlog that grows slowly.

The followers' p99 for the two full blocks was 1.87 and 2.24, and the validators' 1.60 for both. The second came from a fast proposer, and half of the validators had it after 0.81 s. We did not trace why followers were later with it.

`…-and-short-slots`, with eight validators and a crash, had not reached its first block when this was written.

**The simulator's cost grows with the followers, and not with their square.** It is highest while they join. Reviews of the taps were about a third of a profile then, so they now compute less, with the same decisions. That was not timed by itself.
Another quarter goes on looking at every link for each packet, and remains.

## A relay that passes over a block

`a-thousand-followers-in-trouble` broke P2b: one follower needed over 4 s for a block, and ended a get with "ask again". Others, on links that were half idle, had many blocks after just over 2 s, which is when a promise stops counting.

A promise counted as far as its source's *pace* would keep it. That pace was of all blocks. In a stream, a relay that is short of one block goes on with the next, so it always has a pace, and its children waited for it. So did theirs.
Now a relay's promise counts for nothing once it has sent only later blocks for 80 ms.

A tenth withhold and lie from the start, and 30% die at 4 s. The runs with 200 have 50 blocks and a warm-up of 20 s.

| followers | seed | | p99 of the first second | of the second after the crash | of the run | worst | download |
|--:|--:|---|--:|--:|--:|--:|--:|
| 1,000 | 402 | before | 2.14 | 2.42 | 0.848 | 4.79 | 1.43 |
| | | mended | 0.57 | 0.72 | 0.542 | 1.06 | 1.42 |
| 200 | 441 | before | 0.96 | 2.28 | 0.770 | 2.51 | 1.44 |
| | | mended | 0.57 | 0.63 | 0.512 | 0.71 | 1.42 |
| 200 | 442 | before | 2.13 | 2.25 | 1.752 | 2.49 | 1.47 |
| | | mended | 0.48 | 0.71 | 0.544 | 1.05 | 1.44 |

No block was lost in any. Among the 1,000, the p99 was back at 0.41 two seconds after the crash; before, that took five. The mended runs also have the entry rules, which act as followers join.

**The first version applied to validators too, and in a backlog.** `a-short-cut-at-half-load` then went from 3.00 to 4.02 s, and broke F1. The rule now covers only relays, and no block that waits behind a backlog.

## Joining

A full node has 32 places for brief visits, in which a newcomer gets referrals. We took those to be the limit, and added two rules. A visit lasts 0.6 s, and not 2, while 16 or more visit. A follower with no offer tries validators every 8 s at least, and not every 60.

| followers, all started at once | validators | until all have a source |
|--:|--:|--:|
| 10,000 | 1,000 | 3 s |
| 10,000 | 24 | 27 s |
| 10,000 | 8 | 66 s |
| 1,500, seed 471 | 4 | 24 to 26 s |
| the same, without the two rules | 4 | 26 to 28 s |

**So the guess was mostly wrong:** the rules gained about 2 s in the only pair. We did not find the true limit. The simulator also lacks the real node's bound of about 100 strangers' handshakes a second.

A refusal is routine in a public network, so neither end now warns that the rosters differ.

## Two hundred processes

`swell testnet scenarios/crowds/two-hundred-real-followers.toml --seed 451` has 125 kB every 400 ms. A tenth withhold, and 30% are killed at 10 s. These builds' emulated links did not refuse dials behind NAT.

| | cores | validators' p99 | followers' p50, p99, worst | download |
|---|---|--:|---|--:|
| with the entry rules | about seven, shared with builds | never | never | |
| mended, a debug build, with `--stretch 3` | eight | 0.366 | 0.333, 0.511, 0.733 | 1.65 |

The first run had far too little CPU. Publishes came many slots late, and 71 of 75 blocks did not reach all validators. That broke the promises of time, and no answer was wrong.
The second broke nothing, though its cores were up to 95% busy. Its p99 was 0.69 in the two seconds after the kill, and 0.43 in the next two. [2,000 on separate machines](wire-5-on-machines.md) were not stretched.

**At 10 MB/s,** eight followers of four validators took 4 MB every 400 ms for a minute (before, seed 411). Each used 0.13 to 0.15 cores and 120 to 130 MB, with its emulated link, and downloaded 1.37 times each block.
They uploaded only 0.5 times each block. The busiest relay of a crowd uploads 6 times, and was not measured at this rate.

## Beside gossipsub

`bench/peers/followers.py --shrink 4 --stretch 2 --slots 25` has 100 followers and eight validators on kernel links, on eight cores. Both systems had a quarter of the size and of the links, and half the speed of time. Swell is d85caf12.

| | seed | p50 | p99 | download | cores busy, at most |
|---|--:|--:|--:|--:|--:|
| Swell | 461 | 0.28 | 0.36 | 1.49 | 92% |
| Swell; the delay line fell behind | 462 | 0.32 | 0.46 | 1.50 | 97% |
| gossipsub, whole messages in a mesh of eight | 461 | 2.64 | 8.86 | 6.10 | 100% |
| whole messages in a mesh of four | 461 | 0.78 | 1.39 | 2.22 | 100% |
| [tuned](peers.md): pieces of 16 kB, in 64 meshes of three | 461 | 0.37 | 0.53 | 1.73 | 96% |
| the same | 462 | 0.37 | 0.55 | 1.73 | 98% |

Swell has a quarter of the download of gossipsub as Ethereum runs it. Those 6.1 blocks are more than the slowest links carry, but the cores were full too, so its time is uncertain.
Against the mesh of four, Swell has a quarter of the p99 and two thirds of the download. Against the tuned one it has 0.67 and 0.83 of the p99, and 0.86 of the download. Half of that download would be less than the block.

A rehearsal had 20 followers, 8 blocks and an eighth of the size, on saturated cores. Swell, the mesh of eight and the tuned one had a p99 of 0.55, 3.38 and 1.24, and downloads of 1.62, 6.03 and 1.74.

## Hostile followers

An [earlier figure](bulletins.md) might have been noise. To measure the noise, we gave the validators of `a-crowd-at-three-doors` 0.01 ms of jitter and no followers. These are their p99s, before.

| seed | alone | with jitter | beside 100 honest followers | beside `a-hostile-crowd` |
|--:|--:|--:|--:|--:|
| 421 | 0.260 | 0.260 | 0.260 | 0.268 |
| 422 | 0.254 | 0.258 | 0.260 | 0.264 |
| 423 | 0.256 | 0.254 | 0.258 | 0.272 |
| 424 | 0.274 | 0.278 | 0.276 | 0.278 |
| 425 | 0.284 | 0.288 | 0.280 | 0.292 |
| 426 to 430 | 0.244, 0.242, 0.252, 0.264, 0.282 | 0.244, 0.242, 0.254, 0.264, 0.288 | | |
| mean change | | +0.7% | +0.5% | **+3.5%** |

The noise has a standard deviation of 0.9%, and was never over 2.1%. Hostile followers moved the p99 by 1.5 to 6.3%, or 4 to 16 ms, so the cost is probably real. With the three earlier seeds, the mean of all eight is 2.1%, and four are over 3%.
We did not trace it. A run takes six minutes of a core, so CI has none.
