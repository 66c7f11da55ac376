# C37: a restarted node never ended reading lists on a busy chain

**Found by** the test of custody.

**How it showed.** With 80 blocks a second and a round trip of 300 ms, it said 503 for as long as the chain ran.

**Cause.** New blocks came faster than pages.

**Fix.** A pass skips the slots beyond those that were live, or that an honest peer had reached, when it began.

**Tests.** `a_list_ends_though_new_blocks_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** None. The live path and the next comparison bring those blocks.
