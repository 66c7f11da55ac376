# S403: a release leaves out a slot that has become a span

**Found by** the test of the core.

**How it showed.** A host signed a far slot unseen, and then 48 more. After a restart and a clean move, the new host signed the far slot again.

**Cause.** The last used slot was read from the guard's listed reservations, and not from its spans or its floor.

**Fix.** `GuardHistory::last_used` reads all three, of every file.

**Test.** `test_a_release_covers_a_slot_that_has_left_…`.

**Cost.** A key that has signed a false slot releases nothing until the chain is near it.
