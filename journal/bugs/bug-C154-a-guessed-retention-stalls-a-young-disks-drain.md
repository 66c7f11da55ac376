# C154: a guessed retention stalls a young disk's drain

**Found by** the test of the fixes to custody.

**How it showed.** The retention went from 200 to 100 at the upgrade. A validator whose disk was 40 slots old then owed its old blocks for 20,000 slots, and its peers for 300. Its drain did not end. If the earlier release had lowered the retention just before a plain upgrade, all nodes took 20,000, and a supply stalled its node's drain.

**Cause.** With one wide segment among fewer than nine, `settle_old_retention` gives the longest retention that there is. `Keeper::grant` refuses a term so far beyond its own.

**Fix.** Two segments that have ended at the very slot that the widest suggests now bound the retention too. The plain upgrade is mended with C149.

**Test.** Its script, also with `--before`, and `old_claims_keep_a_longer_retention_that_their_segments_show`.

**Cost.** None.

**What is left.** Nothing: [format 6](../disk-format-6.md) no longer guesses.
