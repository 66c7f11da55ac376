# N-jumps10: a node that began in a false slot dropped the proposers that it was told

**How it showed.** By script. A node signed a block in a false slot and was restarted. Its chain named it for the right slot, and then told that slot. The call succeeded, but it could not publish.

**Cause.** It [begins at its newest block](bug-N-custody35-not-ready-after-a-gap.md), and a name for a slot that has expired is ignored.

**Fix.** Until a slot has begun, names are kept for all that `Config::earliest_slot` retains.

**Test.** `a_node_that_begins_in_a_false_slot_keeps_a_proposer_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** None. A wrong name for such a slot is ignored with no error, as before.
