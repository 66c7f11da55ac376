# W170: a restarted proposer publishes in a slot that it called unused

**Found by** the test of the proposer's word.

**How it showed.** Readers were told *abandoned*. The proposer restarted, was told an earlier slot, and had a block certified there.

**Cause.** The word is not on disk.

**Fix.** The signer syncs the slots to the file of grants before custody signs the word, and refuses them from then on. A release passes them to the next disk.

**Test.** `a_slot_that_was_passed_is_never_signed` in `crates/signing/tests/signer/passing.rs`, and its script.

**Cost.** Two small syncs for each word. A chain that goes back cannot use those slots.
