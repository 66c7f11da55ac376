# R5: a sample that is half liars

**Open,** above 128 validators. Up to that size the sample is everybody.

**How it shows.** Among 144, a third withhold and vouch for each other's seeds. If they are most of the proposer's sample, the block takes 6.8 to 8.3 s and has no certificate in 5 (simulated, three seeds).
With an ordinary sample it took 1.5 s.

**Cause.** A majority of the sample confirms seeds, so the proposer spends its allowance on the liars, and the block waits for the cap to end.
[By calculation](../confirmed-seeds.md#colluders) a fair draw is that bad once in 300 where turns come without warning, and under once in 10,000 elsewhere.

**The draw is not always fair.** It is among those that can be reached. The test uses that in place of an unlucky seed: most honest validators are cut off until 18 s before the block.
One member of each lane is renewed in about two minutes, but that is no sure cure. A member whose last dial failed is left out of every draw until it is linked for another reason. So is one that is being dialled, while a liar answers at once.

**Tried: seats that are kept for those who are away.** Every member could be drawn, whether or not it answered. One that did not was dialled until it was back, and then took the seat of whoever was drawn last.
A renewal ended the oldest seat whoever was drawn for it. Traces show that the sample was then a fair one again 10 s after the outage.

| the test's scenario, simulated | blocks over 6 s |
|---|--:|
| as it is, seeds 101 to 106 | 6 of 6 |
| with kept seats, seeds 101 to 120 | 5 of 20 |
| as it is, but with no outage, seeds 0 to 5 and 101 to 106 | 0 of 12 |

So the unfair draw is the main cause, but not the only one, and the change was not kept. In the test's own seed the fair draw had 25 liars among 49. But three other seeds that failed had 19 of 46, 19 of 47 and only 16 of 48.
**After an outage a block can thus wait 6 s with a fair sample.** That was not traced. The suspect is that providers, standbys and other entries are also picked among those that never seemed down,
so honest monitors would get honest seeds too late to confirm them. To let those choices forget an old failure was not tried.

**Tried: a larger standing sample,** with kept seats. With seven members of each lane and not three, two seeds that had failed took 1.5 and 1.8 s. But every node was then linked to all others, and among 1,000 each would keep
112 for its sample and not 48. What that does to a proposer's cap was not measured, so it was not kept either.

**Test.** `scenarios/known-issues/R5-a-sample-of-liars.toml`, which is expected to fail.
