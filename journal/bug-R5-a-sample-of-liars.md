# R5: a sample that is half liars

**Open,** above 128 validators. Up to that size the sample is everybody.

**How it shows.** Among 144, a third withhold and vouch for each other's seeds. If they are most of the proposer's sample, the block takes 6.8 to 8.3 s and has no certificate in 5 (simulated, three seeds).
With an ordinary sample it took 1.5 s.

**Cause.** A majority of the sample confirms seeds, so the proposer spends its allowance on the liars, and the block waits for the cap to end.
[By calculation](confirmed-seeds.md#colluders) a fair draw is that bad once in 300 where turns come without warning, and under once in 10,000 elsewhere.

**The draw is not always fair.** It is among those that can be reached, and one member of each lane is renewed in about two minutes. The test uses that in place of an unlucky seed: most honest validators
are cut off until 18 s before the block. So the chance is far higher for some minutes after a large outage.

No fix was tried. A larger standing sample costs links, and only lowers the chance. Faster renewal after an outage would mend the unfair draw.

**Test.** `scenarios/known-issues/R5-a-sample-of-liars.toml`, which is expected to fail.
