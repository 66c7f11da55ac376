**What failed.** The first two were made to name their links, and to bound the mean of several runs. The third lost its lower bound. That was looser, and has been undone.

**Now.** All three have their first workloads and bounds again, and pass.

- The second bounds each of four draws, and held on 12 of 12.
- The third also checks directly that its two validators asked for more of each block, and were sent it twice.
- The first depended on its draw. Of 32 draws on its own network, 4 passed 1.44 MB (up to 1.53, by chunks that came when it had enough), and 13 passed 625 kB of trains (up to 962).
  The trains have two sizes, about 330 and 780 kB. In the runs that were traced, a first probe of the downlink took one train if it began at the link's rate, and five or six if it had to double its way up.

**Tried,** on those 32 draws (simulated). None was kept.

| change | draws over 1.44 MB, and the most | draws over 625 kB of trains, and the mean |
|---|---|---|
| none | 4, 1.53 | 12, 509 |
| the downlink's first train has the uplink's measured rate | 4, 1.54 | 23, 663 |
| it has 1.5 times that | 2, 1.54 | 29, 736 |
| a doubted holder is asked for no more than is lacking | 4, 1.53 | 12, 509 |
| chunks that a slow holder owes are not asked of others | 0, 1.35 | 22, 620 |

So the surplus is what is asked for beside slow holders. Without that a fetch waits for them, which a liar can use, and `others_are_asked_for_other_chunks_beside_a_slow_holder_…` fails. The trains were worse too.

**The fix.** A node that has run before begins its downlink's probe with one train, at twice the lesser of its measured uplink and its guess. The slower first trains that were tried above probably
did not fill the link, so more followed. With that, and with quotas under load, none of 150 draws passes either bound. Which change removed the surplus of chunks was not traced.

**Tests.** `so_does_every_one_of_150_repairs` bounds every draw. `so_does_the_mean_of_sixteen_repairs` stays beside it.
