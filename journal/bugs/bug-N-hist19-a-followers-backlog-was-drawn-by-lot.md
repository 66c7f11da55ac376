# N-hist19: a follower's backlog was drawn by lot

**Who found it.** A random history (140084, `--also extras`), in two runs of two.

**How it showed.** A follower's chain caught up over hundreds of expired blocks, 16 gets at a time. One got *missing* for 26 s, though its upstream's chain had it and the others came.

**The cause.** An upstream searches for a follower once in 250 ms, for the first root that it is asked for. The follower asked in a random order, so each root had one chance in 16 each time, however long it had waited.

**The fix.** In half of the passes, by lot, the roots that were drawn go oldest first. The other half stay random, so that roots which nobody has keep out no new one.

**Test.** `the_root_that_has_waited_longest_is_often_asked_for_first`, in `follower/tests.rs`.

**What it cost.** Behind many roots that nobody has, a new one waits up to twice as long for its search.
