# N-custody34: a start in a slot whose set was deleted goes by an earlier set

**How it showed.** A real node ran from slot 1,000 to 1,300, and deleted the set of slot 1,005, in which it had no seat. It was started with `Builder::slot(1010)` and its first set, and signed a block for that slot.

**Cause.** Since [N-custody32](bug-N-custody32-only-false-blocks.md) a start heeds a slot that is far before all its blocks. Since [N-custody30](bug-N-custody30-a-false-block-beside-unread-ones.md) one with an unread file could begin in its first slot,
and follow a chain that replays from there. Nothing on the disk said that sets were deleted, so the builder's last seemed to last until the disk's first.

**What held.** In such starts, with 61 signed slots told again, none was signed twice and no custody was lost. The sets of the retained slots are right.

**Fix.** Before it deletes sets, the store makes an empty file `FIRST-LAST.deleted` and syncs the directory. The name has the first slots of the first and the last set ever deleted, and the earlier
mark goes with the sets. A slot is a gap if either of the two began between the set in use and that slot, or if the set in use lies among them and no set of the builder's follows it.
The status says so once the slot is known, so a start that only guesses an old slot shows no fault. An empty description in place of the oldest set would not do: a builder whose last set is later never reads it.

**Tests.** In `crates/node/tests/nodes/chain.rs`: `a_start_in_a_slot_whose_set_was_deleted_…`, `only_the_slots_of_deleted_sets_…` (the builder's last set before, among and after them) and `deleted_sets_leave_one_mark_…`.
In `crates/lab/tests/storage/failures.rs`: `no_failure_or_power_cut_deletes_a_set_without_a_mark`.

**Cost.** One more file, which earlier builds ignore, and one more sync of the directory when sets are deleted. If the mark cannot be made, they stay until the next set comes.
A builder whose last set lies among the deleted ones signs only in that set's first slot, since the mark does not say when the next began. It must be given the next too.

**Sets that an earlier build deleted** have left no mark. With told slots, the first start that finds no file `slots` notes its oldest set there, if it has kept or signed a block since that set began.
The slots between the builder's last set and that one are then a gap (`sets_that_an_earlier_build_may_have_deleted_…`). They are past, so that costs turns only if that block was of a false slot, or the chain goes back to them.

**What is left.** Take two directories of an earlier build, each with the set of slot 1,100 and no block. One node was in slot 1,300, and had deleted the set of 1,005. The other is in slot 1,010, never had such a set, and was given that of 1,100 early.
Both are told slot 1,010, and only the second may sign, and must. Test: `known_issue_n_custody34_…`, which is expected to fail. With a clock the file is not made, and a clock that is a retention behind has the same effect.
