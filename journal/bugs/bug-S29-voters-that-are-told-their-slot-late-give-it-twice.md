# S29: voters that are told their slot late give it twice

**Found by** the second test of grants.

**How it showed.** Two voters restarted, were asked by a spare, and then replayed. Both twins got the slot.

**Cause.** `taken::corrected` lowers an unknown slot to the first that is told.

**Fix.** An unknown slot becomes the highest that the voter has reached. A slot is cut back only if it is false for the asker too.

**Test.** `voters_that_are_asked_before_they_replay_…` in `crates/signing/tests/signer`.

**Cost.** None.
