# L65: a retention that was lowered at the upgrade deleted confirmed blocks

**Found by** a reading of the migration, and then on real processes.

**How it showed.** The retention went from 1,000 to 100 in the restart that upgraded. All 150 certified blocks were gone 150 slots later.

**Cause.** Formats 3 and 4 store no retention, so the migration took that of its own start.

**Fix.** A block that has outlived the new retention by a quarter shows that it was lowered. The old blocks then get one that covers the oldest of them, or the longest if the directory has deleted nothing yet. [A directory that shows nothing](../losses-that-remain.md#a-retention-that-is-lowered-at-the-upgrade-itself) is left.

**Test.** `old_claims_keep_a_longer_retention_that_the_directory_shows`.

**Cost.** Those blocks can stay for 20,000 slots, and a supplied one holds up a drain for as long. An upgrade just after a jump of the slot looks the same.
