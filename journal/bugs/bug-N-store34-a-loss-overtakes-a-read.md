# N-store34: chunks that were never synced counted as held, if a failed read overtook one that had worked

**How it showed.** By reading, and then in a unit test. Chunks lay in a file that could not be synced. The protocol read them, and before it had the answer, another reader failed on them. They then counted as held, and so could be signed for.

**Cause.** The news of the failure took them out of those that are unsynced, and a read makes all others held.

**Fix.** It also takes them out of the read that is under way.

**Test.** `a_read_that_a_loss_has_overtaken_does_not_make_unsynced_chunks_held`.

**Cost.** None.
