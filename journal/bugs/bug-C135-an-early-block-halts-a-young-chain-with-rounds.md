# C135: an early block and a move cost a young chain with rounds later heights

**Found by** the test of the fix of C133.

**How it showed.** A key published height 2 early, stopped cleanly, and started on a new disk. It refused the first round of height 6, with a leeway of 7.

**Cause.** With rounds, a release names an early block by the height that is a leeway before it. That stops at 0, which covers every height below the leeway.

**Fix.** `Taken` has a field for the first rounds of heights, so a release names the height itself.

**Test.** `a_release_after_an_early_block_takes_no_later_slot_of_a_young_chain` in `crates/signing/tests/signer/returns.rs`, and its script.

**Cost.** A new bit in `taken`, on the wire and on disk. Earlier files read as before.
