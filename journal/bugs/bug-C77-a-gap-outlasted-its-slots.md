# C77: a peer's takeover kept a restarted proposer from a later slot

**Found by** the test of the fixes to signing.

**How it showed.** With three of four up, a proposer that restarted three blocks after the takeover refused its told slot for good.

**Cause.** An answer said only that the record had a gap, and not where.

**Fix.** The answer names the end of the gap, and counts for later slots.

**Tests.** `a_witness_counts_for_the_slots_after_its_gap_…` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** None beyond that of C75.
