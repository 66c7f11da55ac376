# W65: a new set denied the last one's blocks

**Found by** the test of the whole record, and that of operators' procedures.

**How it showed.** Nodes that were cut off from the old set, or had never heard it, denied its blocks once the new set had begun.

**Cause.** Only the current set was weighed.

**Fix.** Such a set is *lost* until its own quorum has been read, or over a third of the current set that has not lost it. Its slots get 503 meanwhile.

**Tests.** `a_new_set_does_not_end_the_doubt_…` and `a_new_set_that_has_not_heard_the_last_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** If the old set never returns, unknown roots get 503 until it expires. A member of both sets forgets the doubt when it restarts.
