# A window for seeds

Figures are simulated p99s in seconds, unless they say otherwise.

## The problem

A proposer that lost its packets for 100 ms delayed its block by 6.4 s at every node. [Its budget](the-first-hop.md) was a sum of terms, and nothing bounded the sum.
Under load all 1,422 chunks of a 1 MB block left within 80 ms, so the outage took the whole allowance, and the block waited for the cap's end.

## The limit

At 1 MB the allowance is 2.0 times the need, so the *slack* is 1.0 k chunks. The bytes are gone before anything can show the loss. So less than k may be on its way at once, and a healthy block must wait once for news.
If a share `w` of the slack is lost, the next window is `w (1 − w) k`, and the block needs about `1 / (w (1 − w))` windows: 5.3 for `w` = 0.75.
A proposer in Singapore clears a window in about 0.11 s. With the outage, the news of its end and the last hop, that makes 0.9 s. A proposer with near peers needs 0.45 s.

## The rule

Seeds that are *exposed* take at most three quarters of the slack. [The specification](../docs/protocol.md#9-the-proposers-cap) has the terms.
`faults/a-proposers-short-outage` on the seeds 11 to 30 took 0.46 to 1.26, with a mean of 0.73. Fourteen seeds were within 0.8. Every seed that we ran before took 6.4.

What each part gains, by turning it off, on the seeds 21 to 24. This table, and the next but for its first and fourth rows, were taken before a seed's due time counted the uplink's queue.

| turned off | the four seeds |
|---|---|
| nothing | 0.94, 0.71, 0.49, 0.92 |
| the window | 6.34, 6.34, 6.34, 6.33 |
| the renewal of a lost margin | 1.71, 1.62, 1.08, 1.72 |
| entries are not blamed for what was lost before a renewal | 1.07, 1.01, 0.68, 1.14 |
| probes of the nearest contact | 0.96, 0.77, 0.56, 0.91 |

**Why a window alone left 1.8 s.** The outage had also used up the margin, so the budget then grew by only a fifth of each acknowledged seed. And lost seeds counted against their entries, so the nearest were full and seemed lossy, and the next seeds went far.

Other outages, on three or four seeds each:

| outage | before | now |
|---|---|---|
| from 4, 10, 20 or 40 ms after the publish call | 6.4 to 6.5, at 10 ms | 0.44 to 1.10 |
| of 0.5 s | 6.6 to 6.8 | 1.2 to 1.4 |
| of 1.5 s, which hits some proposers twice | 6.6 to 6.7 | 2.4 to 4.7 |
| two of 100 ms, 100 ms apart | not run | 1.25 to 2.21 on six seeds |
| with blocks of 0.2 MB | 6.4 | 0.4 to 0.9 |
| with blocks of 4 MB, which lost less than their margin | 0.61 to 0.66 | 0.62 to 0.70 |
| among four validators around the world, where grants had kept the loss small | 0.51 to 0.58 | **0.52 to 1.15** |

## When a seed is no longer exposed

This decides what healthy blocks pay. The first column is `load/full-links`, 20 blocks, as the mean of four seeds, with a window of 0.8 of the slack.

| a seed is exposed until | full links | an outage that begins after 30 ms |
|---|--:|---|
| never: no window | 0.318 | |
| its entry acknowledges it | 0.353 | 0.5 to 1.0 |
| any packet that *left* later is acknowledged | 0.317 | 6.3 on four seeds of six |
| any packet that *arrived* after it was due is acknowledged | 0.323 | 6.3 on one of six |
| **the same, and a gap in that news counts as an outage** | 0.326 | 0.6 to 1.2 |

**Wrong guesses.** We took an outage for a fault at the uplink, so that a later packet would vouch for all earlier ones. But it also takes packets that are under way, and the far seeds are under way longest.
Then we forgot that 530 chunks wait 13 ms in the uplink's queue. A header that left first vouched for them, and an outage from 10 ms on took 6.3 s on every seed.

| the window's share of the slack | full links | one outage: mean of six seeds | two outages |
|---|--:|--:|---|
| 0.8 | 0.326 | 0.79 | 1.7 to 6.3 |
| **0.75, with the queue counted** | 0.338 | 0.73 on 20 seeds | 1.25 to 2.2 |
| 0.7 | 0.340 | 0.69 | 1.0 to 2.5 |

So full links pay about 0.02 s. Large blocks pay nothing, since their margin is smaller than the window. Of 250 scenarios, 213 ran bit for bit as before.

## The terms that the window was to replace

| term | | why |
|---|---|---|
| the overdraft and the write-off | deleted | Both kept a block from stalling after a loss. The renewal does that |
| `presumed`: an uplink that has just carried blocks carries as much again | kept | Without it, full links took 0.341 for 0.327 |
| `before_news`: a short block opens beyond its margin | kept | It sets the opening pace, and is all that bounds a blob. Without both, the median pair took 0.20 for 0.16, and the outage 1.2 to 1.8 |
| the margin | kept | It is the reserve against liars, and its pace is what finds the rate of an uplink whose estimate is too high |

**The window cannot be the only rule.** We tried a floor under the margin, so that the window alone would bind after a loss. With a floor of 0.6 margins, two seeds of eight of `T7-a-proposers-estimate-is-thirty-times-wrong` took 6.5 s.
A policer dropped most of each window, and small probes passed it all the same. The window only says how much may be lost, and the pace must fall long before that is spent. So each renewed margin is 0.4 of the last.

We also tried the nearest entry first after an outage. It gained 0.03 s, and was left out.

## What it does not mend

- **Five outages in a second** spend the slack: [M123](bugs/bug-M123-repeated-outages-spend-the-slack.md).
- `T1-a-laggard-a-liar-and-loss-among-four` is unchanged on ten seeds. Its seeds arrive. The allowance does not cover k chunks for each of two entries, a laggard's share and 5% loss.
- `T7-a-proposers-estimate-is-thirty-times-wrong` has a mean of 1.03 on 20 seeds, as before. On its own seed, 7.8 MB leave at 43 Mbps after a wait of 0.37 s, and the budget never binds.
- In `X5-a-small-block-from-a-very-slow-uplink` the block's recipe draws on the same allowance, which the window does not see.
- A fast proposer still sends all n chunks. It holds nothing back once k have got through, since only liars can then make it need more, and each entry has its own limit.

## A proposer whose host stalls

Among 1,000 real validators, a proposer with 57% steal made its block 0.2 s late everywhere. Its queue of seeds held 24 ms, so its uplink idled in every longer stall. A stopped process has no load, so only late timers show this.
While stalls recur, [the queue outlasts the longest](../crates/live/src/capacity/stalls.rs), up to 60 ms, and the seeds' pace is saved up for as long. Under lasting load it does not, since relays would wait behind those seeds.

These are real processes: 16 validators, blocks of 4 MB from 25 Mbps, and 5% loss. One proposer is stopped for 10 to 40 ms at a time, for 57% of the time. The figure is the median delivery of each block.

| | a healthy proposer | the stalled one |
|---|---|---|
| before, on idle cores: two runs | 1.61 to 1.65 | 1.88 to 2.03 |
| now | 1.61 to 1.63 | 1.67 to 1.68 |
| before, on cores shared with other work: four runs | 1.67 to 1.88 | 1.92 to 2.46 |
| now | 1.71 to 1.98 | 1.81 to 2.14 |

Those runs had a queue of up to 84 ms, and in two of them the stalled proposer sent twice as many seeds again, probably since the router's 100 ms overflowed. So the queue is now 66 ms at most.

**We could not make a stalled proposer send 2.1 blocks,** as that one did. Ours sent 1.3 to 1.7, also with stalls of 200 ms.
Its 2.09 blocks are about what its link carries in the 3 s after which seeding stops anyway, so perhaps two thirds of its contacts' receipts never came. That run kept no trace.
