# N-jumps12: a record that could not be written shortened the time to undo the next jump

**How it showed.** In two random histories of a model in which `slots` alone could not be written for a process's life, or was lost, damaged or unread. That process undid a false jump.
The next was told a false slot again, and within a retention's time it had lost a true block in one, and ignored the right slot after a restart in the other.

**Cause.** The disk still had the false slot, and the first jump. The second seemed to be that one going on, and stood when its time was over.

**Fix.** If a slot that has gone back cannot be written and synced, the file is deleted, so that the next start doubts every slot. A record that was unread may have had any slot.

**Test.** `a_slot_that_has_gone_back_and_cannot_be_written_…` in `crates/lab/tests/storage/failures.rs`.

**Cost.** A sync of the directory when the slot goes back, and two syncs after an unread record. A disk that will neither write nor delete the file still has the old one.
