# N-tests1: an equivocation makes the next honest block late

**How it showed.** Among 100, one proposer signed two blocks of 4 MB, 1.5 s apart. The honest 2 MB of the next slot then took 3.1 to 4.0 s on three seeds of three, where 2.8 are promised. `702784d` did no better.

**The cause.** A contested block goes behind a live one at each sender, but a sender that has nothing of the live one for a peer fills the gap with it. A receiver on 13 Mbps got as much of the second root as of the honest block,
for three seconds. Reserve exists for just that, but a receiver sent it only if it had uncontested blocks of two slots. So an equivocator's blocks had more of the downlink than an honest proposer's would.

**The fix.** A live block also reserves the downlink while a contested one that is under 6 s old is still coming in. Nothing changes at a node that has no contested block, and no message or format changes.

**Tests.** `a_block_reserves_the_downlink_against_those_of_an_equivocator`, and `scenarios/attacks/equivocation-just-before.toml`, with the seed that showed it: 2.30 s, where it took 3.52.
On 20 fresh seeds the last receiver took 2.0 to 2.4 s. Among 40, with both roots sent 0.2 s before the next slot and more blocks after it, 4.25 s became 2.45. Among 250, in `attacks/timed-equivocation`, 3.13 s became 2.39.

**Cost.** A contested block waits at a slow receiver until the honest one is in, which has the link for 4 s at most. For the last client that had asked for one of the two roots, 8.8 s became 9.0, and the worst of the 20 seeds took 9.1.
Among the 40, 10.8 s became 10.6, and among the 250 it is 10.8.

**The first version starved a contested block.** It had no limit of 6 s, and the figures above are of it; `equivocation-just-before` gives the same with the limit. A second reader let a quarter of 16 sign two blocks of 2 MB,
and then publish 8 MB as early as they could in each of the next three slots. Each of those reserved the links of 12.5 Mbps, and a client's wait for the contested block broke P2c on 4 seeds of 4.

| seeds 1 to 4 | P2c broken | the last client, in s |
|---|---|---|
| before the fix | 0 | 11.5 to 14.9 |
| with no limit | 4 | 17.7 to 19.8 |
| with the limit | 0 | 12.9 to 17.3 |

The checker allows more than 12 s there, for the other blocks that the client waits for. On two more seeds P2c held too, with 18.3 and 16.6 s where it was 14.1 and 13.9 before the fix. So some cost remains.
A limit of 4 s lost the gain in slots of 4.1 s: an honest block took 3.46 s, as before the fix, and takes 2.66 with 6 s. The test is `a_contested_block_that_has_waited_long_is_not_kept_back_by_a_new_one`.

**What is left.** Among the 40, the first honest block is on time, but the second meets contested blocks that are over 6 s old, and takes 3.7 to 4.5 s on three seeds. On the first of them it takes 3.81 s, and took 3.68 before the fix:
`known-issues/N-tests1-the-second-block-after-an-equivocation`. It was on time with no limit. Not tried: beyond 6 s, reserving only for a block that is small enough to be on time.
Liars that equivocate again between their large blocks renew the 6 s, which was not measured.
In slots of 2 s that are full of 2 MB, two contested blocks of 4 MB break P2c on 1 seed of 4, both before the fix and with the first version, and the limit does not mend that seed. Honest blocks take up to 7.8 s there before, and 7.5 after.
