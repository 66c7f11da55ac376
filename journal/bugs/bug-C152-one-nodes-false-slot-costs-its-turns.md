# C152: one node's false slot costs it every turn up to there

**Found by** the test of the changes to signing.

**How it showed.** One validator of four was told a slot that was 60 too high, while clients waited to read its next one. After a restart it was ready, and refused all those slots for good. It came with the fix of W170.

**Cause.** `Parts::unused_from` gives no word while the node is ahead of its peers, but its view predates the jump. So the node passes up to 64 slots at once, which is now final.

**Fix.** A word covers no slot beyond the one asked for, unless over a third of the stake has passed it too. A node that is a jump beyond that stake gives its own readers none.

**Test.** `a_proposer_that_alone_is_told_a_false_slot_…` in `crates/custody/src/tests/lists/disputes.rs`, and its script.

**Cost.** A false slot that is under a quarter of the retention ahead still costs each slot that a client was told is abandoned.
