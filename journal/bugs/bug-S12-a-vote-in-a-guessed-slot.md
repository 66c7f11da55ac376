# S12: voters that restarted gave a slot to both twins

**Found by** the test of the fixes to signing.

**How it showed.** Two peers restarted cleanly and guessed the slot before. The spare then signed the slot that its twin had signed.

**Cause.** A guessed slot was taken as a vote's lower end.

**Fix.** That end comes only from an answer that a voter gives once its chain has told it a slot.

**Tests.** `voters_that_restart_and_guess_their_slot_…` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** A restarted voter gives nobody the first slot that it is told. One whose chain tells it older slots again can still give a slot twice.
