# Seeds that must be confirmed

Figures are simulated, for the first block from a proposer on the slowest link, with 250 validators unless they say otherwise.

## The problem

Monitors said nothing while their lane flowed, and complained when it had holes. We traced which seeds went to liars, in steps of 0.1 s, and found three faults.

- **Silence passed for good news.** A seed stopped being at risk after 0.6 s whether or not anybody had it. Liars that won all of a lane's seeds met no complaint.
- **A complaint is slow.** It had to wait out the longest way that a chunk could have taken. Lone liars got a third of the seeds for 0.5 s, which cost 0.28 s.
- **A lane's vote can be captured.** Liars are most of seven monitors in one lane of six, and most of three in one of four. Now and then that is half of the lanes.
  The proposer then spent its allowance, and was silent until 6.2 s.

Each had been getting rules: accusers and vouchers, lanes with a liar, a mode that ignores claims, and a test for whether a liar was only dead.

## What we chose

Treat an entry as TCP treats a path: its seeds are outstanding until they are acknowledged, here by third parties. Monitors report all that they hold, all along.
An entry costs more the longer its seeds go unconfirmed. There is no verdict, so the same rule covers entries that withhold, delay, are overloaded or have died.
[The specification](../docs/protocol.md#7-when-that-is-not-enough) has the details. All the rules above are gone.

Reports are not acknowledged. By our arithmetic, acknowledging only seven from each monitor would take 3% of a scaled proposer's uplink.

## Lone liars

| 4 paired seeds, in ms | p50 | p99 |
|---|--:|--:|
| complaints | 1,882 | 2,106 |
| doubt alone | −52 ± 41 | −29 ± 63 |
| and 150 ms for an entry that has proved nothing | −79 ± 31 | −28 ± 94 |
| **400 ms** | −131 ± 7 | −44 ± 43 |
| 400 ms, and doubt that weighs 2.5 times as much | −33 ± 36 | −39 ± 78 |

**Wrong guess:** that an entry with no seeds outstanding should cost nothing. Whenever the good entries had a few in flight, the proposer tried a new one, and a third of those lie.

The honest now have k seeds at 1.6 s instead of 1.8. The p99 gains less, since the last receivers are waiting for their own lying providers.

## What honest networks pay

`brief-storm`, where every uplink is full, was at first 19 ms slower and over 2 s in 4 blocks of 15. We blamed the reports' bytes, but fewer reports made it worse (+31 ms).
Seeds that had merely not been reported yet made doubt a noise in the balance of load, and the preference for proven entries left the copying to three of seven.
So a wait counts only as far as the lane has been confirmed, and that preference fades as uplink gets scarce: −5 ± 15 ms.
The first of those also holds only where uplink is scarce. Elsewhere it gained nothing, and cost 186 ± 181 ms in `seeds-captured-by-good-conduct`.
`scaled` and `scaled-storm` are 23 ± 16 and 24 ± 20 ms faster than with complaints.

## Colluders

`captured-seeds`, with a proposer that learns of its turn as it begins, and so has three monitors in a lane. In seed 6, 41% of its sample were liars, and they had seven lanes of sixteen.

| who confirms a seed | seed 6 | mean p99 of 6 to 8 seeds |
|---|--:|--:|
| its lane's monitors | 3.04 s | 2.41 |
| the same, then after 0.6 s the whole sample, by the cube of the share that lack it | 2.69 | 2.30 to 2.36 |
| **then the whole sample's majority** | 2.48 | 75 ± 82 ms less |
| the second, and no entries outside the sample in a lane with a liar | 6.5 | |

The last three rows met stronger attackers, who vouch for each other's seeds in every lane. Even so the whole sample tells them apart cleanly: within a second,
every honest seed lacked exactly the liars' 41%, and every captured seed the other 59%. So what has not reached a majority counts in full.
Liars are half of 112 monitors less than once in 10,000 draws, and half of 60 about once in 300.

**Wrong guess:** that entries outside the sample are a way in for attackers, and should go once a lane is suspect. In a captured lane they are often the only honest ones.

## Attacking it

We then wrote three attacks against the new rules. All three worked, and they are now in `scenarios/attacks`.

| mean p99 of 3 or 4 seeds, s | before | after | what mended it |
|---|--:|--:|---|
| `captured-short-blocks` | 6.5 or never; 6.5 with complaints too | 0.96 | entries get none of a short block's extra margin, and chance picks among them where a limit is under a burst |
| `seeds-for-a-bare-majority` | 2.96 | 2.77 | a seed that has spread is still unconfirmed by the share that lack it |
| `seeds-captured-by-good-conduct` | 2.74 | 2.67, and 2.53 in other seeds with the last rule above | two early bursts of each lane go by lot, a rule that we had just deleted |

The first was an old hole. A block of 0.5 MB has gone before any report can come. So that a healthy one need not wait, entries could have extra seeds at risk, and liars that seemed best took nearly all.
Every attack until then had used blocks of 2 MB or more. With no evidence, only an even spread is safe.

The three mends cost 8 ± 7 ms in `scaled`, 31 ± 30 ms of the median among lone liars, and 20 ± 10 ms in `ahead-64`, whose recipe is a short block. `five-regions`, `fast-rounds` and `brief-storm` moved by 5 ms at most.
Four bursts by lot gain 75 ± 120 ms more against the third attack, and cost honest networks another 9 ms.

**What is left.** Liars that claim to be near and idle get most of the first seeds, and keep them for as long as they deliver. Whenever they stop, finding that out costs about 0.5 s.
A block of 50 kB reaches the honest entries in time, but takes up to 3.9 s: its lanes have too few chunks for a receiver to see which provider withholds.

## A turn with no warning

`attack-third-late-turns` still lost blocks after [the standing sample](winning-back.md#a-standing-sample). Its proposer had none: the sample stood only where the chain drives the slots,
and this chain has slots by the clock and names its proposers late. A node now keeps one whenever it does not know who proposes next.

## At full size

`tidewater-liars`, 1,000 validators and 16 MB. With complaints its first block took 2.04 s (seed 101), and with reports 1.93. Eight blocks of seed 2101, five of them from the slowest
proposers, had a p99 of 1.91 s and a worst block of 1.97, before the three mends above. After them the first block of seed 2202 took 1.86.

## Where that leaves it

At `09b60a2`, with one fresh seed each. These show no more than that, and most are shorter than their scenario's 20 blocks.

| scenario | blocks | p99 | worst block | must |
|---|--:|--:|--:|--:|
| `tidewater-liars` | 6 | 1.89 | 1.94 | 2.0 |
| the six `few/one-of-` files | 20 each | 1.71 to 2.06 | 2.06 | 3.2 |
| `attack-third` | 8 | 2.39 | 2.47 | 2.8 |
| `attack-third-100` | 12 | 2.22 | 2.31 | 2.8 |
| `attack-third-late-turns` | 8 | 2.59 | 2.71 | 2.8 |
| `compressible-attack` | 3 | 1.58 | 1.68 | 2.8 |
| `lost-seeds` | 3 | 2.22 | 2.25 | 2.8 |
| `core-takeover` | 1 | 2.72 | 2.72 | 2.8 |
