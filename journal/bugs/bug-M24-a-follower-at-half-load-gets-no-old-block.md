# M24: a follower at half load gets no old block

**Who found it.** The test of the whole system's record.

**How it showed.** After a cut of 4 s, a follower still lacked a block of 300 kB after 40 s.

**The cause.** An upstream sent old blocks only while it had nothing of a live one. With the surplus, live blocks never paused.

**The fix.** One piece in four is of an old block. A first version let two blocks on disk replace each other's read after every few pieces. A block now keeps its read until that is used up.

**Tests.** `followers/a-short-cut-at-half-load.toml`. `a_follower_that_was_away_catches_up_…` caught the first version.

**What it cost.** While that follower catches up, its slowest live block takes 3.7 s, where it took 2.6. So the scenario allows 4 s, and not the usual 3.
