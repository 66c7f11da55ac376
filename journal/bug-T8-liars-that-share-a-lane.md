# T8: liars that share a lane spend the allowance

**How it showed.** Among nine real validators on 25 Mbps, three claimed fast links, kept their seeds and said that they were lost. Of six blocks of 2 MB, three took 3.6, 6.2 and 7.2 s.
The fixes of T1 to T6 did not cause it: over four simulated variants of 72 blocks each, 102 blocks took over 6 s before them, and 42 after.

**Cause.** An entry could have at risk three times its even share of its *lane's* margin, which assumes that a third of each lane lies. Nine validators have two lanes. Three liars
can be most of one, and claim a larger share for it, so together they were allowed well over the whole margin. The allowance ran out before k chunks had reached honest entries.

**Fix, in part.** With two or three lanes, no third of all the live entries may have more than the margin at risk. Simulated, on 12 seeds of 6 blocks:

| the three keep their seeds, and | over 2.8 s, before and after | over 6 s, before and after |
|---|---|---|
| say that all were lost | 11, 2 | 4, 0 |
| also report nothing that they hold | 33, 28 | 7, 1 |
| the same, with the world's delays | 32, 33 | 3, 1 |
| report nothing, and say that half were lost | 31, 23 | 28, 1 |
| claim no loss, and vouch for each other, with the world's delays | 40, 27 | 34, 10 |

**Test.** `few/three-of-9-lose-in-one-lane` took 6.5 s, and takes 1.7 s. In one more run of the real case, every block met 2.8 s.

**Cost.** None was seen: among nine honest validators the median block took 0.92 s before, and 0.91 s after.

**What is left.** Three monitors of eight that stay silent or lie make a seed count as spread only once all five others hold it, so honest entries reach their limits and get a trickle. A seed that was
taken back stops counting against its entry once another has spread it. And the proposer goes on seeding after its cap, until over two thirds of its contacts have signed, which a third can prevent.

**What was tried.** Not counting silent monitors after 0.6 s left only 4 to 9 of 72 blocks late where the liars are silent. But it does nothing against those that report, and it gives liars more weight,
so it was left out. Counting a seed that was taken back against its entry for good made more blocks late with the world's delays (41, from 33). The same limit with more lanes mended six liars of 18 (none of 24 blocks late, from 3), but
as written it slowed small blocks among 16 in the unit tests.
