# C107: behind a relay with no stake, no validator was ready

**Found by** the test of the fixes to custody.

**How it showed.** No key had a grant, with no fault at all. It came with [grants](../grants.md).

**Cause.** The voters were those with stake, to which the key had no link.

**Fix.** A key with no address has only voters with one.

**Tests.** `a_relay_with_no_stake_…` in `crates/signing/tests/signer`.

**Cost.** None.
