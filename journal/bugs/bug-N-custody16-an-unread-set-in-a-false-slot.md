# N-custody16: a validator set that was unread in a false slot was erased

**How it showed.** A real node started in a slot far ahead, could not read the set of slot 20, and was given another. After a restart in slot 141 it went by the set of slot 0.

**Cause.** A node goes on without an unread set whose slots have expired, and the next set that was given emptied or deleted the files of all that it had gone on without.

**Fix.** Those that were only unread are left until they are deleted as any other.

**Test.** `a_set_that_is_unread_in_a_false_slot_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** None.
