# T6: colluders pass the promised 2.8 s

**How it showed.** A third that reported thin downlinks, and had talked the proposer's uplink down, made a block take 4.34 s among 48. Two attacks that the search had found took 3.0 and 3.5 s (all simulated).

| cause | fix |
|---|---|
| The least rate at which a block opened was its allowance over 6.2 s | It opens at no less than its length over 1.8 s, which is just under what the deadline assumes of a link |
| The estimate then stayed there for 1.7 s. A reading needs six paths, and at that rate a period had five bursts | A proposer in startup also rises by what has been acknowledged in two periods, as a downlink does by what has come |
| Liars won all of the first 0.4 s of seeds | [First bursts go by lot](bug-T8-liars-that-share-a-lane.md), among up to 128 validators |
| Their claims doubled the mean uplink, so a burst became a whole group of 32. One for each liar was over a third of the block | There, the pace must carry a burst for every validator in 0.6 s |

| 20 fresh seeds, the first block | over 2.8 s, before and after | mean, in s | worst |
|---|---|---|---|
| `found-proofless-entries` | 9, 0 | 2.78, 2.38 | 3.11, 2.73 |
| `found-thin-entries` | 2, 0 | 2.17 after | over 4, 2.38 |

"Before" has the first fix. It also mends `links/low-estimate-and-few-paths`, of T7.

**Tests.** The first of those files, and `attacks/thin-liars-talk-the-proposer-down`, each with the seed that missed. The files of `few/` that allowed 3.2 s now allow 2.8.

**Cost.** A proposer whose link really needs over 1.8 s for its block opens too fast, until its readings say so. The margin bounds what that loses. [T8](bug-T8-liars-that-share-a-lane.md) has the paired seeds.

**What is left.** Among nine that all have 12.5 Mbps, three that vouch for each other made 10 blocks of 60 late, the worst with 3.99 s: `known-issues/T6-three-of-nine-where-no-link-has-room`.
In the blocks that were traced, the honest entries had their seeds in time. But five honest uplinks serve eight receivers, which takes 1.95 s if the load is even, and it is not: copies to lying lane-mates
go before relays to honest subscribers. In the worst block a lane moved to an honest source, which then sent a hundred chunks that the last had brought since it was asked. It was held to a trickle for that debt.
Since [N-audit9](bug-N-audit9-slow-links-starve-a-lane.md), copies and relays take turns there. On 60 fresh seeds that leaves 12 late blocks of 180, where there were 20, and the worst still takes 3.3 s. No arithmetic forbids 2.8 s here.
In a traced block the honest entries had k chunks only after about 2 s, and all three subscribers of the liars' lane had moved to one of its two honest members.
On 20 other seeds, with 7 late blocks of 60, these did not mend it: forgiving a new source's debt (6), allowing 33 times the debt (7), asking by name from 1.7 or 2.1 s on (14 and 8),
and copying last to lane-mates that have sent nothing (2, but up to 3.6 s, and one piece would undo it).

Three that subscribe to everybody and never say stop do worse, since they draw on every honest uplink. With false losses and repeated requests as well (`known-issues/T6-three-of-nine-draw-all-they-can`),
about nine seeds in ten have a late block, and the median seed's worst takes 3.5 s. Over 6 s were 7 seeds of 240 with the turns, 4 of 240 without them, and at least 10 of 40 at `702784d`. It has not been traced.
On 25 Mbps among 8, 9 and 11, three such attacks made 1 block of 324 late with the turns, and 3 without: `known-issues/T6-three-of-nine-subscribe-and-never-say-stop`.

A second reader found that `attacks/found-thin-entries` still misses on its own seed, with 2.89 to 2.96 s; six other seeds took 2.26 s at most. Its proposer has 12.5 Mbps, and has been talked down to a seventeenth of that.
It opens at the floor, and then overshoots for 0.6 s. Liars may have the whole margin of about 800 chunks beside the 1,421 that are needed, which at 1,040 a second is 2.1 s before any delay or loss.
Floors of 1.6 and 1.4 s gave 2.82 and 2.91 s. More doubt, higher prices for loss, unevenness or being unproven, and no lot gave 2.91 to 3.25 s. It is expected to fail again.
That seed took 2.46 s at `702784d`, but the attack has not become worse. On the seeds 2000 to 2019, `702784d` missed 3 times, with a mean of 2.67 s and 4.57 s at worst. Now none misses, with 2.18 and 2.56 s.

**What failed.** A floor of 1.7 or 1.4 s gave the first seed 2.91 and 2.73 s, but of 8 seeds 2 and 1 still missed, and 1.4 s is above the links that are promised the deadline.

## The other attacks

Those that the threat model gives over 2.8 s were simulated again, and so was `attacks/timed-equivocation`. The two with an equivocation had a cause of their own, [N-tests1](bug-N-tests1-an-equivocation-makes-the-next-block-late.md).

| attack | an honest block's p99 | test, in `scenarios/known-issues` |
|---|---|---|
| `timed-equivocation` | 2.91 s for the worst of six, whose last receiver took 3.13. Over all six it is 2.62, so that file breaks nothing | |
| the same among 100: one equivocation, and the block after it | 3.1, 3.5 and 4.0 s on three seeds. At `702784d` the last two took 3.5 and 4.3 s | `T6-an-equivocation-just-before` |
| `filled-lanes`, its first block | 2.68 to 2.79 s on four seeds, and 3.08 on a fifth | `T6-a-third-that-knows-the-deal` |
| `junk-within-grants`, its first block | 2.43 to 2.58 s on six seeds | none |
| `attack-third-100` with trains withheld, 12 s after the start | 2.24 to 2.51 s on six seeds. The run that took 3.2 s is not in the repository, so this may not be its attack | none |

In `T6-a-third-that-knows-the-deal` the whole network is slow: the median receiver takes 2.42 s, and three of 166 take 3.08 to 3.13. Those three moved lanes 4 to 9 times.
The mean validator sends 4.9 times the block as relays, and the busiest uplinks are of 12.5 Mbps. The median uplink is busy for 5.0 s of the 6, and an honest validator receives only 0.97 times the block as relays.
So the likeliest cause is that liars who subscribe to everybody draw most of the honest uplinks, and the next is that lane moves add to that. Mends for both were tried by tuning values, on that seed alone, and none is kept:

| attempt | median, p99 and worst, in s | late, of 166 |
|---|---|---|
| none | 2.42, 3.08, 3.13 | 3 |
| a feed gets only spare uplink one portion sooner (`feeds.spare_level=3`) | 2.39, 2.93, 2.99 | 2 |
| that, and smaller portions (`feeds.portion=1.2`) | 2.41, 3.04, 3.11 | 4 |
| more grace before a lane moves (`fetcher.scarce_grace_ms=400`) | 2.43, 3.04, 3.21 | 2 |

Each still breaks P2a, and the median hardly moves. One seed cannot tell such differences from chance, so the cause is not proved.
