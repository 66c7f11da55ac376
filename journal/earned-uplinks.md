# Uplinks that are earned, and sources that stop

**Problem.** A claim of uplink counted for at most four times the median uplink. Among 40 homes of 10/50 Mbps and eight data centres of 250,
the homes were overloaded and blocks took up to 6 s, where the floor is 0.73. Lifting the cap was known to cost 0.2 s when a fifth boast and withhold.
Separately, `most-behind-nat` missed its limit in only one block: the one during which three relays die.

All figures are simulated seconds. A *window* is the worst p99 of a run's thirds.

## What each change gains by itself

| change | scenario | before | after |
|---|---|--:|--:|
| The cap is four times the median link *in its faster direction* | `links/a-few-fat-uplinks`, six to eight blocks, seeds 1 and 2: the window | 2.2, 2.3; 4.7 over all blocks | 0.89, 1.01 |
| Where that is too little, each timely delivery doubles a member's cap | `links/uplinks-that-must-be-earned`, seeds 1 and 2: the slowest pair | half of the blocks never come | 3.6, 7.2 |
| A source that sends no packet at all has other members queried at once | `links/most-behind-nat`, seeds 1, 2, 3 and 6: the slowest pair | 1.64, 1.61, 1.37, 1.54 | 1.57, 1.49, 1.29, 1.47 |
| The next member is also asked for the lane at once, without a claim | the same | the row above | 1.33, 1.34, 1.35, 1.39 |

On the fresh seeds 41 to 43, the windows of `a-few-fat-uplinks` were 1.00, 0.97 and 0.93 (limit 1.1). Those of `most-behind-nat` were 1.34, 1.26 and **1.44** (limit 1.35).
In short runs of eight more seeds, one pair of `a-few-fat-uplinks` took 1.42. With the new scheduler, seeds 511 to 514 gave 0.95, 0.98, 0.85 and **1.19**; and 1.34, **1.39**, 1.35 and **1.46**.

**Earning alone cannot meet the first target,** since the first block counts and nobody has delivered by then. It took 1.4 to 1.8 s under the old cap.
The cap has to be high enough to fill the downlinks from the start. Where links are symmetric it is the same as before, so boasters gain nothing there:
with a fifth of them, three seeds had p99s of 1.87, 1.96 and 2.03 before, and 1.87, 1.93 and 2.05 after.

**Among thin uplinks, boasters do gain.** With a fifth of withholders in `a-few-fat-uplinks`, the first block took 0.81 to 1.05 if they told the truth, and 1.04 to 1.46 if they boasted.
By the fourth block most of that had gone. Honest nodes alone did worse than that under the old cap.

**Earning prevents a collapse, and is far from the floor.** In its scenario the homes have 3 Mbps and have not measured their downlinks when blocks begin, so the first cap is only 12 Mbps.
Blocks recover to 1.4 to 2.7 s by the eighth. With boasters that also withhold, one of two seeds still collapsed, [though no block was lost](stranded-blocks-and-starved-nodes.md). We think that the rest is the proposer's even spread of seeds,
which has homes copy to their lanes, and lanes that have no data centre.

## What did not work

- **Earning by providers only.** A lane's share comes from its members' sum of each other's uplinks, and they never subscribe to each other. So mates earn by the seeds that they copy.
- **Earning only where downlinks are known to be faster.** It never began, because thin uplinks measure their downlinks last.
- **Wider bounds on a lane's share, or on an entry's uplink:** no gain in `a-few-fat-uplinks`.
- **Counting the uplink of members behind NAT only as far as they can reach receivers:** 0 to 0.15 s in `R9-three-quarters-behind-nat` and `N-port8`, and a loss of 0.13 in `N-port7`. The public uplinks are simply full.
- **Taking any silent source for stopped, and charging it with withholding.** Where blocks overlap, honest providers pause. The next block in `faults/the-second-block-after-an-equivocation` was 0.2 s later.
  The rule now rests while the downlink is full, and gives one strike. That scenario is then level on four seeds.
- **A larger grant for a challenger:** within the noise.
- **Five of the seeder's costs, for `M46`:** all stay at 2.05 to 2.2. The relay with two subscribers still copies 0.48 of a block, and sends 1.5 blocks in all.

## Not built

Subscriptions to stripes of a lane, and relays that serve several lanes. Both need a feed with several cursors for one peer, and a Stop, an Extra and a deficit for each stripe.
`M46` needs the first. The second would mend lanes that have no fast or public member. A fast validator already receives every lane, so it could relay one as a second tier.
`N-thin1` needs more: a lane-mate that passes on copies.
