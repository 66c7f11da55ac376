# N-custody35: a node that restarted after a long gap was not ready until it was told the slot

**How it showed.** The reproduction of W3 with short slots stopped giving an answer. Its node has blocks of slots 20 and 100, is restarted, and is waited for. It never became ready, since its chain did not speak again.
A copy that does not wait shows W3 at `702784d`, and not now: both blocks are available at once, and the node is ready when it has been told the slot.

**Cause.** The first fix of [N-custody15](bug-N-custody15-a-block-of-a-false-slot.md). A start doubted a gap of over a quarter of the retention and began before it. Its peers then showed it to be behind.

**Fix.** It begins at its newest block again. The slot from before the jump only says what may be deleted, and which told slots are heeded.

**Test.** `a_restart_after_a_true_gap_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** After a false jump it begins in the false slot, and takes no live block until it is told the right one.
