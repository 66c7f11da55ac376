# W225: a node signs while it says that its clock is ahead

**Found by** the test of one signature.

**How it showed.** A node started with its clock 600 s ahead. `/readyz` said `ahead`, and the node signed the slots of that clock. The guarantees say that it signs nothing.

**Cause.** `Standing` told the signer when the node was behind or outvoted, and had nothing for a clock that is ahead.

**Fix.** `Standing::is_clock_ahead`, which `Signer::will_sign` tests. It comes from the same tally as the readiness.

**Test.** `tests/regressions/signing/test_clock_ahead.py`, and `nothing_is_signed_out_of_step_…` in `crates/signing/tests/signer/evidence.rs`.

**Cost.** None. A running node whose clock leaps can still sign until its next poll is answered, which is within a tick and a round trip. It does not say `ahead` until then.
