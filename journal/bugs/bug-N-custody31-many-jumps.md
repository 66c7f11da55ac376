# N-custody31: nine false jumps were final

**How it showed.** A real node was told twelve false slots, far apart, and saved one block for each. The next start deleted its true custody, and ignored the right slot.
Blocks of a false future are never deleted, so nine mistakes in a node's life would have done the same.

**Cause.** Each gap counted for a quarter of the retention, of the two that a start [looks through](bug-N-custody15-a-block-of-a-false-slot.md).

**Fix.** It counts for one slot. The limit is there to bound the disk, and a gap has no blocks.

**Test.** `a_restart_undoes_many_jumps_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** Where blocks are over a quarter of the retention apart, a node that keeps restarting keeps as many as two retentions have slots, and not eight.

[The record of jumps](bug-N-custody15-a-block-of-a-false-slot.md) has since taken the place of this fix, and of its cost. The test stays.
