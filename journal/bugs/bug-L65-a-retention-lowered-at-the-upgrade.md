# L65: a retention that was lowered at the upgrade deleted confirmed blocks

**Found by** a reading of the migration, and then on real processes.

**How it showed.** The retention went from 1,000 to 100 in the restart that upgraded. All 150 certified blocks were gone 150 slots later.

**Cause.** Formats 3 and 4 store no retention, so the migration took that of its own start.

**What failed.** We first inferred a longer one from blocks that had outlived the new one. But a stop, a jump or a pin also keeps a block, so a plain upgrade stalled drains (C129).

**Fix.** Both earlier releases began a segment every 8% of the retention, whatever became of its blocks. A segment that is wider than the new retention allows thus proves a longer one.
The old claims then get the longest that the steps between segments allow, or 20,000 slots. A compaction puts old claims into a new segment, so only a run of six appends with short steps counts.

**Test.** Its script, also with `--old` and `--young`, and `old_claims_keep_a_longer_retention_that_their_segments_show`. `gaps_restarts_and_repairs_show_no_other_retention` guards the plain upgrade.

**Cost.** After such an upgrade, the old blocks can stay for 20,000 slots, and an old supply holds up its node's drain for as long.

**What is left.** Nothing: [format 6](../disk-format-6.md) replaced this fix, and keeps all such blocks.
