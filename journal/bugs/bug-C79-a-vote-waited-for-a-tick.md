# C79: beside a spare, each told block waited for a tick

**Found by** the test of the fixes to signing.

**How it showed.** A proposer that was told its slot first made four blocks a second.

**Cause.** A voter that answered too soon was asked again only at the next tick.

**Fix.** It answers once more when it is told the next slot.

**Tests.** `a_voter_that_was_asked_too_soon_…` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** One more answer from each voter for each turn of a key with a spare.
