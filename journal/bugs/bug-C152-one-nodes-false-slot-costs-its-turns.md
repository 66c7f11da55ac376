# C152: one node's false slot costs it every turn up to there (open)

**Found by** the test of the changes to signing.

**How it showed.** One validator of four was told a slot that was 60 too high, while clients waited to read its next one. After a restart it was ready, and refused all those slots for good. It came with the fix of W170.

**Cause.** `Parts::unused_from` gives no word while the node is ahead of its peers, but its view predates the jump. So the node passes up to 64 slots at once, which is now final.

**Test.** `tests/bugs/run C152`.
