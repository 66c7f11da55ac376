# N-store35: a skipped validator set left no trace if its file could not be synced

**How it showed.** On a real node, in an attack on [N-custody34](bug-N-custody34-a-start-before-its-sets.md). The set of slot 20 was damaged, and the chain went on with a later one while that file could not be synced.
After a restart the node signed a block for slot 29, by the set of slot 10.

**Cause.** A skipped set gets an empty description, which shows the gap. A file that could not be given one was deleted, with no mark.

**Fix.** The set's spare file gets the empty description, durably, before the other is deleted.

**Test.** `a_set_that_is_skipped_stays_a_gap_though_its_file_cannot_be_synced`.

**Cost.** One small file and its syncs, in that case. If that cannot be written either, the call that gives the later set fails, and must be made again.
