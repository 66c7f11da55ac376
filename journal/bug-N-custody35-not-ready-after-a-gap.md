# N-custody35: a node that restarts after a long gap is not ready until it is told the slot

**How it showed.** The reproduction of W3 with short slots stopped giving an answer. Its node has blocks of slots 20 and 100, is restarted, and is waited for. It never became ready, since its chain did not speak again.
A copy that does not wait shows W3 at `702784d`, and not now: both blocks are available at once, and the node is ready when it has been told the slot.

**Cause.** The fix of [N-custody15](bug-N-custody15-a-block-of-a-false-slot.md). A start doubts a gap of over a quarter of the retention and begins before it. Its peers then show it to be behind.

**Fix.** None has been tried. The node could go on to its newest block once a third of the stake is known to be there. But where every node was told the false slot, each one that restarts would then follow the others back to it.
The fix of N-custody15 stays, since that bug lost custody.

**Test.** `known_issue_n_custody35_…` in `crates/node/tests/nodes/chain.rs`, which is expected to fail.
