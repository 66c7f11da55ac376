# M24: a follower at half load gets no old block

**Who found it.** The test of the whole system's record.

**How it showed.** After a cut of 4 s, a follower still lacked a block of 300 kB after 40 s.

**The cause.** An upstream sent old blocks only while it had nothing of a live one. With the surplus, live blocks never paused.

**The fix.** One piece in four is of an old block. A first version let two blocks on disk replace each other's read after every few pieces. A block now keeps its read until that is used up. A feed that has sent its share of k also lets other blocks pass for 300 ms, which saves surplus.

**Tests.** `followers/a-short-cut-at-half-load.toml`. `a_follower_that_was_away_catches_up_…` caught the first version.

**What it cost.** While that follower catches up, its slowest live block takes 3.5 s, where it took 2.6. So the scenario allows 4 s, and not the usual 3. On seeds 2 and 3 that is 3.8 and 4.6 s, where it was 2.6 and 3.3. On seed 4 the upstreams can spare only 7% more than live blocks need. Blocks then take up to 28 s, and live ones 15, where two never came under load and live ones took 4.
