# N-custody30: a restart did not undo a jump if only the false slot's block could be read

**How it showed.** A real node had a block of slot 140, and one of a false slot far ahead, which has a file of its own. It was restarted in slot 141, and could not read the first file for a moment.
It went to the false slot, and deleted the true block as soon as it had read it.

**Cause.** The start [looked for a jump](bug-N-custody15-a-block-of-a-false-slot.md) only among the blocks that it had read.

**Fix.** What is unread counts as a block of slot 0, as it does when nothing can be read.

**Test.** `a_restart_undoes_a_jump_though_only_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** With told slots, a node with an unread file and under two retentions of other blocks begins in its first slot, until it is given or told another. It keeps its files as after a jump.

[The record of jumps](bug-N-custody15-a-block-of-a-false-slot.md) has since taken the place of this fix, and of its cost. The test stays.
