# N-custody34: a start in a slot whose set was deleted goes by an earlier set

**How it showed.** A real node ran from slot 1,000 to 1,300, and deleted the set of slot 1,005, in which it had no seat. It was started with `Builder::slot(1010)` and its first set, and signed a block for that slot.

**Cause.** Since [N-custody32](bug-N-custody32-only-false-blocks.md) a start heeds a slot that is far before all its blocks. Since [N-custody30](bug-N-custody30-a-false-block-beside-unread-ones.md) one with an unread file may begin in its first slot,
and follow a chain that replays from there. Nothing on the disk says that sets were deleted, so the builder's last seems to last until the disk's first.

**What holds.** In such starts, with 61 signed slots told again, none was signed twice and no custody was lost. The sets of the retained slots are right.

**Test.** `known_issue_n_custody34_…` in `crates/node/tests/nodes/chain.rs`.

**What is left.** All of it; no mend has been tried. One would leave a mark in place of the oldest deleted set, so that its slots count as a gap, as those of a skipped set do.
