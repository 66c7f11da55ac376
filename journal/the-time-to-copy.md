# The time that copying takes

`ten-thousand` took 2.07 s against a must of 1.85, and `fast-rounds` missed its 0.28 s in one seed of twelve. They are the two ends of one mistake.
The proposer sized its bursts by its own uplink, and never asked how long an entry needs to copy one to its lane. All figures are simulated.

| | an entry copies one chunk in | a burst was | and so took |
|---|--:|--:|--:|
| `ten-thousand` | 80 ms, and 200 on the slowest link | 2 chunks, or 8 behind a second copy of a proof | up to 1.6 s |
| `tidewater` | 3 ms | 12 | 35 ms |
| `fast-rounds` | 0.2 ms | 1 | no time, but each waited for a proof that had gone through another entry |

## How we found it

One block of `ten-thousand` costs 45 minutes of a core, and four fifths of that is the warm-up. So we stopped the simulator at the publish call and forked it for each variant.
All then meet the same network, and cost eight minutes each. We recorded every packet of the proposer, of the entries, and of one receiver in a hundred.

Fast receivers were as late as slow ones, so the time was lost upstream. A seed reached the median receiver in 0.30 s, and one seed in ten took over 0.6 s. It was waiting at its entry.
One entry on a slow link had been given 12 chunks, which is 4 MB of copies, within 0.2 s. Two things led there.

- An entry's cost had its *share* of the lane's load, but not its backlog. Here a lane has only 44 chunks, so shares say little, and doubt decided. Doubt is high for whoever was used last, so seeds went round all entries, fast or slow.
- When the holder of a proof was doubted, the next entry got its own copy, and then eight chunks to make that worth while. Of 118 proofs, 54 were such copies.

A model with the same lanes' sizes, and half the lanes, links' rates and block, costs a quarter. It showed the same shape **with rates declared**, so estimates were not the cause.

## Options

Seed 9104, the first block, from a slowest proposer in Singapore. Each row is one run, and has the changes of the rows above it unless it says otherwise.

| | the model, p99 | `ten-thousand`, p50 | p99 | lanes moved, a node | download |
|---|--:|--:|--:|--:|--:|
| before | 1.94 | 1.98 | 2.07 | 3.2 | 1.35 |
| no long burst behind a proof, and no proof for an entry that reports a chunk of its group | 1.93 | | | | |
| doubt waits for the lane to be confirmed, as before `09b60a2` | 1.93 | | | | |
| bursts of one chunk | 1.85 | | | | |
| the backlog in an entry's cost | 1.82 | 1.79 | 1.86 | 0.8 | |
| **the same, with doubt as it is** | 1.85 | 1.80 | 1.88 | 0.8 | 1.27 |
| and fewer probes, of silent links and of seeds | | 1.79 | 1.87 | 0.8 | |

**Wrong guess:** that `09b60a2` had cost 90 ms. It costs about 15, and it helps under attack, so it stays. Weighting the backlog six times was no better than three, and dropping the preference for proven entries no better either.

## Most of the gain in p99 was lost again

The same seed and block, run whole:

| code | p50 | p99 | lanes moved, a node | download |
|---|--:|--:|--:|--:|
| this change alone | 1.80 | 1.88 | 0.8 | 1.27 |
| with the changes that landed beside it, `78471de` among them | 1.81 | 1.97 | 1.9 | 1.32 |
| and [more contacts for an overloaded provider](topology.md#two-near-contacts-can-both-be-overloaded) | 1.82 | 1.99 | 2.4 | 1.33 |
| later changes, and no lane in trouble merely for being empty | 1.79 | **1.91** | 0.9 | 1.27 |

The late receivers were slow members of a few lanes, which are swamped by those who ask them for the lane. `78471de` took a lane that had brought nothing for twice the grace to be withheld,
and here an honest lane's first chunk can be 300 ms behind another's. The rule was meant for the case that no lane flows. The network's pace has since come to cover that, so we deleted it.
The last row also has [fewer dials](earned-grants.md#what-we-broke-on-the-way) and all else that had landed, so it does not show how much of the gain is this rule's.

| without the rule, p99 in ms | seeds | blocks each | change |
|---|--:|--:|--:|
| `captured-tiny-blocks` | 8 | 3 | +9 ± 15 |
| `junk-within-grants`, for which it was made | 6 | 1 | +13 ± 115 |
| `attack-third-100` | 8 | 3 | -1 ± 31 |
| `attack-third`, with the fewer dials too | 6 | 1 | **+46 ± 41** |

At first one block of `attack-third-100` (seed 5) took 10.6 s. The changed timing had exposed a fault in the link controller: a reading from before the block undid its opening.
The last two rows are with that reading forgotten, which is a part of what `5de65f8` does.

**`ten-thousand` still misses its must of 1.85 s.** Receivers on faster links have a p99 of 1.85 s, and those on the slowest 1.97. The eight latest are all in one lane.

What swamps them is dials. When a lane is late for everybody, thousands dial two more of its 220 members. One run each:

| a withheld lane dials ahead | p99 | late pairs | download | `attack-third` | `captured-tiny-blocks` |
|---|--:|--:|--:|--:|--:|
| at once | 1.914 | 7 | 1.27 | +46 ± 41 | +11 ± 19 |
| after two queries in vain | 1.872 | 0 | 1.24 | +28 ± 32 | +54 ± 35 |
| never | 1.860 | 0 | 1.24 | | |

The attacks are six seeds of one block, in ms against `a31aab6`. Never is not safe, since a provider and a standby that both claim nothing would keep the lane.
Even then the fastest receivers take 1.84 s, so the rest is upstream.

## At the other end

In `fast-rounds` the proposer has sent everything in 34 ms, so a proof cannot go ahead of its chunks. Most chunks waited at their entry while the proof crossed the world from another: a fourth hop.
Giving each group whole to one entry mends that, and costs nothing where the group is copied in 5 ms. In `five-regions` it takes 110 ms, and whole groups were 20 ms slower.

So there is one rule. A burst has what a usual entry copies in 35 ms, and if that is a group, it is the group. In seed 7011 the first ten blocks each gained 10 to 50 ms,
and the one from Sydney went from 0.314 to 0.262 s.

## Reports of load

A node told every link of each change in its load. Half of those had not picked it for anything: they were its own providers, standbys and sample. In `five-regions` a proposer sent six such rounds to 150 links as its subscribers came back,
which was 0.12 of its block and took it over 2.4. Reports now go to the peers that keep the link, and a proposer sends none while its uplink is reserved. It then sent 2.35 to 2.39 blocks, where it had sent 2.43 to 2.46.

## What bounds ten thousand validators

| the block above, with this change alone | ms |
|---|--:|
| k chunks leave the proposer, with 5% sent twice | 1,420 |
| 78 proofs: each of 32 lanes needs two groups, and uses 44 of their 64 chunks | 65 |
| headers for 215 entries, probes, and acknowledgements of their reports of load | 80 |
| three hops from Singapore to the median receiver, of which copying is 30 | 235 |
| the farthest receivers, and the slow members of a lane whose entries are weak | 75 |

A smaller sample would save headers and lengthen the copying. The seven entries of a lane copy a block each, on top of the 1.2 that they relay like everybody. So the busiest uplink is more than twice as loaded as the median.
Entries would have to send their subscribers away to change that, and they do not know beforehand that they have been drawn.

## Fewer races among many lanes

With wire version 3 we forked the simulator again, 2 s before the first block of seed 31000. Its proposer is on the slowest link, in Singapore. Each row is one run, and includes the rows above it.

| | p50 | p99 | slowest | lanes moved, a node |
|---|--:|--:|--:|--:|
| before | 1.794 | 1.880 | 2.06 | 1.07 |
| a withheld lane dials ahead only after two queries | 1.796 | 1.868 | 1.98 | 0.99 |
| **a lane lags only when it is three chunks behind, not two** | 1.784 | **1.848** | 1.96 | 0.52 |
| one silent link does not have all links probed | 1.768 | 1.830 | 1.87 | 0.26 |

The first two changes are kept, beyond 16 lanes only. They were not measured under attack at that size; among 250 validators, the first had cost tiny blocks about 40 ms.
The last is not kept, since those probes are how a node notices that many peers have failed together.

The whole scenario then had a p99 of 1.816 s on the fresh seed 52010, where two of three proposers were on the slowest link.
