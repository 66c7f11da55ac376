# A first hop that corrects itself

## The problem

The proposer paced its seeds at its uplink's estimate, and corrected that only after two readings of 200 ms. So every way in which
the estimate could be wrong made a block late for everybody. Too low, and the block took up to 30 s. Too high, and the proposer spent its
[allowance](the-upload-cap.md) on its own router's queue, and was silent until the next one, at 6.2 s. An entry that said that its
seeds were lost could cause the same silence. Each case had been getting a rule of its own.

Short runs on steady links show none of this, and one such block in a hundred decides a p99. So a scenario can now falsify any estimate, and change a
proposer's link before its turn. Figures are simulated p99s in seconds, unless they say otherwise.

## One rule

Never risk what is needed to finish. Spreading seeds evenly over entries of which a third lie costs 1.65 B, and the allowance is about
2.3 B. The difference is the *margin*. It bounds the seeds that are lost or unacknowledged, and those that any third of the entries hold unconfirmed.
[The specification](../docs/protocol.md#9-the-proposers-cap) has the details.

It replaced two rules: that no entry gets over half of k in a round trip, and that seeds beyond 1.2 k wait for 0.6 s. The second had been
costing short blocks time: `fast-rounds` is 44 ± 43 ms faster, and `five-regions` 29 ± 18 ms (4 paired seeds). `scaled`, `scaled-storm` and
`brief-storm` moved by under 12 ms.

### An estimate that is too high

| option | a proposer's estimate is 1/30 to 30 times wrong, and queues hold 5 ms |
|---|---|
| a window: each acknowledged seed frees more | 8 blocks of 40 late, the worst 8.0 |
| **the same, and what is free sets the pace** | none late, the worst 2.26 |

With queues of 100 ms the window alone was enough (worst block 1.92), so we first thought that it was done. But acknowledgements freed seeds in
bursts, which left at the false rate, and a short queue dropped half of each. The link controller saw a light load with heavy loss, and kept an estimate that was
28 times too high to the end of the block.

**Wrong guess:** that the window should count only seeds that can be relied on, and write off a third of those in dispute. That is the rule in its purest form.
But colluders dispute every honest entry, so the proposer slowed down just when it had least time: 3.8 s against 2.7 in one seed of `captured-seeds`. Going slower mends
loss in the uplink, and does nothing about withholding. So the window counts only the first.

**A second wrong guess:** that a block which is short for its network can simply risk more, so as never to wait for a round trip. In `uplink-falls` everybody has
400 Mbps, and a proposer that had fallen to 100 lost all of that extra: 16 blocks of 30 took about 6.5 s. Now the extra goes as soon as seeds are lost, and the worst took 1.95.
The grid of false estimates had missed this, since its networks all had slow receivers.

### An estimate that is too low

Doubling from 1/30 takes five round trips, so a block must open at a floor.

| the floor | |
|---|---|
| 0.6 of the block a second | works, but assumes a deadline of 2 s; 0.7 already overloads `brief-storm` |
| a third of the slot | wrong for a large block in short slots |
| 0.8 of the network's *pace* | liars that claim huge uplinks raise the pace's lower bound, and so made a correct proposer lose a sixth of its seeds |
| **0.8 of what the slowest tenth say of their downlinks** | a slower proposer would be everybody's bottleneck, and a faster one gains nothing |

Liars can talk that down, so the floor is at least the allowance over its window. A proposer that really is too slow pays for the attempt: see `slow-proposer` below.

### Entries that lose or withhold

An entry's loss adds to its cost, by the square, so random loss adds next to nothing. That and the margin replaced a trial with two thresholds, for shunning and for dropping.

An entry whose chunks any monitor lacks has all of them counted as at risk. So a dispute needs no majority to bound the damage, and under dispute seeding becomes even.

## Four to seven validators

They were slower than a hundred, and we blamed the grants: with one lane, each lane-mate was granted the whole downlink. That was the least of three causes.

| `few-validators`, 6 paired seeds of 6 blocks | mean p99 | worst block |
|---|--:|--:|
| mates share the downlink | 2.14 | 2.52 |
| one bad period only halves a path's grant | 1.93 | 2.16 |
| a group goes whole to one entry | 1.70 | 2.10 |

- A full downlink dropped one path's only burst, so that path was judged thin and held to 16 kB a second, for 15 s. It then never carried enough to be judged again.
- With one lane, the copies from different entries are up to a second out of step. An eighth of the chunks were waiting for a proof that had gone through another entry.
  With 12 validators or more, whole groups changed p99 by no more than 21 ms either way.
- Without sharing, honest networks were no slower once the first was mended. With a withholder they were: 8 late blocks of 36 against 3.

A slow monitor lacks chunks from every entry, and with one liar it was a majority against the honest. Now an entry is judged against the best entry at the same monitor.

## Lone liars

`tidewater-liars` with 250 validators, first block, 12 paired seeds, in ms:

| | p99 |
|---|--:|
| before | 2,261 |
| **prefer entries that half of the monitors vouch for, and rely on them for proofs** | −136 ± 23 |
| the same, and ask the other monitors as soon as one complains | −134 ± 29 |
| both, without the preference | −77 ± 17 |
| both, and never ignore claims | −170 ± 30 |

Asking gains nothing, since monitors complain at about the same time anyway. The last row costs 608 ± 451 ms in `captured-seeds` (16 seeds), so that rule stays.

What is left is the first half second, in which a third of the seeds go to liars before anybody can know.

## Never listening

The proposer could spread its seeds evenly over a random sample, always, and hear no monitors. That deletes 322 lines, and at `9e27627` it was 165 ± 62 ms faster
against a tenth that collude. It was 20 to 45 ms slower among honest nodes, and 280 ms slower among lone liars, who then get a third of the whole block.
It can be run from [bench/experiments/oblivious-seeding](../bench/experiments/oblivious-seeding).

## On separate machines

Real, at `7129259`: 32 machines with four cores, the production binary, 16 MB blocks and no rates declared (`bench/machines.py`). Three sites were 90 to 220 ms apart. The caps were made outside Swell:
eight at 100 Mbps, and the rest at 300 or 400. Before 16 of the 20 blocks, the proposer's cap was changed, 2 to 20 s before its turn.

| the proposer's link | blocks | it believed, as a multiple of the truth | their slowest pairs |
|---|--:|--:|--:|
| fell from 400 or 1,000 Mbps to 100 | 8 | 1.06 to 10.2 | 1.61 to 1.67 |
| rose from 100 to 400 or 1,000 | 8 | 0.10 to 1.01 | 1.59 to 1.65 |
| did not change | 4 | 1.01 | 1.56 to 1.63 |

That is one run. Its p99 was 1.64 s, and nothing was undelivered. At `9e27627` one such block in eight had taken 7.7 s.
