# C128: peers that moved after their blocks cost a proposer its slot

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** Two of four moved cleanly, and a third then refused its slot after a restart. The fix of S26 caused this.

**Cause.** A release that covered the current slot passed for a twin, so the movers reported gaps.

**Fix.** A new disk that follows a clean stop reports none.

**Test.** `a_clean_move_just_after_a_block_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
