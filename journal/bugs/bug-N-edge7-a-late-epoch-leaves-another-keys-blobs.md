# N-edge7: a slot that a late epoch gives to another key keeps the first key's blobs

**How it showed.** By reading, and then in the test. The first key had filled the slot's room, and the blobs of its true proposer were refused.

**Cause.** A blob's proposer was checked only when it came.

**Fix.** Blobs whose signer no longer has their slot are dropped as the epoch is added.

**Test.** `swarm::tests::own_blobs::a_slot_that_a_late_epoch_gives_to_another_key_…`.

**Cost.** None. Items that are already in the cache stay until the slot ends. What finds no room beside them is not confirmed, and travels with the block.
