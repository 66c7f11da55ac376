# W199: a repeated publish of the last round is out of turn on a new disk

**Found by** the test of clients and connectors.

**How it showed.** The chain had gone on by one height. A client repeated the publish of a certified block across a replaced disk, and got 403 `out_of_turn`. A moment later the same call succeeded. A kill before the header was saved did the same.

**Cause.** The fix of W159 covers only slots after the node's own. For a retained one, `may_publish` gives `OutOfTurn` before it looks whether peers may yet show the block.

**Fix.** A node that has not heard its peers says `catching_up` in place of `out_of_turn`, for any slot, also of items that are sent ahead.

**Test.** `a_node_that_has_heard_nobody_refuses_no_slot_for_good` in `crates/protocol/tests/witness.rs`, and its script.

**Cost.** At such a node, a publish that is truly out of turn fails only after 4 s.
