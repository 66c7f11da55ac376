# N-jumps12: a record that could not be written shortened the time to undo the next jump

**How it showed.** In two random histories of a model in which `slots` alone could not be written for a process's life, or was lost, damaged or unread. That process undid a false jump.
The next was told a false slot again, and within a retention's time it had lost a true block in one, and ignored the right slot after a restart in the other.

**Cause.** The disk still had the false slot, and the first jump. The second seemed to be that one going on, and stood when its time was over.

**Fix.** If a slot that has gone back cannot be written and synced, the file is deleted, so that the next start doubts every slot. A record that was unread may have had any slot.

**Test.** `a_slot_that_has_gone_back_and_cannot_be_written_…` in `crates/lab/tests/storage/failures.rs`.

**Cost.** A sync of the directory when the slot goes back, and two syncs after an unread record.

**What is left.** Both have an expected failure in `crates/node/tests/nodes/unread.rs`, beside `a_record_that_cannot_be_written_…`, which shows the fix at a node.

- A disk that will neither write nor delete the file still has the old one: after a first jump that stood for 500 s, a second stands after 200 s, where 600 are retained. A disk that takes no change at all is left just as if the first jump had gone on,
  and then that must stand in time, or a node that keeps restarting would delete nothing. So no rule mends it there. Where only this file is stuck, the empty file `stale.slots` now voids it (`nor_does_one_that_cannot_be_deleted_either`).
- Without the record, a slot that was signed in the false jump is taken to show that [sets may have gone unmarked](bug-N-custody34-a-start-before-its-sets.md). A node that was given its first set early then signs nothing until that begins.
  A lost record did that before, and now a deleted one does too. It is the lesser harm: the old record lost blocks.

**The second is mended.** A directory now has the builder's first set, which shows that none has gone unmarked, so the record is not needed for that. Test: `without_its_record_a_node_that_has_undone_a_jump_doubts_no_set`.
